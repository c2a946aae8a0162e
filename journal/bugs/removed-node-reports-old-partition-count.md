# A removed node reported an outdated partition count

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** While a removed node exited, its Metadata omitted partitions that were added after its removal.

**Cause.** It receives no metadata, and Metadata cannot mark a count as uncertain.

**Fix.** Before each answer it asks a member for the partitions that the topics have gained. It disconnects a client with a software name, as
for an unknown topic, unless that would interrupt forwarded appends. Every other client gets the added partitions, with a member that forwards
in place of a leader that joined later. If no member answers within 250 ms, the node answers like [any isolated one](read-omits-added-partitions.md).

**Failed attempt.** A first fix only disconnected, so it could not cover kafkajs, kafka-go, kafka-python or running librdkafka producers.
Sending views to removed nodes was rejected by reasoning: they have no links, and no view contains them.

**Cost.** A round trip to a member for each Metadata request on a removed node.

**Test.** `TestRetiredNodeDetectsAddedPartitions` covers the call. Without the fix, `TestRetiredNodeReportsTheCurrentPartitionCount` gets no
disconnect for Java, and one partition of two for a client without a software name.
