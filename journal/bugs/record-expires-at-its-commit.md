# A record expired right after its delayed commit

**Found by** an independent tester (a model) of storage.

**Symptom.** With 20 s of retention and a disk stall of 25 s, a record was gone 3 s after its acknowledgement.

**Cause.** A batch aged from the arrival of its request.

**Fix.** Once a second, each replica checks whether a segment that has grown has a time over 2 s in the past. It then keeps that segment from the time
of this check. In cluster version 3 the leader also replicates that time.

**Rejected by reasoning.** Appends without a time would take that of the next command, which the same stall delays. Counting replayed batches would
let every restart extend retention, so a process ignores those. Its first rule for that [was too wide](late-commit-expires-after-restart.md).

**Cost.** One further command per late segment. A delay below 2 s still counts toward the age.

**Test.** `TestRecordIsRetainedFromItsCommitAfterADiskStall`, `TestLateBatchAgesFromItsCommit` and `TestReplayDoesNotExtendRetention`. Without the
fix, the first keeps its record for 595 ms of 6 s. The tester's reproduction held in 3 of 3 runs.
