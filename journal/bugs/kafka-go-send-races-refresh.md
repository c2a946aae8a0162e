# A send of kafka-go fails while it forgets an exiting node (open)

**Found by.** `TestClientsSurviveNodeChanges/restart`, once, at 59ee281 on a busy machine.

**Symptom.** One send of `kafka-go-acks` failed with "Broker Not Available", 0.5 s after a node's SIGTERM. No record was lost.

**Cause.** From the source of kafka-go 0.4.51, not from a trace. churnlog never sends that code. `connPool.update` deletes the connections of a broker that Metadata
omits before it publishes the new leaders. A send in between still selects that broker, and its `Writer` does not retry the error. That needs one response which both
moves a partition and omits its previous leader, as those of an exit do.

**Fix.** None yet. Listing a departed broker for longer, as for librdkafka, should avoid it. But kafka-go's refresh asks for all topics and names no software, so it looks like the listing of
an admin tool or of kafkajs, which must not get dead brokers.

**Test.** No expected failure, because the race lasts microseconds. The test above still forbids the failure, so it can fail again.
