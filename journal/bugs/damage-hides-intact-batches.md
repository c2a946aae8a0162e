# One damaged byte hid intact batches

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** A seek failed behind a damaged batch of its block, and anywhere in a segment with a damaged index. A read error or a short file
likewise failed the intact batches before it.

**Fix.** A read that finds damage before its first batch is repeated with zeros for missing pages. It locates the batch by the chain of headers that
reaches the end of the block, and rebuilds a damaged index from the batches. The repair writes that index back, also on a sole replica. Skipping
earlier batches by their headers alone fails if the damage is in a length.

**Cost.** A rebuild reads the segment once. Intact batches stay hidden between two damaged headers of one block, and behind a damaged batch in a
segment whose index is damaged too.

**Tests.** `TestDamagedByteHidesNoIntactBatch` and `TestMissingPagesHideNoIntactBatch` fail without the second read. The tester's reproduction held in
3 of 3 runs.
