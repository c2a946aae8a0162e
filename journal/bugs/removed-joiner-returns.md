# A removed node joined again under a new ID

**Found by** an independent tester (a model) of the leads of other testers.

**Symptom.** A node was removed while its join response was lost. It joined again, and took replicas on a machine that was then terminated.

**Cause.** The join token was deleted with the node's row.

**Fix.** In cluster version 3, the view keeps the token of a node that is retired without having reported to the controller leader. Only a node with a
final ID reports. A repeated join returns the retired ID, and the node exits as removed. The simulator's check that no join ends in a retired ID
permits exactly that.

**Failed attempt.** Keeping 32 whole tokens exceeded the simulator's bound on the view's size in 1 of 800 seeds. The list has 8-byte prefixes, and at
most as many as there were members at the last addition.

**Cost.** A further unreported removal evicts the oldest token. Ordinary rebuilds add none.

**Test.** `TestNodeThatIsRemovedBeforeItLearnsItsIDStaysRemoved`. Without the fix, the node gets ID 5 instead of 4. The tester's reproduction held in
3 of 3 runs.
