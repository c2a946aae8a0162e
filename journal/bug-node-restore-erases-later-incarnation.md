# The restore of one node erased a later member

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** A machine booted with a new disk, joined, and received partitions of one replica. The runbook's script then erased them, to restore the machine's earlier member.

**Cause.** Before it erased the directory, the script checked the archive's cluster ID, but not its node ID.

**Fix.** The archive must be that of the newest member with the host's name.

**Cost.** One more request and one more read of the archive.

**Failed attempts.** None.

**Test.** `TestRunbookBacksUpAndRestores` rebuilds a node after the backup, and expects the refusal. It fails without the fix, because the script erases that node.
