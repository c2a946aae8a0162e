# Without idempotence, a batch in transit can overtake a retry

**Found by.** The model that fixed pipelined-batch-overtakes-refusal.md, by reading.

**Symptom.** Batch A is refused. B, sent before the client saw that, arrives after the response and is appended before the retry of A. A
batch on another connection can do the same, and so can one that follows an abandoned batch whose close has not arrived.

librdkafka 2.14 does that after a leader change: it sends to the former leader, which forwards, until it next refreshes its metadata, by default within 5 minutes. With two refreshes per second, 2,000 records/s to 140 partitions
and delays of up to 50 ms, the audit counted 26 reordered records outside the exits of 16 planned changes.

**Cause.** Such batches carry no position.

**Open.** No fix is possible. The server receives the same bytes at the same times as from a client that has given up A and then sent B,
which must be served.

**Test.** `TestBatchInTransitWithoutASequenceDoesNotOvertakeARetry` is an expected failure.
