# The reset of offsets gave up, was omitted, or waited without a reason

**Found by** code review (a model) of [the reset](restore-keeps-offsets-beyond-end.md), and reproduced in simulated clusters.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A partition accepted appends while a group had an offset beyond its end. | After four of its commits were undone by a client without membership, the reset logged an error and counted as finished. | It never gives up. The partition refuses appends until no offset is beyond its end. |
| A recovery or a fork during an upgrade could skip the reset. | An earlier release omits it as the controller's leader, and accepts appends as a partition's. | The survey has each node's highest cluster version. `apply` restarts no partition, and a fork starts no controller, while an earlier release answers. |
| `status` listed the waiting partitions, but not the cause. | Only the controller leader's log had the error. | The blocker has the last error, with its shard and its consumer group. |

**Not covered.** A coordinator of an earlier release makes no check. A node of an earlier release that is down but not lost is not surveyed, and
could return and be elected before the reset ends.

**Cost.** A client that commits beyond the end faster than the reset reads the offset back delays the appends to all waiting partitions, until it
stops. Survivors need a restart with this release before a recovery. The survey has one more field, which earlier releases ignore.

**Tests.** Without the fix, `TestForkRefusesAppendsWhileAClientUndoesTheReset` gets an accepted append, `apply` succeeds in
`TestRecoveryRestartsNoPartitionBesideAnEarlierRelease`, the fork starts in `TestForkWaitsForTheUpgradeOfAnEarlierRelease`, and
`TestForkRefusesAppendsWhileItsOffsetsAreUnavailable` finds no reason in the status. The earlier release of these tests is this code with a lower highest version.
