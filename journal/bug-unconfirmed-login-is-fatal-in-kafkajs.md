# An isolated node gives kafkajs a fatal error for correct credentials (open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** One of three secured nodes lost its peer links, and then a user was created. A kafkajs producer with that node as its first bootstrap address
failed 6 of 6 starts with `KafkaJSSASLAuthenticationError`, although the other two nodes accepted the login. No data was lost.

**Cause.** A node that cannot confirm credentials resets the connection during the SASL exchange. kafkajs wraps every error of that exchange
in one that it does not retry (`saslAuthenticator/plain.js` and `scram.js`).

**Test.** `TestLoginOfANewUserOnAnIsolatedNodeDoesNotFailInsideTheExchange` is an expected failure. It shows the reset, and does not run kafkajs.
