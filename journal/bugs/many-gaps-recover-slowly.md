# Many small gaps recovered slowly

**Found by.** A stress test with thin traffic on many partitions.

**Symptom.** Six nodes on five cores had 50,000 partitions of 3 replicas and 3,000 appends/s. One was killed, and started again after 15 s. The cluster was healthy
after 37 to 68 s in four runs on a shared machine, against an aim of 30 s. No record was lost.

**Cause.** The transfers were not gaps. After 10 s, repair by risk moved thousands of replicas off the node, and balancing moved each back.

**Fix.** A sole node that is down waits as long as its repair would take. [Entries also outlast the node's return](../small-gaps.md#after-the-return). On saturated cores recovery is still slow.

**Test.** `TestNodeWithManyGroupsReturnsFromAShortOutageWithoutTransfers`, and those of [repair by risk](../repair-by-risk.md).
