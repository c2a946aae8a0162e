# A removed node could not reach a node that joined later

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** When a node joined right after a removal, kafka-go lost 11 to 17 records, and kafka-python failed 3 to 6 sends.

**Cause.** The removed node still forwards, but its view is frozen, and a hint had only the node ID.

**Fix.** A refusal carries the leader's addresses. For clients without a software name, the removed node's Metadata names a member that
forwards to the new leader.

**Cost.** None.

**Test.** `TestRetiredNodeReachesALeaderThatJoinedLater` fails without the fix in 4 of 4 seeds. The tester's reproduction held in 3 of 3
runs.
