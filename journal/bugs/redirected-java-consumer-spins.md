# A redirection sent a Java 3.1 consumer into a busy loop

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** After a node joined, the consumer sent 3,300 to 5,500 Fetch requests per second.

**Cause.** The node named the new leader as the preferred read replica. This client ignores one that its metadata lacks.

**Fix.** A client that names software other than sarama gets NOT_LEADER_OR_FOLLOWER.

**Cost.** None.

**Test.** `TestFetchOfAJavaClientIsRefusedInsteadOfRedirected` fails without the fix. The tester's reproduction held in 3 of 3 runs.
