# Queued commits undid a later commit

Found by an independent tester (a model) of consumer groups. kafka-python got NOT_COORDINATOR, kept the connection and committed
elsewhere. The commits behind the refused one then succeeded.

**Cause.** The failure ended only its own request, and the open socket counted as a waiting client.

**Fix.** After NOT_COORDINATOR for a failure, or a timeout of the controller or a trim, a connection refuses all changes and
closes at the next one. Refusing only those that had already arrived would miss one that the client sent before it read the
response. The redirection of a heartbeat is exempt, because kafka-go and kafkajs commit on the old connection after it.
admin-change-fails-after-group-outage.md has since narrowed the rule for admin requests.

**Cost.** A client that returns to such a connection gets one more retriable error, and reconnects.

**Test.** `TestNoAPIChangesAnythingForAClientThatMayHaveLeft` fails for all twelve APIs with the rule disabled. The tester's
reproduction held in 3 of 3 runs.
