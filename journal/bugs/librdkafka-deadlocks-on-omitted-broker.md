# A librdkafka consumer deadlocked after restarts (avoided)

**Found by.** The audit, seeds 1007 and 1008: librdkafka 2.14 consumers stopped for good, without an error.

**Cause.** A lock inversion in the client, seen in a debugger. The error path of its OffsetForLeaderEpoch handler holds a partition's lock and needs the client's. The thread of a
decommissioned broker takes both in the other order, in `rd_kafka_toppar_forget_leader`. That needs a Metadata response that omits a broker which the client still has as a leader.
Nodes listed former brokers only after a connection's first Fetch or Produce, and a restarted node knew none.

**Fix.** A response for named topics lists every member that has a replica of them. That depends on the view alone. The cost: an admin client that describes a topic while a node
is down learns of that node, and its next ListGroups can report an error for it. A response for no topic or for all still omits the node, because listings depend on that.

**Test.** `TestLibrdkafkaKeepsTheBrokersOfItsTopicsFromItsFirstRequest`. A script with 16 consumers, crashes and maintenances had one stall in 44 cycles before, and none in 87 after.
