# A target that could not dial blocked a drain

**Found by.** An independent tester (a model), in the area of membership.

**Symptom.** Moves to a node whose outgoing connections were dropped stayed open forever, and `status` named no problem.

**Cause.** Health observes links, which either end may dial. Only the receiver dials a copy, and no rule covered a move without progress.

**Fix.** The controller marks a target as stalled when it has been in service with open moves for 30 s, and has neither run a copy nor
completed a move. Placement aborts its moves and avoids it for 30 s, and `status` names it. The timer is per target,
because a timer per move would abort queued copies. It pauses while the target is down, so a crash loop accumulates.

My first form required received bytes in each report. A low `transfer-rate` pauses a copy for longer than that, as an existing test
showed, so a copy now counts as running until it reports a failure.

A backoff that doubled to 120 s outlasted the faults of simulator seed 1048, so it is constant.

**Cost.** A faulty source can get a healthy target avoided. The rule is off in cluster version 1, whose nodes report no transfers.

**Test.** `TestTargetThatCannotDialBlocksNoDrain` timed out without the fix. `TestSlowCopyIsNotAStall` guards the other direction.
