# A Java consumer never fetched a restored partition

**Found by** an independent tester (a model) of backups and restores.

**Symptom.** A new consumer read 0 of 100 records in 40 s, with no error.

**Cause.** The shard's copy was newer than the partition's, so the committed leader epoch was above the partition's. The client ignores metadata with a lower epoch.

**Fix.** The offset reset of `restore-keeps-offsets-beyond-end.md` also removes such an epoch.

**Cost.** None beyond that of the reset.

**Tests.** The group `later-epoch` in `TestForkLowersOffsetsBeforeTheFirstAppend`. The tester's reproduction held in 3 of 3 runs.
