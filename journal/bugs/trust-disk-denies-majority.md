# `recover trust-disk` reported a lost majority that existed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All nodes lost power during a drain, and one did not return. `trust-disk` failed with "no majority of voters is left", and advised the recovery that loses data.

**Cause.** The plan dropped each replica that was no voter in its own log, and then required majorities of the latest log's configuration.
The target of a move is a voter there before it has received that configuration.

**Fix.** The plan selects the best candidate first. Every voter of its configuration counts if it has a log that is no later.

**Cost.** None.

**Test.** `TestTargetThatIsStillALearnerInItsOwnLogCountsAsAVoter`. Without the fix, the plan trusts no replica. The tester's reproduction held in 3 of 3 runs, with 74 power losses.
