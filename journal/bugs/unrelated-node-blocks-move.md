# An unrelated node blocks a move

**Found by.** The project's simulator; `node-health.md` had it.

**Symptom.** A down node with few replicas delayed the last step of a drain until the dead-node timeout. A sole replica stayed on a
disconnected node forever, or `status` blamed its healthy targets in turn.

**Cause.** The first was a special case for refilling nodes. In the second, placement chose targets without regard to the links of the
source. The stall rule did not help: a disconnected node is suspected every 3 s, and each suspicion restarted the target's timer.

**Fix.** The special case is gone: a drain waits 10 s for any such node, and internal groups keep three live voters.

A disconnected node reports all its working links, and the controller remembers those that were down for 3 s. A group without a live voter
prefers a target with a working link, then one that was not tried. A move over a link that is down is aborted, and `status` names the cause if
no target is left. A brief suspicion no longer restarts the stall timer.

Two replicas could always move while they reach each other. If they do not, the group has no quorum, and no safe move exists. `status` now says
that, and no move is opened.

**Cost.** A series of rebuilds continues after a rebuilt node has failed. An unobserved link that heals is tried again only after 5 minutes,
unless the node becomes healthy.

**Test.** `TestDownNodeWithFewReplicasDelaysADrainOnlyBriefly` replaces the test that required the wait.
`TestInternalGroupDropsADownVoterBeforeTheDrainedOne` failed with the special case. Without the second fix,
`TestSoleReplicaLeavesADisconnectedNode` timed out on all three seeds, `TestDrainThatPrecedesTheVerdictChangesItsTarget` saw a healthy target
blamed, and `TestSoleReplicaWaitsForATargetThatItsNodeReaches` and `TestTwoReplicasWithoutALinkBlameNoTarget` got no blocker.

The simulator's health check now exempts a small group only if no undelayed route connects its quorum with a target. Without the exemption for
delays, 3 of 120 seeds with a lasting fault missed the deadline of one minute: two were still copying chunks of 1 KiB over a round trip of seconds, and one
had an aborted move (see [faulty-source-blames-target.md](faulty-source-blames-target.md)). Its campaign check still ends the
isolation of a node with a small group, because that node reaches nobody.
