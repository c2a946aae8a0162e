# OffsetCommit denied a partition that was being created

**Found by** an independent tester (a model), as a lead: UNKNOWN_TOPIC_OR_PARTITION 3 to 6 s after an acknowledged creation, during a restart of all nodes.
That run was not repeated. The test below reproduces the answer.

**Cause.** `findID` returned the same result for an unknown partition and for one whose group ID may still change. OffsetDelete had the same mistake.

**Fix.** For such a partition, OffsetCommit returns the retriable COORDINATOR_LOAD_IN_PROGRESS. OffsetDelete succeeds, because it has no offset.

**Rejected by reasoning.** NOT_COORDINATOR for the whole request would block the commits of the other partitions.

**Cost.** None.

**Test.** `TestOffsetRequestsDoNotDenyACreatingPartition`. Without the fix it gets UNKNOWN_TOPIC_OR_PARTITION.
