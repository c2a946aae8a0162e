# A removed node reports an outdated partition count

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** While a removed node exits, its Metadata omits partitions that were added after its removal.

**Cause.** It receives no metadata, and Metadata cannot mark a count as uncertain.

**Partial fix.** Before it answers a client with a software name, it asks a member whether the topics have more partitions, and then
disconnects, as for an unknown topic. Disconnecting every Metadata request would disturb every removal.

**Open.** The old count remains for clients without a software name, for connections that forward appends, and if no member of this release
answers within 250 ms. A disconnect would interrupt those appends, and delay the move of a kafka-go producer, which loses records if the node
exits first. A complete fix is to send views to removed nodes.

**Cost.** A round trip to a member for such a request on a removed node.

**Test.** `TestRetiredNodeDetectsAddedPartitions` covers the call. `TestRetiredNodeReportsTheCurrentPartitionCount` gets no disconnect without the
fix, and its end is an expected failure.
