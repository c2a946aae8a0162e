# The upgrade script could not finish with a topic of one or two replicas

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** The script repeated `unsafe to stop` at the first host of such a partition.

**Cause.** It always took a maintenance, which a group of one or two replicas never permits.

**Fix.** In such a cluster it waits for `healthy` before each restart, as the backup script does.

**Cost.** Those partitions are unavailable during a restart, and nothing excludes a concurrent script.

**Failed attempts.** None.

**Test.** `TestRunbookUpgradesWithATopicOfTwoReplicas` hangs in `node maintenance --wait` without the fix.
