# An admin change failed long after a group outage

**Found by.** An independent tester (a model), in the area recent fixes. The fix in pipelined-commit-undoes-later-commit.md caused it.

**Symptom.** After a read of a consumer group had got NOT_COORDINATOR, a later CreateTopics on the same connection failed on a healthy cluster.

**Cause.** Every NOT_COORDINATOR made its connection refuse all changes for good, and admin clients do not retry that. A timeout with any
request behind it had the same effect.

**Fix.** Both refuse only the changes that had begun to arrive before the response, by their position in the TCP stream. With 32 KiB of unread
input the queue may continue at the client, so the refusal stays. Consumers send commits without reading earlier responses, so a failed
request of a consumer API still refuses all later commits, joins, syncs and leaves. Exempting failed reads was rejected: by the cause of the
earlier bug, a commit behind a failed heartbeat could undo a later one.

**Cost.** An admin change that crosses a NOT_COORDINATOR counts as awaited. An admin client that commits offsets on the connection of a
failed OffsetFetch or commit still gets one more NOT_COORDINATOR, because the node cannot tell it from a consumer.

**Test.** `TestNotCoordinatorRefusesOnlyLaterChangesOfAConsumer` fails in 20 of its 24 cases without the fix.
