# `secret rotate finish` harmed default producers like a crash

**Found by** an independent tester (a model) of the clients.

**Symptom.** During four rotations on an overloaded machine, kafkajs lost 119 records that it reported as sent, kafka-go lost 192, and librdkafka
duplicated 83. No append that a node had acknowledged was lost.

**Cause.** After the last step, nodes closed every peer connection that the old secret had authenticated. That caused elections, and failed forwarded appends.

**Fix.** After each change of its secret file, a node proves its secrets on each open connection, with MACs of the TLS session and of its side.
A peer that has proved an accepted secret keeps its connection.

**Rejected by reasoning.** Dialing a replacement first needs a drain for each of links, copy streams and forwarding channels, which must all keep their order.

**Cost.** One frame per connection and step. A connection to an earlier release still closes, as does one whose proof takes longer than the last two steps.

**Test.** `TestTLSConnectionOutlastsARotationOnlyIfBothEndsHaveTheNewSecret` also reflects a proof. Without the fix's negotiation, no proof arrives and it fails.
