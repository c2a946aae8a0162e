# Damage to a sole replica's only checkpoint emptied it

**Found by** the developer (a model) of the [WAL salvage](wal-bit-flip-empties-sole-replica.md).

**Symptom and cause.** An idle WAL can hold a single checkpoint of a replica. If its frame was damaged, nothing listed the replica's segments, and
`recover apply` restarted a partition of one replica empty.

**Fix.** A replica whose group has no other member also writes each checkpoint to `checkpoints/REPLICA`, after the sync of its files. A salvage
offers that copy at each gap, under the rules for a checkpoint in the WAL. A log whose end the intact frames do not confirm counts as truncated,
so an outdated copy waits for `recover apply`.

**Rejected.** Reading released frames helps only while an earlier checkpoint is in a file. A second record in the WAL can share a sector with the
first. A state that is rebuilt from the segments would lack the producers, append times, start offset and configuration.

**Cost.** It needs [cluster version 3](downgrade-leaves-stale-checkpoint-copy.md). One small file per sole replica, and two syncs for each of its checkpoints at a new index. On a disk without space the copy stays outdated.
It is not used if `wal/` is missing altogether.

**Tests.** Without the fix, `TestSoleReplicaSurvivesTheLossOfItsCheckpoints` fails for all four seeds, with one node and with three. So do
`TestSalvageContinuesTheCheckpointCopyWithLaterEntries` and `TestOutdatedCheckpointCopyCountsAsTruncated`.
