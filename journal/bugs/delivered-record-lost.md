# librdkafka reported a lost record as delivered

**Found by.** An independent tester (a model), in the area reports.

**Symptom.** After a leader's crash, an idempotent librdkafka 2.0 producer reported a missing record as delivered, or stopped with a fatal
OUT_OF_ORDER_SEQUENCE_NUMBER.

**Cause.** The connection forgot a batch's REQUEST_TIMED_OUT when it wrote the response, and forwarded the next batch, which was in transit,
to the new leader.

**Fix.** A connection keeps the end sequence of a failed batch, and refuses the batch that starts there. Any other sequence ends that.
Refusing every higher sequence was rejected: each return of a leadership would cost a refusal. Waiting for the failed batch itself would
block forever once it succeeds elsewhere.

**Cost.** One needless retry if a batch succeeds through another node and the very next one returns.

**Test.** `TestSuccessorOfAFailedSequenceIsRefused` fails without the fix: the successor reaches the partition. Each of the tester's
reproductions held in 3 of 3 runs.
