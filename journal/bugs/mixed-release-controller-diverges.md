# Two builds of cluster version 2 applied a move differently

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With nodes of 07e2f8c and c7eabd0 in one cluster, `verify` reported diverged controller replicas during each refill.

**Cause.** `OpenMove.IsRefill` was added to version 2 after a build with that version existed. One build stores it, and the other ignores it.

**Fix.** Placement sets the flag only from version 3. `Apply` is unchanged, because ignoring the flag there would diverge from c7eabd0 instead.
A controller leader of c7eabd0 still proposes it.

**Cost.** Until `upgrade finalize`, copies are paced as in version 1: each move but that of a drain gets the rate of a refill. A receiver of c7eabd0 paces a refill
like rebalancing. The refill metrics stay at zero. Consecutive rebuilds exceed the limits of their placement test, and a successor can lead before it is filled.

**Test.** `TestNoMoveIsMarkedAsARefillInClusterVersion2`. Without the fix, a move has the flag.
The tester's reproduction cannot set up, because this release creates clusters at version 3. A copy that creates the cluster with c7eabd0 and then upgrades its
controller leader held in 3 of 3 runs.
