# min.insync.replicas was forgotten

**Found by.** An independent tester (a model), from a limit that docs/kafka.md recorded.

**Symptom.** A topic with `min.insync.replicas=3` was lowered to 3 replicas, and two acknowledged an append.

**Cause.** The value was checked once and not stored.

**Fix.** Cluster version 3 stores it, and the metadata refuses a replica count with a lower majority. Earlier values are not known, and must
be set again. min-insync-ignored-while-replicas-grow.md covers a raised replica count.

**Cost.** Only a Kafka admin client can lower the setting.

**Test.** `TestMinInSyncReplicasLimitsTheReplicaCountUntilItIsDeleted` fails without the fix. The tester's reproduction held in 3 of 3 runs.
