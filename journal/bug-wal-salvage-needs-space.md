# WAL salvage needs free space (open)

- **Found by** an independent tester (a model), as a lead.
- **Effect:** with one flipped bit in the WAL and a volume that is 75% full, mostly of WAL, every start fails for lack of space. With more space the node starts.
- **Cause:** `salvageWAL` copies all entries after the checkpoints into a new WAL, while `wal.damaged` stays.
- **Tried:** no fix yet. Deleting the damaged WAL first is unsafe, because it may hold the only copy of those entries.
- **Considered, and not built:** deleting only released files does not help if most of the WAL is unapplied. A new WAL that refers to the damaged one would keep acknowledged entries dependent on bad sectors, and earlier releases could not read it.
- **Test:** `TestSalvageSucceedsAtThreeQuartersDiskUsage`, an expected failure.
