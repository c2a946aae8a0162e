# A node that waited to join failed new clients

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** kafkajs and kafka-go producers failed if such a node was in their bootstrap list.

**Cause.** It accepted connections and reset them at the first request. These clients try another address only if they cannot connect.

**Fix.** After the first such request, the node closes its Kafka port until it has joined. Not listening at all would break scripts that
wait for the port before `init`. The first client still gets a reset, which kafka-go can report as an error.

**Cost.** The port opens up to 10 ms after the join.

**Test.** `TestNodeThatRefusedAClientListensAgainOnlyAfterItsJoin` fails without the fix. The tester's reproduction held in 3 of 3 runs.
