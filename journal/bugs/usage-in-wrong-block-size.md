# Disk usage used the wrong block size

**Found by** an independent tester (a model), by reading.

**Cause.** Linux counts the blocks of `statfs` in `f_frsize`, and the code multiplied by `f_bsize`. Where they differ, byte figures were wrong and
fractions right. It was not reproduced on a real volume.

**Fix.** Linux uses `f_frsize`.

**Test.** `TestBlockCountsAreInUnitsOfTheFragmentSize`.
