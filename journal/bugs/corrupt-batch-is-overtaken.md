# A batch overtook one that got CORRUPT_MESSAGE

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** Of two pipelined batches, the first had an altered byte. Its retry followed the second.

**Cause.** Only two error codes refused the batches behind them.

**Fix.** Every retriable code does.

**Cost.** None.

**Test.** `TestSuccessorOfAFailedSequenceIsRefused` has this case, and fails without the fix. The tester's reproduction held in 3 of 3 runs.
