# An isolated node gives kafkajs a fatal error for correct credentials (open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** One of three secured nodes lost its peer links, and then a user was created. A kafkajs producer with that node as its first bootstrap address
failed 6 of 6 starts with `KafkaJSSASLAuthenticationError`, although the other two nodes accepted the login. No data was lost.

**Cause.** A node that cannot confirm credentials resets the connection during the SASL exchange. kafkajs wraps every error of that exchange
in one that it does not retry (`saslAuthenticator/plain.js` and `scram.js`).

**Attempt.** An isolated node reset the connection at SaslHandshake, where kafkajs still tries its next broker. The tester's reproduction then held in 3 of 3 starts.
But the node also refused the users that it knew, although correct credentials must need no controller. After the loss of a majority, no client could log in
to use the partitions that still have a quorum. The change was not kept.

**Why no answer helps.** The user name arrives inside the exchange, so an earlier reset cannot spare known users. From then on, only a success is not fatal
to kafkajs, and the node has no verifier with which to check the password.

**Test.** `TestLoginOfANewUserOnAnIsolatedNodeDoesNotFailInsideTheExchange` is an expected failure. It shows the reset, and does not run kafkajs.
Its login of a known user fails with the attempt.
