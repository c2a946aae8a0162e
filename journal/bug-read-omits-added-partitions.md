# `read` omitted added partitions

**Found by.** An independent tester (a model), in the area operator.

**Symptom.** Through a node that had missed `topic alter --partitions`, `read` omitted the new partitions with exit status 0, and `append`
misrouted keys.

**Cause.** Both took the count from Metadata, which uses the local view.

**Fix.** They ask every node for its count, and for the offsets of the next partition. A node reports that partition as unknown only from a
current view, so this answer confirms the count. `read` fails without it (bug-read-prints-records-after-its-start.md).
Synchronizing the view for every Metadata request was rejected: a silent controller leader would delay each producer's failover.

**Open.** Appends need no controller, so after 2 s `append` warns and uses the highest reported count. That is outdated only if all nodes
that answer have missed the change. They cannot tell that from a controller outage.
`TestAppendWithoutAControllerRoutesKeysToAddedPartitions` is the expected failure.

**Cost.** Two requests per node. Without a controller, `read` needs `--partition` to succeed, and `append` with keys starts 2 s later.

**Test.** `TestReadThroughAStaleNodePrintsAddedPartitions`, `TestReadFailsWithoutAConfirmedPartitionCount` and
`TestAppendThroughAStaleNodeRoutesKeysToAddedPartitions` fail without the fix. The tester's reproduction held in 3 of 3 runs.
