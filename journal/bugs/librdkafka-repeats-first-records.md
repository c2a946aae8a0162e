# librdkafka repeats its first records after a late offset lookup (open)

**Found by.** The audit, seed 214: librdkafka 2.14 delivered the first records of four partitions twice. That run has no request trace.

**Cause.** The client. A consumer without a position looks up `earliest` or `latest`, and asks again if the leader changes meanwhile. When the former leader's
response or disconnect arrives later, `rd_kafka_toppar_handle_Offset` starts a third lookup although the partition is already being fetched. If that returns another offset
than the second, the consumer moves there. So a trim or retention in between repeats records. By the same code, `latest` would skip some.

**What failed.** With an unchanged start offset the client repeats the lookup but keeps its position, also after two leader changes.

**Open.** Every response is correct, and a paused or isolated leader cannot answer sooner.

**Test.** `TestClientsOfLibrdkafkaIgnoreALateOffsetLookup` is an expected failure. It uses franz-go's fake broker, and showed the repeat in 10 of 10 runs.
