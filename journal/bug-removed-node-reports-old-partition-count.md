# A removed node reports an outdated partition count

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** While a removed node exits, its Metadata omits partitions that were added after its removal.

**Cause.** It receives no metadata, and Metadata cannot mark a count as uncertain.

**Open.** Nothing was built. The node could only disconnect every Metadata request. That would interrupt forwarded appends at every removal,
and duplicate those without idempotence. A real fix is to send views to removed nodes.

**Test.** `TestRetiredNodeReportsTheCurrentPartitionCount` is an expected failure.
