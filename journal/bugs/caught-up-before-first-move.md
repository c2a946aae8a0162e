# `node wait --caught-up` succeeded for an empty node

**Found by.** `TestRunbookScriptsFinishWhileAnotherNodeIsDown`, which failed in a run of `.ci/run`.

**Symptom.** The command succeeded for a new node that had no replica yet.

**Cause.** The status calls a node live while the controller awaits its first contact, but placement gives it nothing until it is in
service. No move and no lagging replica then looked like success.

**Fix.** The status has `confirmed` and `awaiting_replicas` for each node. The second holds while an active node is not in service, a move
to it is open or planned, or it is far below its share while other moves are open.

**Cost.** The command can wait for unrelated moves that hold the groups which the node will receive.

**Test.** `TestNodeWaitsNeedPositiveEvidence/before_the_first_move` failed without the fix. `TestNewNodeAwaitsReplicasUntilItHasItsShare`
covers the controller.
