# A short network partition let a removal skip its check

**Found by.** An independent tester (a model), in the area of open leads.

**Symptom.** `node remove` was accepted for a running node of three that had lost its links for 3 s.

**Cause.** Every node without a link counted as dead.

**Fix.** The check is skipped only for a node that has announced its exit, whose address refuses connections, or that has been unreachable
for 10 s. My first form returned a retryable error meanwhile. The reproduction still failed, because the command outwaited those 10 s.

**Cost.** In a cluster without a spare, the removal of a silent node is refused for 10 s. A longer network partition still looks like a
death: the node then stays `removing`, and keeps its replicas until another joins.

**Test.** `TestShortNetworkPartitionDoesNotSkipTheRemovalCheck` failed without the fix: the removal succeeded.
