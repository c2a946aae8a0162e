# Planned exits harm some default producers

**Found by.** Recorded in docs/clients.md and client-harness.md.

**Symptom.** kafka-go lost records in a rolling restart. kafkajs, kafka-python and librdkafka 2.0 duplicate, reorder or fail sends at an
exit. kafka-go and kafkajs lose records in a crash.

**Cause.** kafka-go can need two refreshes of 6 s, and the default `--shutdown-timeout` was 8 s. The others leave only after an error or a
disconnect, and a request can cross any close.

**Fix.** The default is 15 s, and the client tests allow kafka-go no loss in a restart. The loss is rare: neither c7eabd0 nor this build
showed it in 21 restarts at 400 records/s. The rest is open. In those runs, c7eabd0 and this build duplicated 28 and 12 records of kafkajs,
and 1 and 9 of kafka-python 2.3. They reordered 2 and 0 of librdkafka 2.0, and 0 and 2 of kafka-python 2.3. handover.md has the earlier
attempts: refusals, and leaving kafkajs's request unread, lose records. A delayed close was rejected from reading: kafka-python puts each
retried batch at the front of its queue, so more unread requests mean more reordering. No server can help `acks=0` or a skipped retry in a
crash.

An earlier fix left idempotent kafkajs's crossing request unread, which lost it if the send spanned brokers. In cluster version 3 it is
appended again, because digests detect the reuse of its sequences. The client can still omit a retry. With sends to 3 partitions on 3 nodes
and 8 exits per run, one sender lost 1 record on c7eabd0, 1 with the unread request, and 0 and 1 now. Four concurrent senders lost 10 and 15
with the unread request, and 15, 19 and 26 now. From reading, sends that wait for the client's lock on the exiting broker never reach it.
Four senders to one partition lost and duplicated nothing in 3 of 3 runs.

**Cost.** An exit under kafka-go producers can take 13 s, which exceeds Docker's default stop timeout.

**Test.** `TestDefaultShutdownTimeoutCoversTheMigrationOfClients` fails with 8 s, and
`TestIdempotentBatchThatCrossesADismissalIsAppendedWithDigests` with an unread request. `TestRequestThatCrossesADismissalIsAnswered` is an
expected failure.

## Second attempt

- **kafka-python 2.1+ is fixed.** It honors a throttle time, which creates the pause that the close needs. The first try changed nothing: the client
  sends ApiVersions only on its first connection, so the server had never recognized it. Its default client ID now
  identifies it. At 1,500 records/s, 19 restarts had duplicated 22 records and reordered 2. Now 13 restarts did neither. Another client ID defeats this.
- **librdkafka 2.5+ no longer stays until the close.** A successful response names the leader. At 1,000 records/s, 7 restarts reordered nothing.
- **kafkajs stays open,** from reading. It honors a throttle time by queueing requests, which the close then rejects, so that would lose more. Appending a batch
  and reporting an error would move it without a loss, but duplicates the batch whenever the client does retry, and its retries differ in their timestamps.
- **kafka-python 2.0 and librdkafka 2.0 stay open.** They ignore a throttle time.

## librdkafka 2.14 without idempotence

It stays until the close again, because the leader hint let its batches overtake each other in drains. In the audit, with 2,000 records/s to 140 partitions and delays of up to 50 ms,
10 rebuilds reordered 3 records, and the 10 drains between them none. Each was at the exit, where the client logged a transport failure for its requests in flight. The expected failure above covers that request.
