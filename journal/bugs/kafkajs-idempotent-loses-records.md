# Another batch was acknowledged as a duplicate

**Found by.** An independent tester (a model), in the area reports.

**Symptom.** With concurrent sends, idempotent kafkajs lost and duplicated records at crashes and at SIGTERM.

**Cause.** kafkajs gives the sequences of a failed send to the next one, and the partition compared only sequences. An exiting node provoked
that by appending a request without answering it.

**Fix.** In cluster version 3, a partition keeps a digest of each recent batch, and refuses other records retriably. The digest omits
timestamps, which a retry may change. Once kafkajs repeats the failed send, both are stored once. It may never do so, for example if its
partitioner chooses another partition, so after 5 s of conflicts the batch is appended as a new one. Before version 3, an exiting node leaves a crossing
request of an idempotent producer unread, unless its connection has had several partitions in one request: kafkajs may skip that retry.
Concurrent sends with different record counts still get a visible OUT_OF_ORDER_SEQUENCE_NUMBER. If the failed send returns after those 5 s,
it has new sequences and is stored twice. Matching it by its digest alone would lose a new record with the same content.
planned-exit-harms-default-clients.md covers sends that span brokers.

**A duplicate in 1 of 23 runs** of the reproduction left no trace. By reasoning, the 5 s can cause it. They assumed five retries, but an idempotent kafkajs producer
retries without limit, and its backoff grows to 30 s. After about 4 s without a leader, the failed send can sleep through the 5 s, lose its sequence and be stored again.
Cluster version 4 waits 40 s (`TestRetryAfterTheLongestBackoffOfKafkaJSIsADuplicate`). A producer that has abandoned the failed send is stalled that long in that partition.
A second way is the client's alone: its lock is per broker, so a send to the new leader can take the next sequence while the failed one is still open.

**Cost.** A hash of every idempotent batch, and 4 bytes per command and remembered batch. Not timed.

**Test.** `TestOtherBatchUnderAUsedSequenceIsRefused` and `TestIdempotentBatchThatCrossesADismissalIsNotAppended` fail without the fix. The
tester's reproduction held in 3 of 3 runs with SIGKILL, and 3 of 3 with SIGTERM.
