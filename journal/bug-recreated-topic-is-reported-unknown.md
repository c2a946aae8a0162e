# Metadata denied a re-created topic

**Found by.** An independent tester (a model), in a history of requests.

**Symptom.** A node that had missed a topic's deletion and re-creation answered UNKNOWN_TOPIC_OR_PARTITION while it caught up.

**Cause.** If a topic's ID disappeared during the request, the node reported its name as unknown.

**Fix.** If the latest view has that name, the topic gets the retriable LEADER_NOT_AVAILABLE, also in a list of all topics.

**Cost.** None.

**Failed attempts.** None.

**Test.** `TestMetadataDeniesNoTopicThatIsRecreatedDuringTheRequest` gets UNKNOWN_TOPIC_OR_PARTITION without the fix.
