# `status` advised `recover trust-disk` during an ordinary election

**Found by** the developers; `trust-disk.md` has it.

**Symptom.** For a moment after a crash, `status` named the crashed node as one that groups need.

**Cause.** It inferred that from any leaderless group with a live majority.

**Fix.** Nodes report their recovering replicas, and `status` names a node only if the other voters are no quorum. Without a controller leader it knows no flags, and names
nodes, conditionally, once its contact with the controller has expired. It also counts the target of an open move.

**Cost.** None.

**Tests.** `TestStatusAdvisesNoRecoveryDuringAnOrdinaryElection`. Without the fix, the sentence appears in all three seeds.
