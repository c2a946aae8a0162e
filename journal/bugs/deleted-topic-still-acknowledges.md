# A deleted topic acknowledged appends under its successor's name

**Found by** an independent tester (a model) who reproduced the known bugs. `deletion-without-quorum.md` had it as a remaining risk, and
simulator seed 11841182 showed it at 57ee876.

**Symptom.** Two of three replicas were cut off and removed, and the topic was deleted and created again. The old partition still acknowledged appends, which were lost.

**Cause.** Placement reported a partition as sealed once its removing nodes had been silent for 10 s. Silence does not prove that a node has stopped.

**Fix.** That rule is deleted. Only a partition's own final entry retires it. `status` and the waiting `topic delete` name `recover plan`, as for any lost majority.
The simulator requires the seal without an exemption.

**Cost.** Deleting a topic that has lost a majority for good needs `recover apply --accept-data-loss`. The removal of those nodes waits for it too.

**Test.** `TestDeletionWithoutAQuorumWaitsForARecovery`. Without the fix it fails with "the name was released while a partition acknowledges appends".
It replaces three tests that required the timeout.
The tester's reproduction and its variant with a paused node each held in 3 of 3 runs, and 600 further simulator seeds passed.
