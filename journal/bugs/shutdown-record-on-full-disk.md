# A full disk got no shutdown record

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** An orderly shutdown exited with status 1 beside an unused reserve, because `Close` did not retry after `ENOSPC`.

**Fix.** It writes the record like any other document, with the reserve.

**Cost.** None.

**Test.** `TestShutdownRecordUsesTheReserve` gets `no space left on device` without the retry. The tester's reproduction held in 3 of 3 runs.
