# `recover plan` understated the loss behind an uncommitted tail

**Found by.** Code review (a model).

**Symptom.** The plan named the end of the survivor's log as the first offset that may be lost. If the survivor was a deposed leader, acknowledged records were lost from the start of its tail.

**Cause.** The fix of [recover-plan-understates-kept-records](recover-plan-understates-kept-records.md) counted uncommitted records too.

**Fix.** The plan names the end of the records that the survivors prove to be committed.

**Cost.** None.

**Failed attempts.** None.

**Test.** `TestPlanNamesTheStartOfAnUncommittedTail` gets 2 instead of 1 with the end of the log.
