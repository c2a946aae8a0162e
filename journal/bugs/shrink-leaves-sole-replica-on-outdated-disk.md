# Lowering a topic to one replica kept it on an outdated disk

**Found by.** An independent tester (a model), of the fix of [topic-creation-waits-for-restored-node](topic-creation-waits-for-restored-node.md).

**Symptom.** While an old copy of a node ran, `topic alter --replicas 1` left it the only replica of two partitions. Their records were unreadable after the original disk returned.

**Cause.** Only the choice of a target avoided such a node, not the choice of the voter to remove.

**Fix.** A group that shrinks to one voter removes that node before other live, active ones. It still keeps that node if all others are leaving, down or in maintenance.

**Cost.** None.

**Failed attempts.** None.

**Test.** `TestShrinkLeavesNoSoleReplicaOnAnOutdatedDisk` fails without the fix, with replicas on that node.
`TestRestoredSoleReplicaWaitsAfterAnotherGroupHasShrunkToItsNode` used this bug for its set-up. It now drains the other nodes first.
