# A peer with old evidence hid the rollback of a sole replica

**Found by** code review (a model) of [the evidence for sole replicas](sole-replica-witness-lost.md).

**Symptom.** One peer was cut off while a sole replica committed records. The replica's node was restored from an earlier snapshot, and met that
peer first. It then led the partition without the records, although another peer knew of them.

**Cause.** The node kept the first commit that any peer reported. The peer also attached its old commit to the node's new presence, which then
replaced the newer commit on the other peers.

**Fix.** A commit has the generation of the presence that announced it. Every node keeps the later commit, whichever presence is later, and sends it
to a peer that lacks it.

**Cost.** Up to 10 bytes in the presence of a node with sole replicas.

**Test.** `TestRestoredSoleReplicaWaitsIfItsFirstPeerKnowsOnlyAnOldCommit`. Without the fix, the restored replica leads.
