# A drain repeats the batches of librdkafka without idempotence

**Found by.** The audit, seed 1013: 93 records of 37 partitions were stored twice, 0.5 s into a removal.

**Symptom.** Duplicates during a planned change, long before the node exits. The client reports no error and logs no disconnect.

**Cause.** From 2.10, librdkafka closes its connection to a broker that one Metadata response omits, and sends the batches in flight again. It logs that only with `debug=broker`.
A producer without idempotence gets no leader hint, so it keeps sending to a drained node, which forwards. Metadata omitted that node for a request of all topics or of none, and on a connection
that had carried no other request.

The first guess was a lost forwarding connection. But the duplicates were nearly all the records of one period of 0.2 s on about a quarter of the partitions, which fits one connection of the client.
A producer that calls `list_topics()` after a drain then showed the same symptom in 2 of 4 drains, and none with `list_topics(topic)`. Seed 1013 made no such call, and has no trace of its requests. Its producer was
1.5 s old, so it probably asked on an unused connection.

**Fix.** A connection that has produced or fetched gets the former brokers in every response: duplicates in 5 of 8 drains before, and in none of 8 after.
The case of the unused connection is not fixed, because an admin client would send ListGroups to a former broker. It lists a departing node only while that has a replica of a requested topic.

**Test.** `TestOnlyALibrdkafkaProducerStillSeesADepartedBroker` covers the fix, and the audit's producer now lists all topics. `TestUnusedConnectionOfALibrdkafkaProducerStillSeesADepartedBroker` is an expected failure.
