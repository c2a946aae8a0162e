# A forwarded group request crashed a joining node

**Found by.** `TestClientHistoryHasNoAnomalyUnderFaults`.

**Symptom.** A rebuilt node panicked right after its join.

**Cause.** The [fix for removed coordinators](removed-coordinator-fails-commits.md) read the view before the leadership check, and that
node had none yet.

**Fix.** A node without a view refuses the request like any other that leads no shard.

**Cost.** None.

**Test.** `TestNodeWithoutAViewAnswersAForwardedRequest` panicked without the fix.
