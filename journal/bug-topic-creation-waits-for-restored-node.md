# A new topic of one replica waits for the recovery of a restored node

**Found by** code review (a model), and by an independent tester (a model) of the operator's tools. The bug is open.

**Symptom.** While a restored node awaits `recover apply`, a topic with a sole replica on it is not created. Nothing is lost, and `status` names `recover plan`.

**Cause.** No sole voter on an outdated disk campaigns, and placement does not know that the disk is outdated.

**Failed attempt.** With new groups exempt from that check, the topic was created, but an acknowledged record was lost in 2 of 2 simulated cases: the
original node returned, and the copy, which had the only replica, was refused.

**Not tried.** Placement could avoid such a node, if nodes reported that state to the planner.

**Test.** `TestTopicOfOneReplicaIsCreatedWhileANodeAwaitsARecovery` is an expected failure. It also checks that the recovery completes the creation.
