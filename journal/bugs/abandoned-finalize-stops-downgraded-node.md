# An abandoned finalization took effect

Found by an independent tester (a model) of the open leads. `upgrade finalize` timed out, a node was downgraded, and the
activation then stopped that node.

**Cause.** The activation followed a survey, and had neither a ticket nor a check of its client.

**Fix.** It has both. `init`, `recover apply` and `recover trust-disk` had the same mistake, and check after their surveys too. A
node that is downgraded while the command still waits stops as before.

**Cost.** An interrupted `recover apply` ends at its next step, and has to be repeated.

**Tests.** `TestFinalizationThatIsAbandonedDuringItsSurveyHasNoEffect`, `TestInitThatIsAbandonedDuringItsProbesCreatesNoCluster`
and `TestRecoveryThatIsAbandonedDuringItsSurveyGivesUpNoNode` use parameters that the fix added, so they were not run without it.
The tester's reproduction held in 10 of 10 runs.
