# A refill on two cores misses 60 s per 10 GB

**Found by.** The project's benchmark; `docs/performance.md` had it.

**Symptom.** One of ten refills ran at 155 MB/s.

**Cause.** Not traced.

**Fix.** Open. Nothing was tried.

**Cost.** None.

**Test.** None yet. It is a speed, so it needs a benchmark with pinned nodes.
