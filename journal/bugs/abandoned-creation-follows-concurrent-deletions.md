# An abandoned creation followed two concurrent deletions

**Found by.** An independent tester (a model), of the fix of [abandoned-creation-follows-repeated-deletion](abandoned-creation-follows-repeated-deletion.md).

**Symptom.** Another client's deletion finished between the lookup and the submission of a DeleteTopics. An earlier, abandoned creation then brought the topic back.

**Cause.** The controller no longer knew the topic's ID, so it revoked no ticket of the name.

**Fix.** A deletion carries the topic's name too. A controller leader of an earlier release ignores it.

**Cost.** One optional field in the peer protocol.

**Failed attempts.** None.

**Test.** In `TestDeletionOfAVanishedTopicRevokesAnAbandonedCreation`, the creation takes effect without the fix.
