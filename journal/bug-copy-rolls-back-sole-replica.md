# An old copy rolled back a sole replica

**Found by** an independent tester (a model) of the recorded limits; `docs/copies.md` had it.

**Symptom.** A copy replaced a stopped node. 100 records disappeared, and the original, which had them, was refused.

**Cause.** Nothing compared a sole voter's disk with what it had committed.

**Fix.** Soft state is the witness. Leader hints have the voter's last term, and its presence has a recent commit, updated every 3 s and at an exit. A
recovering sole voter that is behind either elects nobody, and its lineage stays pending, so the original wins when it returns. `status` names
`recover plan`, and `recover apply` accepts the loss.

**Cost.** A restored node with sole replicas needs that command. A node that appends to such replicas spreads one presence per 3 s.

**Limit.** Nobody witnesses commits of the last 3 s before a crash, unless appends wait for another node. The evidence also ends when all other nodes
are down together. Nor does anybody witness the commits of a node that is cut off: an independent tester (a model) lost 100 such records in 2 of 2 runs.

**Test.** `TestOutdatedCopyYieldsToTheOriginalOfASoleReplica` and `TestOutdatedSoleReplicaResumesAfterARecovery`. Without the fix, the copy leads.
`TestOutdatedCopyIsDetectedAfterAllNodesWereDown` is an expected failure. The tester's reproduction held in 3 of 3 runs.

**Open: the simulator reaches this limit.** At 02418f6, seed 770502 fails the convergence check, as the only one of 976 from 770000 on. Placement
moves the sole replica of a partition to a node while a copy of that node waits for a link. The original restarts within 200 ms, the copy connects
first, and the original is refused although only it has that replica. The copy elects nobody, so the partition stays unavailable. `canLose` applies the fault model
only when the copy is made. Not tried: keeping the copy's lineage pending while it lacks a sole replica that the metadata assigns to it.
