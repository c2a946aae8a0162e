# The soak test exceeds its heap limit (open)

**Found by.** The project's soak test, run by an independent tester (a model).

**Symptom.** The heap grew by 17% over 6,040 events, against a limit of 10%. On 26 shared cores it grew by 19% in 3,000 events.

**Cause.** With `GOMAXPROCS=8` on two shared cores, the heap of five nodes grew by 1,952 kB, or 9.1%, between 100 and 2,100 events. The largest
differences in its profiles are all bounded:

| Growth | Allocation | Bound |
| --- | --- | --- |
| 747 kB | The Go runtime's descriptors of ended goroutines, which it never frees | The peak, and 64 per processor |
| 213 kB | The dashboard's history | 30 minutes and 300 events |
| 197 kB | The outboxes of idle links | 32 KiB per link |
| 189 kB | Tables of CBOR, JSON and zstd | Built at their first use |

After 3,200 admin connections, the heap of one node grew by 16 to 21% with 64 processors, and by 1% with two.

**Partial fix.** A node uses at most 8 processors, so the runtime's caches do not grow with the machine. The history holds its older points as varints,
in under 32 bytes each instead of 72 and a string. A link frees its outbox after 5 s without a message. `net/http` starts goroutines for
every request, so a pool of the node's own would not keep the runtime's caches empty. Filling them at the start would only raise the baseline.

**Result.** `bloat --time-limit 24m` passed, in one run with `GOMAXPROCS=8` on two cores of an overloaded machine. The heap had grown by 6.3, 7.1
and 8.6% after 1,090, 2,080 and 3,070 events. **It was still rising, and the full 10,000 events were not run.** With only the outbox fix and
the same processors, it had grown by 6.1% after 1,100 events, so the smaller history was not visible at that point.

A second run, at 4333d95 on 8 shared cores, exceeded the limit: 6.9, 7.7, 9.3, 11.1, 11.9, 11.8 and 12.7% after 1,090 events and each further 990.
It ended after 7,030, when other programs filled the disk. In a profiled run, 1,102 kB of the 1,593 kB of growth up to 1,090 events were allocations
of the runtime itself. Reusing the goroutines of connections and calls is left to try. Only the soak test shows this failure.

**Cost.** TLS handshakes, password checks and decompression share 8 cores, unless `GOMAXPROCS` is set. That was not measured on a larger machine.
The first message of a link after a pause needs an allocation.

**Tests.** In `TestMemoryDoesNotGrowWithPastConnections`, which failed in 5 of 5 runs, the heap now grows by 3.1 to 4.3% in 12 runs.
`TestArchivePacksItsPointsWithoutChangingTheHistory` and `TestLinkWithoutMessagesFreesItsOutbox` cover the other parts.
