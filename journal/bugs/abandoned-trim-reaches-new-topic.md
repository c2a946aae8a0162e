# An abandoned trim emptied a later topic

Found by an independent tester (a model) of request histories. A resumed node executed a DeleteRecords request from a closed
connection on a new topic of the same name.

**Cause.** Only a trim to the end checked its client. The admin route had no check at all.

**Fix.** Every trim reads the end offset, checks the client, and refuses a higher offset itself. A proposal that is delayed after
that deletes only records that existed while its client waited.

**Cost.** One confirmed read per trim. During an election the admin route answers 503 instead of waiting.

**Tests.** `TestNoAPIChangesAnythingForAClientThatMayHaveLeft` and `TestChangeHasNoEffectIfItsClientLeavesBeforeItsLastStep` fail
with the check disabled. `TestTrimBeyondTheEndIsNeverProposed` covers the offset. The tester's reproduction held in 3 of 3 runs.
