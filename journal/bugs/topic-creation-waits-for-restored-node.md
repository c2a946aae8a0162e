# A new topic of one replica waited for the recovery of a restored node

**Found by** code review (a model), and by an independent tester (a model) of the operator's tools.

**Symptom.** While a restored node awaited `recover apply`, a topic with a sole replica on it was not created. Nothing was lost, and `status` named `recover plan`.

**Cause.** No sole voter on an outdated disk campaigns, and placement did not know that the disk was outdated.

**Failed attempt.** With new groups exempt from that check, the topic was created, but an acknowledged record was lost in 2 of 2 simulated cases: the
original node returned, and the copy, which had the only replica, was refused.

**Fix.** The node reports its outdated disk to the controller. Placement gives it no sole replica, by creation or by a move, and creates a group that is
already waiting on it again on another node. A controller leader of an earlier release ignores the report.

**Cost.** Each node checks its sole replicas once a second. If no other node can take a replica, the creation is refused for lack of nodes.

**Tests.** Without the fix, a partition has no leader in `TestTopicOfOneReplicaIsCreatedWhileANodeAwaitsARecovery`. `TestOutdatedDiskGetsNoSoleReplica` covers the planner.
