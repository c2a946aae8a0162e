# An idempotent librdkafka producer wrote duplicates after a crash

**Found by.** An independent tester (a model), in the area operator.

**Symptom.** With 50 ms between client and nodes, killing all nodes stored 1 to 35 records twice.

**Cause.** A batch reached the leader before the retry of its refused predecessor, and got OUT_OF_ORDER_SEQUENCE_NUMBER. librdkafka then
starts a new epoch for all partitions, and sends committed but unacknowledged batches with new sequences.

**Fix.** The first attempt was the rule of delivered-record-lost.md. The reproduction still failed in 5 of 10 runs. The client's log
showed the same gap, so we inferred that the two batches used different connections. librdkafka therefore gets NOT_ENOUGH_REPLICAS for a
gap, and the sequence error only when it repeats that batch. A binding with a software name other than `librdkafka` or `confluent-kafka-*`
is not recognized.

**Cost.** librdkafka learns of a real gap one retry later.

**Test.** `TestLibrdkafkaGetsASequenceErrorOnlyForARepeatedGap` fails without the fix. The tester's reproduction held in 10 of 10 runs.
