# The soak test exceeded its heap limit (open)

**Found by.** The project's soak test, run by an independent tester (a model).

**Symptom.** The heap grew by 17% over 6,040 events, against a limit of 10%. On 26 shared cores it grew by 19% in 3,000 events.

**Cause.** The Go runtime never frees the descriptors of ended goroutines. Their number follows the peak, plus up to 64 per processor.
The peak came from joins: for each, the controller leader opened one connection per node that had retired in the last 14 s, to learn
whether its broker ID was still served. In a cluster of 12, one node had 106 dialed connections, and another 533 goroutines instead of 64.
Smaller parts were the dashboard's history, the outboxes of links, and tables that CBOR, JSON and zstd build at their first use.

**Fix.** Retired nodes and concurrent joins share one probe per address. Unless `GOMAXPROCS` is set, a node uses at most 8 processors.
The history holds its older points as varints. A link with few messages has an outbox of 4 KiB instead of 32, and an idle one has none.

**Result.** The growth of the heap in one `bloat` run each, on 8 cores of an overloaded machine. The second had a finer heap profile and a goroutine sampler.

| Events | 1,090 | 2,080 | 3,070 | 4,060 | 5,050 | 6,040 | 7,030 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At 4333d95, without the shared probes and the small outboxes | 6.9% | 7.7% | 9.3% | 11.1% | 11.9% | 11.8% | 12.7% |
| With them | 3.4% | 4.1% | 4.5% | 5.0% | 4.9% | 5.1% |  |

The second run was stopped for lack of time. A full run at 2ecc6d4 passed, with 6.6% after 10,000 events.

With every feature in use, a run failed with 11.6%. After [two more fixes](../bloat.md#the-heap-with-every-feature-profiled), one on four cores passed with 6.2%.

**Still open.** At 00ab8ab1, with default settings on 32 cores, the heap grew by 14.1%. [Its cause](../bloat.md#on-32-cores) is not established. A `GOMAXPROCS` far above 8 exceeds the limit. After 3,200 admin connections, the heap of one node had grown by 18 to 20% with
64 processors, and by 4.5 to 4.8% with 8, in 3 runs each. `net/http` starts goroutines for every request, so a pool of the node's own would not
keep the runtime's caches empty. Filling them at the start would only raise the baseline.

**Cost.** By default, TLS handshakes, password checks and decompression share 8 cores. That was not measured on a larger machine.
A link with few messages allocates an outbox every 5 s.

**Tests.** Without the shared probes, `TestDialsOfAJoinDoNotGrowWithPastRebuilds` counts 23 dials after 20 rebuilds.
`TestArchivePacksItsPointsWithoutChangingTheHistory`, `TestLinkWithoutMessagesFreesItsOutbox`, `TestLinkWithFewMessagesShrinksItsOutbox` and
`TestProcessorsAreLimitedOnlyWithoutGOMAXPROCS` cover the other parts. `TestMemoryDoesNotGrowWithPastConnections` passes with the default,
and is an expected failure with 64 processors.
