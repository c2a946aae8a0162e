# Consumer groups skipped new records after a restore or a recovery

**Found by** an independent tester (a model) of the operator's tools. The manual had the case of a recovery.

**Symptom.** A group received 5,400 of 6,000 records that were appended after a restore, and 50 of 150 after `recover apply`, with no error.

**Cause.** A shard kept offsets beyond the end of a shortened partition. Once new records passed them, nothing revealed that.

**Fix.** Such a partition refuses appends until its recovery move closes. The controller withholds that report until it has lowered the offsets in every shard, and
evicted the members that subscribe to the topic, which hold positions in memory. It uses only the requests of clients, so no format or command changes.

| Rejected | Reason |
| --- | --- |
| Clamp in OffsetFetch, by the committed leader epoch | Many clients commit no epoch. |
| Store a generation with each offset | It needs a new cluster version, and a running member commits its old position again. |
| Start after a gap in the offsets | Offsets are dense, and lags depend on that. |

A consumer that keeps its own position outside a group [can still skip](assigned-consumer-keeps-old-position.md). The fix had [three gaps](offset-reset-is-omitted.md).

**Cost.** A restored or recovered partition accepts appends only once the controller and all shards have leaders. Its groups rebalance. All nodes must run this release.

**Tests.** `TestForkLowersOffsetsBeforeTheFirstAppend` and `TestRecoveryLowersOffsetsAndFencesMembersOfRestartedPartitions` find the old offset without the fix, and
`TestForkRefusesAppendsWhileItsOffsetsAreUnavailable` an accepted append. Both reproductions held in 3 of 3 runs. The eviction of running members and backups of
earlier releases with consumer groups were not tested on real processes.
