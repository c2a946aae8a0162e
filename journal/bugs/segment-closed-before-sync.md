# A failed writeback could go unnoticed

**Found by** an independent tester (a model) who reproduced known limits. `journal/segment-format.md` had the risk.

**Symptom and cause.** A trace showed `pwrite64`, `close` and a later `fdatasync` on a new descriptor. Linux may evict the inode in between, and with
it the error of a failed writeback. No loss was shown.

**Fix.** A descriptor with unsynced writes stays open for 2 minutes instead of 5 s. If it is closed before the sync all the same, the sync reads the
bytes back and compares a running checksum. An evicted inode has no cached pages, so the read shows the disk. A mismatch stops the node while the WAL
still has the entries. A sync before each close was rejected: beyond 512 active partitions it would follow every write.

**Cost.** A node with more than 512 active partitions reads their bytes once more; not measured.

**Test.** `TestSyncDetectsAWritebackThatFailedWhileTheFileWasClosed` models the eviction by changing the file. Without the fix, the sync succeeds. The
tester's reproduction held in 3 of 3 runs. It shows only the order of the calls.
