# The scale-in hook counted dead nodes as capacity

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** The dry run passed, and the irreversible removal could not finish.

**Cause.** The check counted active rows, and a dead node keeps its row for 24 hours.

**Fix.** The preview and the removal subtract the nodes outside maintenance that have been down for 30 s, or that this controller leader has
never reached. The controller checks before it proposes, so the command applies as before.

**Cost.** A removal is refused, or waits, while the only spare node is down.

**Test.** `TestDeadNodeIsNoCapacityForARemoval` failed without the fix: the preview had no shortage.
