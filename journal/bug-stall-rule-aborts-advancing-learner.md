# A move is aborted although its learner advances (open)

**Found by** an independent tester (a model) of recent fixes. Under 5.7 MB/s of appends, the only target of a drain followed the log at 3.7 MB/s.
Its move was aborted after 30 s in 2 of 3 runs, and `status` advised checking that it can dial. The drains took 93 s and 96 s, against 6 s on a faster link.

**Cause.** `reviewMoves` counts a running copy or a completed move as progress, but not a rising match index. Also, the saturated link made both ends
`link-faulty`, and each handover of the leader reset the [throttle](bug-slow-learner-never-finishes.md).

**Fix.** None was tried.

**Test.** `TestMoveOfAnAdvancingLearnerIsNotAborted` is an expected failure. It does not cover the handovers.
