# Resident memory grows under churn

**Found by.** The project's soak test; `bloat.md` had it.

**Symptom.** 12 to 15% over 10,000 events. In the run of [the heap](bug-soak-heap-exceeds-limit.md) it was 187 MB after 100 events, and 209,
208 and 208 MB after each further 1,000.

**Cause.** [Mostly heap fragmentation and the profiler](bloat.md).

**Fix.** Open. Nothing was tried.

**Cost.** None.

**Test.** `go run ./cmd/churnlog-soak bloat` prints it, without a limit. It has no expected-failure test yet.
