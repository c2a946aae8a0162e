# `status` said that writes work while min.insync.replicas refused them

**Found by.** An independent tester (a model), in the area recent fixes.

**Symptom.** A topic with `min.insync.replicas=2` was recovered on one survivor. `churnlog append` timed out, and `status` printed
"all partitions accept appends".

**Cause.** Only the Kafka API compared a partition's majority with the setting. The status counted leaderless and full partitions.

**Fix.** The status counts such partitions as refusing appends, in `below_min_insync_count`. The summary names the setting, and a blocker
names the partitions and the remedies.

**Cost.** Writes count as failing although `acks=1` is accepted. No metric has the new count.

**Test.** `TestStatusCountsPartitionsBelowMinInSyncReplicas` and `TestWritesFailWhileMinInSyncReplicasRefusesAppends`. Without the
comparison in the survey, the first counts no refusal.
