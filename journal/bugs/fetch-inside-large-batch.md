# Seeks loaded whole batches without a bound

**Found by** an independent tester (a model) of resource limits.

**Symptom and cause.** 500 Fetches inside a batch of 16 MB took 1.7 GiB and blocked the loop, because each loaded the block to find its start. 6,000
timestamp lookups took 2.7 GiB, because each held a batch while it waited for a decompressor.

**Fix.** A block above 64 KiB is one batch, so a seek does not read it. A node runs four timestamp lookups at a time.

**Cost.** Further lookups wait.

**Tests.** Without the fixes, `TestSeekIntoALargeBatchDoesNotLoadIt` allocates 17 MB, and `TestConcurrentTimeSearchesLoadFewBlocks` sees 100
concurrent reads. The tester's two reproductions each held in 3 of 3 runs, with peaks of 260 to 296 MiB and 366 to 411 MiB.
