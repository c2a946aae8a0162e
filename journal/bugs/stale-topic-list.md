# An isolated node omitted a topic from the list

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** `kafka-topics --list` printed an incomplete list and exited with 0.

**Cause.** The list came from the old view, and Metadata has no error for it.

**Fix.** An isolated node disconnects Java, librdkafka and franz-go when they ask for all topics. The rest is open. sarama and kafka-go find
leaders only through this list, and a node that sees a majority cannot tell a controller outage from its own exclusion. Refusing them would
stop appends without a controller.

**Cost.** Those three clients cannot list topics or match patterns while the controller and half of the nodes are down.

**Test.** `TestIsolatedNodeRefusesToListTopics` fails without the fix. The tester's reproduction held in 3 of 3 runs.
`TestTopicListIsCompleteWithoutControllerContact` is an expected failure.
