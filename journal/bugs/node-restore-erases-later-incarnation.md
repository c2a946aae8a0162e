# The restore of one node erased a later member

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** A machine booted with a new disk, joined, and received partitions of one replica. The runbook's script then erased them, to restore the machine's earlier member.

**Cause.** Before it erased the directory, the script checked the archive's cluster ID, but not its node ID.

**Fix.** The archive must be that of the newest member with the host's name.

**Cost.** One more request and one more read of the archive.

**Failed attempts.** For sole replicas that wait for the earlier member, the runbook first said to remove the later one. Another tester (a model) showed that
this cannot finish without a spare node (`node-restore-remedy-cannot-finish`). It now starts the archive beside the later member. That returned all 160 records in
three runs on real nodes, and has no automatic test.

**Test.** `TestRunbookBacksUpAndRestores` rebuilds a node after the backup, and expects the refusal. Without the fix, the script erases that node and hangs in `node wait`.
