# A member that was evicted within 5 s of its first join could return unaware

**Found by** an independent tester (a model) of the clients, from reading. It was not shown with a real client.

**Symptom.** The [reset of offsets](bug-restore-keeps-offsets-beyond-end.md) evicts a member. If its next request is JoinGroup, it is admitted
again without an error. A cooperative consumer then keeps its position beyond the end.

**Cause.** A member ID counts as new for 5 s after its issue, so that no node keeps a table of the IDs that have yet to join.

**Fix.** The shard's leader refuses the ID of a member that has left, for 6 s.

**Open.** A new leader does not know these IDs, which another independent tester (a model) showed with a crash. Replicating them was not tried.
`TestEvictedMemberDoesNotRejoinAfterAFailover` is the expected failure.

**Cost.** One ID and one timer per departure.

**Test.** `TestEvictedMemberDoesNotRejoinUnderItsRecentID`. Without the fix, the join is accepted.
