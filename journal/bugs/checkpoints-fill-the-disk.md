# Checkpoints filled the disk

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** With 10,000 producers on 64 partitions and 4 s of retention, the WAL grew to 850 MiB under a tiny load. Each deletion wrote a
large checkpoint, but only appends moved the pin of an idle replica.

**Fix.** A pin also moves once it retains checkpoint records of three times the size of a checkpoint of all replicas. Moving all pins writes that size
once, so the process ends. A node whose checkpoints lack space also deletes its spare WAL files.

**Cost.** Idle replicas are checkpointed more often beside such partitions.

**Test.** `TestFrequentCheckpointsDoNotGrowTheWAL`. Without the fix, the WAL exceeds its budget. The tester's reproduction held in 3 of 3 runs. It
ended with a WAL of 49, 81 and 97 MiB.
