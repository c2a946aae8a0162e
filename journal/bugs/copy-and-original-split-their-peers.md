# A running copy and its original can split their peers (open)

**Found by.** Simulator seed 38003453 at 7af0ba8b, 1 of 4,050 new seeds. It fails the `convergence` check.

**Symptom.** A copy of a node started beside its original, among other faults. 60 s after the faults ended, neither process was refused. Four peers were connected to the copy and
two to the original, and each answered the other process with "another process of the node is connected". One partition had no leader, so two removals did not finish. No other check failed.

**Cause.** Not examined. Stopping the copy should end it, but that was not tried.

**Test.** None. The seed passes at 9650eee0, but later changes alter its trace, so that shows no fix. At 7af0ba8b, `churnlog-sim replay 38003453` repeats it.
