# Repeated requests starve a change through a distant node (open)

**Found by** an independent tester (a model) of the fixes of admin requests. c7eabd0 has it too.

**Symptom.** A client near the controller repeats an alteration of a topic every 50 ms. Changes of that topic through a node at 150 ms fail with a
retriable error after 20 s.

**Cause.** Each repetition revokes the distant request's [ticket](abandoned-requests.md).

**Not tried yet.** The shards of consumer groups give [priority to a request that has lost a ticket](bug-offset-writer-starves.md). In the controller,
the loss of that request's node would then delay the others for the 10 s of its ticket.

**Test.** `TestRepeatedAlterationsDoNotStarveADistantOne` is an expected failure.
