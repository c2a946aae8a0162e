# A moved cluster refused its only join node

**Found by** an independent tester (a model) of the recorded limits; the journal had it.

**Symptom.** All nodes rebooted onto new addresses. The one that `--join` named had lost its last lineage commit, and the cluster never reconnected.

**Cause.** Peers refuse to dial such a node, because a drill sees its original in the same way. They expect it to dial in, but it knew no address.

**Fix.** [Views are stored at once](restart-revives-deleted-user.md). For a restored backup, a pending, moved dialer without a controller accepts
the node unless as many nodes as a controller majority have new lineages since its view, as in a drill. Otherwise it logs the refusal and its remedy.

**Cost.** If a majority has rebooted since the backup, that node needs a peer in its `--join`: this cannot be told from a drill.

**Test.** `TestClusterOnNewAddressesReconnectsThroughANodeThatLostItsLineageCommit` times out without the fix. The tester's reproduction and its
variant with a backup held in 3 of 3 runs.
