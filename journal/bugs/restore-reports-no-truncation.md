# A restore reported no truncation to a validating consumer

**Found by** code review (a model) of [the fix for recovered tails](recovered-tail-is-skipped-by-groups.md). It was not shown with a real client.

**Symptom.** A consumer without a group ran through a restore of the whole cluster. Once the restored partition
had reached its leader epoch and its position, it continued there and skipped the records before.

**Cause.** A fork kept a partition's generation, and so reused the leader epochs that the original had after the backup. Only the epochs of
earlier generations are fenced, and get a truncation offset.

**Fix.** A fork starts a generation in every partition, with all voters that have a log, and the same preferred leader.

This had been rejected, because a generation started with at most two voters, so that each restore would have copied all other replicas again.
That limit exists because the lost majority can still extend a survivor's log after the survey. The logs of a fork cannot change until it has a controller,
so the limit does not apply. The view has no new field, so the fix also covers backups of earlier cluster versions.

**Rejected by reasoning.** Reporting the cut for every epoch after the backup: the fork's own consumers send the same epochs, and would go back at each leader change.

**Cost.** 44 bytes per partition in the view, and one of a partition's 511 generations per restore.

**A second restore** of one backup started the same generation again, and so did a backup that precedes a recovery. Only the clock tells two such forks apart.
From cluster version 4 a fork skips one term per 8 s of Unix time, modulo 2^21, and treats the skipped epochs like those of an earlier generation. No entry depends on that number.
A generation that follows the clock was rejected by reasoning: it would use up the 511 that an epoch can hold.

**What remains.** The first fork's epochs are higher if the count has wrapped in between, once in 194 days, or if it had more than one election per 8 s. The consumer then gets
`UNKNOWN_LEADER_EPOCH`, until the second fork reaches its epoch. `TestSecondForkOfABackupHasLaterLeaderEpochs` and `TestEpochOfAnEarlierForkIsFencedAndEndsAtTheCut` cover the fix. No real client ran against it.

**Test.** `TestForkFencesTheLeaderEpochsOfItsOriginal` fails without the fix, with generation 0.
