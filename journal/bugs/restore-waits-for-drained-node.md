# A restore waited for a removed node that held nothing

**Found by.** An independent tester (a model), of the fix of [restore-ignores-removed-node](restore-ignores-removed-node.md), which caused it.

**Symptom.** During a backup, a drained node was removed and a topic was created. The restored cluster waited for that node until `recover apply`.

**Cause.** The new partition had a log in only one of three copies, so the fork expected a better one on the removed node.

**Fix.** If the copy of any voter precedes a group, that group has no record from before the backup, and the fork waits for nobody because of it.

**Cost.** None.

**Failed attempts.** None.

**Test.** `TestForkNeedsNoRemovedNodeForAGroupThatWasCreatedDuringTheBackup` gets no controller without the fix.
