# An old copy rolled back a sole replica

**Found by** an independent tester (a model) of the recorded limits; the manual had it.

**Symptom.** A copy replaced a stopped node. 100 records disappeared, and the original, which had them, was refused.

**Cause.** Nothing compared a sole voter's disk with what it had committed.

**Fix.** Soft state is the witness. Leader hints have the voter's last term, and its presence has a recent commit, updated every 3 s and at an exit. A
recovering sole voter that is behind either elects nobody, and its lineage stays pending, so the original wins when it returns. `status` names
`recover plan`, and `recover apply` accepts the loss.

**Cost.** A restored node with sole replicas needs that command. A node that appends to such replicas spreads one presence per 3 s.

**Limit.** Nobody witnesses commits of the last 3 s before a crash, unless appends wait for another node. The evidence also ends when all other nodes
are down together. Nor does anybody witness the commits of a node that is cut off: an independent tester (a model) lost 100 such records in 2 of 2 runs.

**Test.** `TestOutdatedCopyYieldsToTheOriginalOfASoleReplica` and `TestOutdatedSoleReplicaResumesAfterARecovery`. Without the fix, the copy leads.
`TestOutdatedCopyIsDetectedAfterAllNodesWereDown` is an expected failure. The tester's reproduction held in 3 of 3 runs.

**A copy displaced the original of a sole replica.** At 02418f6, simulator seed 770502 failed the convergence check. A copy had controller contact for 50 ms, stored
its rank, and exited before its lineage was committed. The original returned and received a sole replica. At its next restart it yielded to that rank, and the partition stayed unavailable.

The first guess, keeping a copy pending while it lacks the replica, left the seed failing: the copy was no longer pending. Now a lineage is not committed while it lacks
a sole replica, the committed lineage yields only to another committed one, and the copy yields once its commit can no longer arrive.
The original has no link for up to 25 s meanwhile. `TestCopyYieldsToAnOriginalThatHasSinceReceivedASoleReplica` fails without that.
