# Review of the source tree, striped catch-up, batches and disaster recovery

A model that wrote none of these changes reviewed them. The range begins after 410441f and ends at a3616a2.

## Fixed faults

Each test failed before its fix.

| Fault | Found by | Fix | Test |
| --- | --- | --- | --- |
| A founder that had lost its log received a stale view, from before the controller group's first report. It installed that view, version 6, as the state at index 1. This broke guarantee 2, and the rule predates the range. | Seed 7106982 at 2bf18ee | Only the first view of a history starts a controller replica. | `TestControllerReplicaStartsOnlyFromTheFirstViewOfItsHistory` |
| A node remembered one poll ID. Watchers can form a cycle for seconds after a change of the controller leader, and two overlapping status polls then circled in it. One seed had over 500,000 events within 250 ms. | Reading, then seed 7001609 at 4749f69 | A node answers only a later poll. | `TestOverlappingPollsEndInACycleOfWatchers` |
| A refill was recognized only if its open moves doubled the node's replicas. After a restart or a pause of 5 s, its minimum rate could fall to 33 MiB/s. | Reading | A node refills if it holds less than 80% of its zone's mean. | `TestRefillKeepsTheWholeMinimumRateAfterAPauseAndARestart` |
| One silent source filled the receiver's whole window. That stopped small gaps, the controller and groups without a quorum until its timeout. | Reading | Four chunks are reserved for them. | `TestSilentSourceOfLargeGapsDoesNotDelayASmallGap` |
| Gradual freeing also applied to the disk reserve, so its space arrived after the retry that needed it. | Reading | The reserve is truncated first. | `TestReleasedReserveIsFreeAtOnceAlsoIfRemovalIsGradual` |

The first form of the refill rule counted a moving replica on both of its nodes. By calculation, a repair in a zone of three would
then have passed for a refill, so the mean now counts it once.

## Suspicions that were wrong

These rest on reading, and on the runs below.

| Suspicion | Why it does not hold |
| --- | --- |
| A crash pairs `view` with the changes of an earlier one. | Their versions do not follow it, so they are ignored. A view without an intact `view.changes` is not loaded. |
| Recovery's fencing retires or splits a cluster that was never recovered. | Every node then has the zero history, no lost node and generation 0, for which each new check equals the old one. |
| A reader of a gradually truncated segment reports damage. | The error is classified as closed or deleted before it is classified as short. |
| A deferred probe response makes a read stale. | Its digest is taken when the probe arrives, which is after the read began. |
| `status` counts a node as healthy by its lease. | Health also needs that node's answer to the same poll. |
| A node without a view skips the survey of a small controller, because its version equals the unset `foundedVersion`. | The preceding check already needs a view. |

## Changed tests

| Change | Verdict |
| --- | --- |
| `TestConcentratedLeaderLoadIsSpreadOnceAllLoadsAreKnown` allowed leader counts to differ by 2 instead of 0. | Weaker. Its partitions now count as hot. A second case without hot partitions requires 0 again. |
| `TestSkewedNoisyLoad...` allows leader changes. | Accepted. Hot-leader relief causes them on purpose. It still forbids every move, and any return of a leader. |
| `TestTailingReaderIsServedFromMemory` reads before its 5 ms pause. | Weaker, by design: a flush now frees its pages, so a reader that is 5 ms behind can read the file. |
| Catch-up may have 128 chunks in flight instead of 32, and a source 32 unsent instead of 4. | Weaker, by design. Both are documented limits, and each stream still has the old bound. |
| The delta history has no limit of 2,048 rows. | Accepted. It is still proportional to the view. |
| Two segment tests wait for two flush intervals instead of 1 s. | Accepted. The interval grew to 1 s. |
| The simulator damages `view` or `view.changes`, and has more operations. | Accepted. No check was removed. |
| `TestStallIsDetectedBehindACommitThatSucceeded` settles first. | Accepted. It now also asserts its precondition. |
| Merged bench reports are compared through an interval. | Stricter. |
| A TLS test accepts a connection that is closed before its deadline is set. | Accepted. Only its set-up changed. |

This review changed three checks itself:

- The soak's `peer_count` was limited to 110% of the baseline. It now depends on a random tree and varies from 6 to 10, which
  failed one run. The limit is now the 11 other members, and every peer must have a link.
- `TestOnlyARefillGetsTheWholeMinimumRateForRebalancing` required the low rate after a pause. Two tests replace it.
- `TestStalledDiskBoundsTheChunksInFlight` expects 124 chunks instead of 128.

## Runs

They ran on three 8-core virtual machines, with six successive builds up to ec9030b.

| Run | Result |
| --- | --- |
| Simulator, 40,007 seeds | The two failures above. The 15,865 seeds that ran with both fixes passed. |
| Fault harness, 12 runs of 5 minutes, and 3 minutes with the race detector | Passed, with no race |
| Stale acknowledgements, 281 and 245 rejoins | Passed |
| `TestRandomDisaster`, 1,500 seeds, before the fix of the controller's start | Passed |
| Restart storm, after 1,000 and after 200 events | Passed. Every partition was writable after 1.3 to 2.4 s. |
| Bloat, 10,000 node events, twice | Passed. The heap grew by 7.1% and 6.9%, metadata by 0.3%, and the restart time fell. |
| Bloat, 10,000 group changes, twice | The first failed only the old `peer_count` check. The heap grew by 6.3% and 5.4%. |

## Open

- The heap grew by 5% and 4% before this range, so the margin to 10% is smaller. Profiles of one node after 2,100 and 4,100 group
  changes show no site that grows with them.
- One early heap sample was 5 MB higher than its neighbors. The scrub's buffer, which a slower pass holds longer, would explain it. That is not confirmed.
- A refill that pauses or restarts in its last 20% continues with a minimum of 33 MiB/s.
- By reading: a node that reaches only its source keeps reporting and refutes every suspicion, so its replicas may never be repaired.
- A node that shares no group and fails together with its source counts as live for up to 15 s, which delays its replacement.
- A retirement is now stored. A wrong one, from an isolated image of the whole controller group, no longer ends with a restart.
