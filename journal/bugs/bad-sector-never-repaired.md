# A bad sector was never repaired

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** A medium error stopped consumers while `status` was healthy. A direct read returns the block layer's code, here `ENODATA`, and
only `EIO` and `EBADMSG` counted as damage.

**Fix.** Every error code of a read but `ENOMEM` is damage. The scrub logs any other error and continues with the next range of the file.

**Cost.** None.

**Test.** `TestDamageThatAReadFindsIsRepairedDurably/medium_error`. Without the fix, the error is not classified as corruption. The tester's
reproduction held in 3 of 3 runs.
