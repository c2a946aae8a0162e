# A new partition had no leader with two of three voters

**Found by** an independent tester (a model) who reproduced the known bugs.

**Symptom.** After two failures just after a creation, up to 120 of 300 partitions stayed leaderless.

**Cause.** New replicas start as recovering. The leader reported the group before its followers had recovered, after which placement no longer replaced it.

**Fix.** The leader reports a new group only when all its voters are healthy. A group from an earlier history always reports, because it may have records.

**Cost.** A creation waits for one more sync on its slowest voter.

**Tests.** `TestCreatedGroupElectsALeaderWithoutOneVoter`. Without the fix, it times out.
The tester's reproduction held in 10 of 10 runs.

The changed timing made `TestThreeRebuildsAtOnceAmong120NodesKeepTheGuaranteedRate` fail. A removal aborted all 14 moves to a refilling node, and its meter counted
their end as a completed refill. The meter records no refill whose moves were all aborted. The test is unchanged.

## The leader's own recovery

A later run of the reproduction on a loaded machine left 60 of 300 partitions leaderless, each waiting for one failed voter. Three more runs held, as did three of 00061e2.
The leader counted itself as healthy before the end of its own recovery was durable. If its disk was slower than those of its followers, it reported the group,
and a crash then restored its flag. That run kept no node logs, so this cause is inferred from the replicas' roles and the code.

The leader now counts itself only once it has recovered. `TestCreatedGroupSurvivesARestartOfItsLeaderWithASlowDisk` times out in 3 of 3 seeds without that.
