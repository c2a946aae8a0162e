# A member that was evicted within 5 s of its first join could return unaware

**Found by** an independent tester (a model) of the clients, from reading. It was not shown with a real client.

**Symptom.** The [reset of offsets](restore-keeps-offsets-beyond-end.md) evicts a member. If its next request is JoinGroup, it is admitted
again without an error. A cooperative consumer then keeps its position beyond the end.

**Cause.** A member ID counts as new for 5 s after its issue, so that no node keeps a table of the IDs that have yet to join.

**Fix.** The shard's leader refuses the ID of a member that has left, for 6 s. From cluster version 3 the shard stores a hash of each such ID, and a new
leader refuses all of them for its first 6 s. Each departure's command says how many hashes are still needed, so no clocks are compared.

**Failed attempt.** The first fix kept the IDs only in the leader's memory. Another independent tester (a model) rejoined after a crash of that leader.
That remains possible until `upgrade finalize`.

**Cost.** One timer and 8 bytes per departure, for at most 65,536 per shard. The hashes stay until the shard's next departure.

**Test.** `TestEvictedMemberDoesNotRejoinUnderItsRecentID` and `TestEvictedMemberDoesNotRejoinAfterAFailover`. Without the fix, the join is accepted.
`TestShardStoresOnlyRecentDepartures` covers snapshots.
