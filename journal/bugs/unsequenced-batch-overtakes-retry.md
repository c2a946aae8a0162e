# Without idempotence, a batch in transit can overtake a retry

**Found by.** The model that fixed pipelined-batch-overtakes-refusal.md, by reading.

**Symptom.** Batch A is refused. B, sent before the client saw that, arrives after the response and is appended before the retry of A. A
batch on another connection can do the same, and so can one that follows an abandoned batch whose close has not arrived.

**Cause.** Such batches carry no position.

**Open.** No fix is possible. The server receives the same bytes at the same times as from a client that has given up A and then sent B,
which must be served.

**Test.** `TestBatchInTransitWithoutASequenceDoesNotOvertakeARetry` is an expected failure.
