# Reused broker IDs stranded Java clients

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** After two rebuilds that exchanged broker IDs, or the removal of an isolated node, sends expired and consumers hung.

**Cause.** The Java client keeps its connection to an ID whose address changes. Only a node that knew of its removal disconnected it.

**Fix.** Any node closes a connection after refusing one partition for 2 s, if another live node leads it or the node has no controller
contact. Giving a name its former ID would miss new names. The ID of an isolated, removed process can still be reused.

**Cost.** Such a client waits about 2 s.

**Test.** `TestPersistentRefusalsEndAConnectionOnlyIfAnotherNodeMayHelp` fails without the fix. `TestClientsSurviveSwappedBrokerIDs` runs
the Java client; against c7eabd0 it got 83 of 101 acknowledgements in 120 s. Each of the tester's reproductions held in 3 of 3 runs.
