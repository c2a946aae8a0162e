# The dashboard shows 0 ms and "online" while appends are refused

**Found by.** An independent tester (a model) of the dashboard, without a script.

**Symptom.** While all appends were refused, Nodes showed a p99 of 0 ms and Topics said "online".

**Cause.** The quantile of an empty histogram is 0, and the Topics page did not consider disks.

**Fix.** A node without appends has no p99. A partition, and its topic, is `disk-full` if its leader is full or its quorum needs a full voter.

**Cost.** None.

**Test.** `TestNodeWithoutAppendsHasNoLatency` and `TestPartitionWithAFullLeaderOrMajorityIsNotOnline` fail without the fix.
`TestDashboardSaysThatWritesFailOnFullDisks` checks the Topics page of real nodes.
