# Damage to a sole replica's only checkpoint empties it (open)

**Found by** the developer (a model) of the [WAL salvage](bug-wal-bit-flip-empties-sole-replica.md).

**Symptom and cause.** An idle WAL can hold a single checkpoint of a replica. If its frame is damaged, nothing lists the replica's segments, and
`recover apply` restarts a partition of one replica empty.

**Tried.** The salvage also reads released frames, which helps while an earlier checkpoint is still in a file. Otherwise the segments move to
`replicas.orphaned` instead of being deleted.

**Not tried.** A state that is rebuilt from the segments would lack the producers, append times, start offset and configuration. It could serve only
as the survivor of a recovery.

**Test.** `TestSoleReplicaSurvivesTheLossOfItsCheckpoints` is an expected failure. It also checks that the segments are kept.
