# Damage during a salvage move failed every start

**Found by** an independent tester (a model), as a lead. It was reproduced on a simulated disk.

**Symptom.** A [salvage move](wal-salvage-needs-space.md) is interrupted, and a bit flips in its plan or in `wal.salvaged`. Every start then failed.
With the damage in the last file, the node started, but deleted the intact entries after it.

**Cause.** The move returned each checksum error. It also took every planned entry for salvaged, even one that followed a missing entry.

**Fix.** The new WAL ends before its first damaged file, and the rest goes to `wal.damaged`. A damaged plan ends the move where it is. Logs that may be
shorter count as truncated, and entries that were not moved stay in `wal.damaged`.

**Cost.** A resumed move reads the new WAL once more. Its first file has the checkpoints, so damage there can leave replicas empty, to recover from their peers.

**Test.** Without the fix, all five cases of `TestDamageToTheFilesOfASalvageMoveFailsNoStart` fail.
