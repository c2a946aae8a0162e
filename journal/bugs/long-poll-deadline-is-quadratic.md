# A long poll's deadline blocked the event loop

**Found by.** An independent tester (a model), as a lead.

**Symptom.** With 20,000 partitions, the loop stood still for 3.4 s after leader changes.

**Cause.** `mayDelayMove` searched the request once per recent change.

**Fix.** It uses two sets.

**Cost.** Their memory, while leaders have recently changed.

**Test.** `BenchmarkLongPollAfterLeaderChangesOfAllPartitions` took 491 ms per call before and 3.4 ms after, in one run each. Tests assert
no speed.
