# "Restore one node" erased a node for an archive of another cluster

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** After a restore of the whole cluster, the script erased a node, started it with the old cluster ID, and hung in `node wait`.

**Cause.** Archives keep the ID from before the fork. The script checked only that the archive was complete.

**Fix.** Before it stops the node, the script requires the ID of the running cluster in the archive's identity file. The runbook asks for a new backup
after a restore of the whole cluster.

**Cost.** The script needs one running node of the cluster.

**Test.** `TestRunbookBacksUpAndRestores`. Without the fix, the script goes on to stop the node.
