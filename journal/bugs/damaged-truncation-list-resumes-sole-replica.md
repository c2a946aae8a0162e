# A damaged list of truncated logs let a sole replica reuse offsets

**Found by** an independent tester (a model) of the storage fixes.

**Symptom.** A sole replica waited for `recover apply` after WAL damage. After a bit flip in `wal.damaged/truncated` and a restart, it resumed
without 10 acknowledged records, assigned their offsets again, and deleted `wal.damaged`.

**Cause.** A start took a damaged or unreadable list for an empty one.

**Fix.** A damaged or unreadable list marks all logs as truncated. That needs no write, and the list of a later salvage inherits it.

**Cost.** The node's other sole replicas that are `recovering` then wait for `recover apply` too.

**Test.** `TestDamagedTruncationListMarksAllLogsAsTruncated`. Without the fix, the log is not marked.
