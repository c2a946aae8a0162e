# Removing the damaged WAL let a sole replica reuse offsets

**Found by** code review (a model), during the fix of a [damaged list](damaged-truncation-list-resumes-sole-replica.md). It was reproduced on a simulated disk.

**Symptom.** A sole replica waited for `recover apply` after WAL damage. After an operator had removed `wal.damaged`, as to free space, the next start
no longer marked its log as truncated.

**Cause.** The list of truncated logs existed only in that directory.

**Fix.** The list is also the file `truncated` in the data directory. A start merges both, and creates that file if an earlier release wrote only the other.

**Cost.** One more file per salvage. An operator who removes both files still ends the wait.

**Test.** `TestLogStaysTruncatedAfterTheDamagedWALIsRemoved`. Without the fix, the log is not marked.
