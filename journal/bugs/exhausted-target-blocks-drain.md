# A node without free inodes stayed a target

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** Drains and new topics waited for a node whose writes failed at 0% usage, and `status` named no problem.

**Cause.** Reports had only sizes.

**Fix.** A report says whether the disk is exhausted. Such a node is no target, its moves are aborted, its creating groups are replaced, and
it has the problem `disk-full`.

**Cost.** None.

**Test.** `TestNodeThatCannotWriteAtALowUsageIsNamedAndGetsNoReplica` timed out in the topic creation without the fix.
