# Resident memory grows under churn

**Found by.** The project's soak test; `bloat.md` had it.

**Symptom.** 12 to 15% over 10,000 events. In the run of [the heap](bug-soak-heap-exceeds-limit.md) it was 187 MB after 100 events, and 209,
208 and 208 MB after each further 1,000.

**Cause.** [Mostly heap fragmentation and the profiler](bloat.md).

**Fix.** Open. With `GOMAXPROCS=2`, one node still grew by 12 to 14% over 3,200 admin connections while its heap grew by 1%, so a smaller
heap does not suffice. Turning off the profiler would remove the heap profiles of the admin API.

**Cost.** None.

**Test.** `go run ./cmd/churnlog-soak bloat` prints it, without a limit. `TestMemoryDoesNotGrowWithPastConnections` is an
intermittent expected failure, which occurred in 5 of 5 runs.
