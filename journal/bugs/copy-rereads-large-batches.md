# A copy read large batches 17 times

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** Copying 640 MB in batches of 16 MB read 11 GB and took about 200 s per 10 GB. Each request of 1 MiB verified its whole batch.

**Fix.** The first request verifies the batch and keeps a checksum per 16 KiB. The others read and check only their own pieces. Keeping the batch
itself would save one more read, but needs a memory budget and hides later damage from `verify`.

**Cost.** Up to 32 KiB of checksums per partition.

**Test.** `TestCopyReadsALargeBatchAboutTwiceAndDetectsLaterDamage` reads 478 MB for 17 MB without the fix. The tester's reproduction held in 3 of 3
runs. On a busy machine it read 1.22 to 1.25 GB, and took 29, 47 and 51 s per 10 GB.
