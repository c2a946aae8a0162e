# A short network partition let a removal skip its check

**Found by.** An independent tester (a model), in the area of open leads.

**Symptom.** `node remove` was accepted for a running node of three that had lost its links for 3 s.

**Cause.** Every node without a link counted as dead.

**Fix.** If too few nodes would remain, the removal gets a retryable error until the node has announced its exit or has been unreachable for
10 s.

**Cost.** Removing a crashed node from a cluster without a spare takes up to 10 s longer. A longer network partition still looks like a
death: the node then stays `removing`, and keeps its replicas until another joins.

**Test.** `TestShortNetworkPartitionDoesNotSkipTheRemovalCheck` failed without the fix: the removal succeeded.
