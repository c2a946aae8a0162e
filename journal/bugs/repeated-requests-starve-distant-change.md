# Repeated requests starved a change through a distant node

**Found by** an independent tester (a model) of the fixes of admin requests. c7eabd0 has it too.

**Symptom.** A client near the controller repeats an alteration of a topic every 50 ms. Changes of that topic through a node at 150 ms fail with a
retriable error after 20 s.

**Cause.** Each repetition revokes the distant request's [ticket](../abandoned-requests.md).

**Fix.** Like the shards of consumer groups, the controller gives [priority to a request that has lost a ticket](offset-writer-starves.md).
It withholds later tickets for at most 2 s, because the node with priority may have crashed.

**Cost.** After such a crash, each change of that object takes 2 s longer, for 10 s. Priority does not help a node of an earlier release, or a request
whose round trip and preparation exceed 2 s.

**Test.** `TestRepeatedAlterationsDoNotStarveADistantOne`. Without the fix, the alteration times out. `TestUnusedTicketWithPriorityDelaysOthersBriefly`
checks the 2 s.
