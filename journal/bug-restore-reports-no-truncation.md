# A restore reported no truncation to a validating consumer

**Found by** code review (a model) of [the fix for recovered tails](bug-recovered-tail-is-skipped-by-groups.md). It was not shown with a real client.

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

**What remains.** A partition that started a generation after the backup, in a recovery or an earlier restore of the same backup, starts that generation again. That has no test.

**Test.** `TestForkFencesTheLeaderEpochsOfItsOriginal` fails without the fix, with generation 0.
