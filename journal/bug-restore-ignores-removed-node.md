# A restore ignores the archive of a node that was removed during the backup

**Found by** code review (a model) of [restore-deletes-only-log](bug-restore-deletes-only-log.md). **Open.**

**Symptom.** A sole replica's node and its successor are copied, the former is removed, and a third node is copied. After the restore, `recover plan` announces
the loss of all records and `recover apply` restarts the partition empty, although the removed node's archive has its log.

**Cause.** The newest view retires that node, so the fork does not survey it.

**Why it is open.** Keeping retired replicas does not help, because only surveyed ones can be kept. A fix must suspend the retirement of nodes until the fork
has a controller, and add the node to the view again, where another may have its name and broker ID. That has not been tried.

**Avoid it.** Remove no node during a backup. To get the records, restore only the archives from before the removal, and run `recover apply`.

**Test.** `TestForkKeepsTheOnlyLogOnANodeThatWasRemovedDuringTheBackup` is the expected failure. It also checks that the earlier archives yield the records.
