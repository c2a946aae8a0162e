# Pipelined batches overtook a refused one

**Found by.** An independent tester (a model), in the area history.

**Symptom.** Of Produce requests that arrived together during a topic's creation, the first were refused and the rest appended.

**Cause.** The writer forgot a refusal while the suspended reader still had later requests in its buffers.

**Fix.** The connection records how many bytes had arrived when it answered, and refuses that partition's batches that start before this
position. Two more paths were found by reading: a batch for a re-created topic behind one for its predecessor, and a batch with `acks=0`
that was forwarded past an unanswered local one. Both are closed. For what remains, see unsequenced-batch-overtakes-retry.md.

**Cost.** One system call per Produce response with an error.

**Test.** `TestBatchThatArrivedBeforeTheResponseToARefusalIsRefused` and `TestBatchWithoutAcknowledgementIsNotForwardedPastAnUnansweredOne`
fail without the fix. Each of the tester's reproductions held in 3 of 3 runs.
