# An abandoned creation followed a repeated deletion

**Found by.** An independent tester (a model), of the fix of [barrier-per-topic-times-out-batches](barrier-per-topic-times-out-batches.md), which caused it.

**Symptom.** A deletion timed out, a creation of that name was abandoned, and a second deletion succeeded. Seconds later the topic existed again.

**Cause.** The second deletion named the topic by its ID, which was gone when it reached the controller. It therefore revoked no ticket of the name.

**Fix.** A change of a topic that is being deleted submits the barrier for its name first.

**Cost.** Two round trips for such a change.

**Failed attempts.** None.

**Test.** `TestRepeatedDeletionRevokesTheTicketsOfItsName` counts no barrier without the fix.
