# A send of kafka-go failed while it forgot an exiting node (fixed)

**Found by.** `TestClientsSurviveNodeChanges/restart`, once, at 59ee281 on a busy machine.

**Symptom.** One send of `kafka-go-acks` failed with "Broker Not Available", 0.5 s after a node's SIGTERM. No record was lost.

**Cause.** From the source of kafka-go 0.4.51, not from a trace. churnlog never sends that code. `connPool.update` deletes the connections of a broker that Metadata
omits before it publishes the new leaders. A send in between still selects that broker, and its `Writer` does not retry the error. That needs one response which both
moves a partition and omits its previous leader, as those of an exit do.

**Fix.** kafka-go refreshes on one long-lived connection, and is the only client without a software name that sends Metadata 8. Such a connection sees an omitted broker
in one more response. Listing it for a fixed time would also give dead brokers to new clients, whose ListGroups asks every broker.
The race remains if the refreshing connection itself is replaced in between, as when it led to the node that has exited.

**Test.** `TestKafkaGoGetsTheNewLeadersOneResponseBeforeItLosesTheirBroker` checks the responses. The race lasts microseconds, and was not reproduced.
