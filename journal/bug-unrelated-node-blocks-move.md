# An unrelated node blocks a move

**Found by.** The project's simulator; `node-health.md` had it.

**Symptom.** A down node with few replicas delayed the last step of a drain until the dead-node timeout. A partition of one or two replicas
cannot leave a disconnected node.

**Cause.** The first was a special case for refilling nodes. In the second, the move needs a quorum that includes the disconnected node and
a target that it may not reach.

**Fix.** The special case is gone: a drain waits 10 s for any such node, and internal groups keep three live voters. The second part is
open, and nothing was tried.

**Cost.** A series of rebuilds continues after a rebuilt node has failed.

**Test.** `TestDownNodeWithFewReplicasDelaysADrainOnlyBriefly` replaces the test that required the wait.
`TestInternalGroupDropsADownVoterBeforeTheDrainedOne` failed with the special case. The second part has no expected-failure test yet, and
the simulator exempts it.
