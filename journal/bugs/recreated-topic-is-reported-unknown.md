# Metadata denied a re-created topic

**Found by.** An independent tester (a model), in a history of requests.

**Symptom.** A node that had missed a topic's deletion and re-creation answered UNKNOWN_TOPIC_OR_PARTITION while it caught up.

**Cause.** If a topic's ID disappeared during the request, the node reported its name as unknown.

**Fix.** The node first updates its view from the controller. If that fails, or the view has that name, the topic gets the retriable LEADER_NOT_AVAILABLE. A list of all topics includes it if the view has that name.

**Cost.** One round trip to the controller for such a request.

**Failed attempts.** The first fix used the local view. Another tester (a model) showed that a distant node gets the deletion before the creation (`distant-node-denies-recreated-topic`).

**Test.** `TestMetadataDeniesNoTopicThatIsRecreatedDuringTheRequest` gets UNKNOWN_TOPIC_OR_PARTITION without the fix.
