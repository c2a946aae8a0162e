# A crash brought back a deleted user

**Found by** an independent tester (a model) of client histories, and that of resource limits.

**Symptom.** A node that was killed within 2 s of a user's deletion accepted that user after its restart.

**Cause.** A view that changed none of the node's replicas was stored 2 s late.

**Fix.** Every view is stored at once, which replaces the delay and its two exceptions. A login is refused as invalid only after the deletion is
durable. A crash during that one write can still follow the closing of the user's connections, or a retriable refusal.

**Cost.** One small synced write per metadata change and node; changes during a write share the next. Not measured.
`TestGroupWithAQuorumKeepsAMoveThatNoViewHas` relied on the delay, and stalls the writes instead.

**Test.** `TestCrashRevivesNoDeletedUser`. With the delay, the user exists after the restart. Both reproductions held in 3 of 3 runs.
