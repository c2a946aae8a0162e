# min.insync.replicas was ignored while replicas were added

**Found by.** An independent tester (a model), in the area recent fixes.

**Symptom.** A topic's replica count was raised, and then its `min.insync.replicas`. Until the moves finished, `acks=all` was acknowledged by
fewer replicas than that.

**Cause.** The setting was compared with the topic's replica count, which is a target, and not with the voters of its partitions. A disaster
recovery, which leaves one or two voters, had the same effect.

**Fix.** The metadata refuses to raise the setting above the majority of any partition, and counts an open removal as finished. A check of
each append would not suffice, because a leader without controller contact never learns of the new value. After a recovery, `acks=all`
gets NOT_ENOUGH_REPLICAS, as in Kafka.

**Cost.** The setting must be raised after the moves. After a recovery, such a topic takes `acks=all` only once its replicas are restored or
the setting is lowered. status-ignores-min-insync-refusal.md covers `status`.

**Test.** `TestMinInSyncReplicasIsRefusedUntilTheReplicasHaveGrown` and `TestMinInSyncReplicasRefusesAcksAllAfterARecoveryWithFewerReplicas`.
Without the fix, the setting and the append are accepted.
