# `read` omitted added partitions

**Found by.** An independent tester (a model), in the area operator.

**Symptom.** Through a node that had missed `topic alter --partitions`, `read` omitted the new partitions with exit status 0, and `append`
misrouted keys.

**Cause.** Both took the count from Metadata, which uses the local view.

**Fix.** They ask every node for its count, and for the offsets of the next partition. A node reports that partition as unknown only from a
current view, so this answer confirms the count. `read` fails without it (read-prints-records-after-its-start.md).
Synchronizing the view for every Metadata request was rejected: a silent controller leader would delay each producer's failover.

**Without a controller.** At first `append` warned after 2 s and used the highest reported count. That misrouted keys if all nodes that answered had
missed the change, which they cannot tell from a controller outage. It now waits for the confirmation before the first key that it must hash, and fails after
`--timeout` unless `--allow-stale` is set (`TestAppendWithoutAControllerHashesKeysOnlyIfStaleDataIsAllowed`). `node list`, `status` and `secret check` have the same flag.

**Cost.** Two requests per node. Without a controller, `read` and `append` with keys need a flag.

**Test.** `TestReadThroughAStaleNodePrintsAddedPartitions`, `TestReadFailsWithoutAConfirmedPartitionCount` and
`TestAppendThroughAStaleNodeRoutesKeysToAddedPartitions` fail without the fix. The tester's reproduction held in 3 of 3 runs.
