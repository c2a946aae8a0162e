# A negative offset survived the reset of offsets

**Found by** an independent tester (a model) of disaster recovery, by reading.

**Symptom.** After `OFFSET_OUT_OF_RANGE`, kafkajs commits -1, and resolves it to the end offset at each join. If that commit preceded the member's eviction,
the member would skip the records that were appended until it joined again. A simulated fork kept the -1. The skip was not seen on real processes.

**Cause.** [The reset](restore-keeps-offsets-beyond-end.md) lowers only offsets beyond the end, and a recovered partition serves reads before it.

**Fix.** A commit with a negative offset gets a retriable error while that partition awaits its reset, which then lowers the earlier offset. The node
first asks the controller for the current view, and uses its own if there is no answer, as for OffsetFetch.

| Rejected by reasoning | Reason |
| --- | --- |
| Replace a negative offset with the end | It can also mean "no offset" to a consumer that starts at the beginning, which would skip the whole log. |
| Delay `OFFSET_OUT_OF_RANGE` until after the reset | A consumer without membership would lose its only sign of the cut. |

**Cost.** One round trip to the controller for each commit with a negative offset.

**Test.** `TestForkRefusesANegativeOffsetUntilTheReset` finds -1 instead of 0 without the fix. No test covers the request for the current view.
