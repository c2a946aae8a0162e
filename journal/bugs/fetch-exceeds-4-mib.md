# A Fetch returned up to 16 MiB

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** A first batch above 4 MiB was followed by further batches.

**Cause.** Fetch filled the whole buffer that it allocates for such a batch.

**Fix.** The limit applies to the bytes read, whatever the buffer's size.

**Cost.** None.

**Test.** `TestBatchAboveTheResponseLimitIsReturnedAlone` fails without the fix. The tester's reproduction held in 3 of 3 runs.
