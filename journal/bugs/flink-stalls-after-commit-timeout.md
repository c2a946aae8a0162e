# Flink's sink stalls after a commit has timed out

**Found by.** The audit, seed 5007, with Flink 2.0.0 and its Kafka connector 4.0.1. The job was killed as four of five nodes lost power, and they returned after 96 s.

**Symptom.** The restored job wrote nothing for two further minutes on a healthy cluster, after which the audit ended. It logged `Timeout expired after 60000ms while awaiting EndTxn(true)` once a minute.
`transaction describe` showed that transaction as committed.

**Cause.** The client. After a timeout, `KafkaCommitter` calls `resumeTransaction` again on the same producer, which sets its state while the first EndTxn is pending.
The response to that then fails with `Invalid transition attempted from state IN_TRANSACTION to state READY`, and no later call completes.

**Fix.** None is possible in a broker. Restart the job, or set the sink's `max.block.ms` above the longest outage. Neither remedy was tried.

**Test.** None, because it needs an outage of over a minute and checks only the client.
