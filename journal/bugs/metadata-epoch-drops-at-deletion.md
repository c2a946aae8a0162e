# Metadata lowered an epoch during a deletion

**Found by.** An independent tester (a model), in the area history.

**Symptom.** One response listed the topic with epoch 0.

**Cause.** The request combined an earlier view with the leader hints after the deletion.

**Fix.** After building a response, Metadata withdraws the topics that the latest view has deleted.

**Cost.** None.

**Test.** `TestMetadataOmitsATopicThatIsDeletedDuringTheRequest` fails without the fix. The tester's reproduction held in 3 of 3 runs.
