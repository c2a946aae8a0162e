# Two clocks that were repeatedly wrong in turn set the cluster time

**Found by** an independent tester (a model) of clock faults.

**Symptom.** Two of three clocks were 1 h ahead in turn, for 1.5 s each and never both at once. A record with 30 minutes of retention was deleted in
1 of 12 runs on real processes.

**Cause.** The leader took two equal readings as proof that the clock had that offset in between. A clock that was corrected and wrong again between
two reports thus overlapped with the other one.

**Fix.** A node counts the jumps of its wall clock and reports the count. A changed count ends the interval, as a changed offset does.

**Cost.** A report has an optional field, which an earlier release omits and ignores. A clock that jumps and returns needs one more exchange to count.

**Limit.** A node reads its clock at least once a second. It cannot see a correction that is undone between two readings, or while it does not run.

**Test.** `TestClocksThatAreRepeatedlyWrongInTurnFormNoMajority` agrees on a time 8 days ahead without the fix. The reproduction on real processes
was not run again.
