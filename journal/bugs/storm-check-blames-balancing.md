# The restart storm's check blamed the restart for a balancing move

**Found by** CI, in `TestRestartStormStartsNoMove`. It repeated in 1 of 36 storms on a busy machine.

**Symptom.** "The restart started 1 moves."

**Cause.** The check was wrong. The preparation rebuilds a node while two others are down, which left 3 to 6 replicas per node. Two moves then
filled the node that had 3. The third went from a node with 6 partitions to one with 4 partitions and a controller replica. The documented balance
within a topic requires that move, with or without a restart. The check knew only the totals. It also counted the source of an open move as staying.

**Fix.** The check replays the new moves in the order of their replica IDs, with the open moves completed. Each must reduce the imbalance of the
totals or of the topic. It now accepts such a move to a node at the mean, and refuses a move to a node below the mean that reduces no imbalance.
Since [its review](../review-of-changed-checks.md), each removed replica explains only one move.

**Failed attempt.** Another choice among the fullest donors can save the third move. That made
`TestReplicasAndLeadersStayEvenWithinEachTopic` fail, and was removed.

**Cost.** None.

**Tests.** `TestMoveThatEvensTheTopicIsExplained`, `TestMoveBetweenBalancedNodesIsUnexplained` and `TestOpenMoveCountsAsCompleted`.
`TestOnlyMovesTowardMeanAreExplained` is unchanged.
