# A shrink that could not commit was never aborted

**Found by.** An independent tester (a model), in the area of membership.

**Symptom.** After `topic alter --replicas 3` with two of five nodes dead, each partition kept a move that blocked all repairs.

**Cause.** Placement opened a shrink whose remaining voters had no live majority. Raft rightly refused it, and nothing aborted it.

**Fix.** The predicate of [the stranded joint configuration](drain-with-down-voter-strands-joint.md) both opens and keeps moves.

**Cost.** None beyond that rule.

**Test.** `TestMoveIsAbortedOnceItWouldEndangerTheQuorum` failed without the fix with "would have 2 live voters of 4".
