# After a restore of the whole cluster, later nodes acknowledged appends

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** Three nodes joined after a backup of three. The restore succeeded, but the later nodes kept the majority of some partitions of the old cluster.
They acknowledged appends that the restored cluster lacked.

**Cause.** The script acted only on the nodes with an archive.

**Fix.** The script first gets the members from the old cluster, live or not. It changes nothing until each one outside `HOSTS` has an empty data
directory, or is declared destroyed. A stop is not enough, because a reboot undoes it. If no node answers, the script requires an inventory of the machines.

**Rejected.** The script does not erase those members itself: a wrong `HOSTS` or `CHURNLOG_ADMIN` would destroy data. A node does not stop when a fork
answers at a member's address: a drill on a reused address would stop production.

**Limit.** The script cannot detect a wrong `INVENTORY` or `DESTROYED_HOSTS`, or a member that no node in `CHURNLOG_ADMIN` has heard of. As in the open part of
[lost-majority-still-acknowledges](lost-majority-still-acknowledges.md), such nodes keep serving.

**Cost.** Later members must be erased first. With no node running, the script waits for the timeout of `node list` and needs `INVENTORY`.

**Test.** `TestRunbookRestoreRefusesWhileALaterMemberHasData`. Without the fix, the script succeeds beside the running later node.
