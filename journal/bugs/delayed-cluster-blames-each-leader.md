# With all links delayed, each controller leader blamed itself and resigned

**Found by** seed 7 of `TestGroupElectsAStableLeaderAtRoundTripsOfSeconds`, after a change to the cluster time had shifted its schedule.
Five nodes at a round trip of 8 s went through ten terms in 400 s, and had no leader for most of that time.

**Cause.** A new controller leader has its own observation a round trip before any other. That one lists only delayed links, so it
called itself `delayed` after 3 s, before the rule for a fault of half of the nodes could count the others. It resigned, and its
successor did the same. Three equally delayed nodes never reached that rule, because the last two nodes are never blamed: one was
called `delayed`, and leadership took up to 155 s to settle.

**Fix.** A node counts toward that half if it has not reported to this leader. With that alone, five nodes settled and three did not
improve. So no node is blamed either while all links are delayed.

**Failed attempt.** Counting each node without a working link toward the half also counted the healthy voter beside two delayed ones,
and failed `TestGroupWithADelayedMajorityKeepsItsLeader`.

**Cost.** A new controller leader blames no further node until more than half of the running nodes have reported.

**Test.** `TestEquallyDelayedNodesAreNotBlamed` and that seed fail without the fix. `TestDelayedNodeIsBlamedWithoutItsObservation`
guards the opposite case. It was not reproduced on real processes.
