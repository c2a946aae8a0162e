# Resident memory grows under churn

**Found by.** The project's soak test; `bloat.md` had it.

**Symptom.** 12 to 15% over 10,000 events. In a run before the fixes of [the heap](soak-heap-exceeds-limit.md) it was 187 MB after 100 events, and 209,
208 and 208 MB after each further 1,000.

**Cause.** [Mostly heap fragmentation and the profiler](../bloat.md).

**Fix.** Open. With the fixes of the heap, the soak test still went from 179 MB after 100 events to 191, 198 and 199 MB, or 11%, after 3,070.
Turning off the profiler saved one node about 3 MB, but would remove the heap profiles of the admin API. The soak test was not run that way.

**Cost.** None.

**Test.** `go run ./cmd/churnlog-soak bloat` prints it, without a limit. `TestMemoryDoesNotGrowWithPastConnections` is an
intermittent expected failure, which occurred in 12 of 12 runs. It measures right after a burst, and so shows memory that the node has yet
to release. With 15 s of rest before each sample, it showed no growth in 3 runs. Only the soak test shows the lasting growth.
