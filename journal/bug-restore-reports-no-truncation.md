# A restore reports no truncation to a validating consumer (open)

**Found by** code review (a model) of [the fix for recovered tails](bug-recovered-tail-is-skipped-by-groups.md). It was not shown with a real client.

**Symptom.** A consumer without a group runs through a restore of the whole cluster, although the runbook says to stop it. Once the restored partition
has reached its leader epoch and its position, it continues there and skips the records before.

**Cause.** A fork keeps a partition's generation, and so reuses the leader epochs that the original had after the backup. Only the epochs of
earlier generations are fenced, and get a truncation offset.

| Rejected by reasoning | Reason |
| --- | --- |
| Report the cut for every epoch after the backup | The fork's own consumers send the same epochs, and would go back at each leader change. |
| Start a generation in every partition of a fork | A generation starts with at most two voters, so each restore would delete all other replicas and copy them again. |

**Test.** `TestForkFencesTheLeaderEpochsOfItsOriginal` is the expected failure. It checks the cause: the generation of the fork's leader.
