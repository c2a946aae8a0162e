# An accepted LZ4 batch blocked Java consumers

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** Linked blocks, and concatenated, skippable or legacy frames, were acknowledged. The Java consumer stopped at them.

**Cause.** Validation accepted whatever the Go decoder reads.

**Fix.** It requires exactly one frame with independent blocks and no dictionary.

**Cost.** Such a batch gets INVALID_RECORD. Stored ones remain.

**Test.** `TestOnlyLZ4FramesThatJavaReadsAreValid` fails without the fix for all four kinds. The tester's reproduction held in 3 of 3 runs.
