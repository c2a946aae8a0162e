# A move is aborted although its learner advances

**Found by** an independent tester (a model) of recent fixes. Under 5.7 MB/s of appends, the only target of a drain followed the log at 3.7 MB/s.
Its move was aborted after 30 s in 2 of 3 runs, and `status` advised checking that it can dial. The drains took 93 s and 96 s, against 6 s on a faster link.

**Cause.** `reviewMoves` counts a running copy or a completed move as progress, but not a rising match index. Also, the saturated link made both ends
`link-faulty`, and each handover of the leader reset the [throttle](slow-learner-never-finishes.md).

A test of the fix showed a third cause. The throttle ended at the promotion, so the new voter fell behind again, and every leader transfer to it
timed out. A leaving leader then stayed in the joint configuration.

**Fix.** A leader measures its move's target while that syncs a backlog, and reports it to the controller leader. `move list` shows it as `copying`.
A target that merely keeps up does not count, so a move that is stuck for another reason is still aborted. Every member learns the measured rate,
so a new leader continues the throttle, which now lasts until the move closes.

**Cost.** One small call per member every 2 s during a catch-up, and the cost of the throttle. A leader of an earlier release reports no targets.

**Tests.** `TestMoveOfAnAdvancingLearnerIsNotAborted`, `TestBacklogThatOutlastsTheStallTimeoutCountsAsACopy` and `TestNewLeaderContinuesTheThrottle`.
`TestDistantLearnerThatFollowsTheLogTooSlowlyBecomesAVoter` now expects the end of the throttle when the move closes, instead of at the promotion.
Without the fix, the moves were aborted or still open after 2 minutes, and the new leader throttled nothing.
The tester's reproduction finished in 13, 16 and 20 s without an abort. Three more runs timed out in `init`, on an overloaded machine.
