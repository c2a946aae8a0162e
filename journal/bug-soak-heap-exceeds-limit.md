# The soak test exceeds its heap limit

**Found by.** The project's soak test, run by an independent tester (a model).

**Symptom.** The heap grew by 17% over 6,040 events, against a limit of 10%. In my run on 26 shared cores, with a heap profile every 10 s,
it was 23.8 MB after 100 events, and 27.4, 28.2 and 28.4 MB after each further 1,000.

**Cause.** Partly traced. On one node, profiles differed by 945 kB. Of that, 482 kB were allocations of the Go runtime itself, which
[earlier profiles](bloat.md) attributed to its caches per processor. No other site had over 70 kB. Goroutines stayed at 312 to 317.

A run of 1,100 events on one core with `GOMAXPROCS=8` grew by 6%, from 21.9 to 23.2 MB, which is too short to show the limit holds. One node's largest
increases were the dashboard's 30-minute history (47 kB), the runtime (37 kB), a peer's frame buffer (32 kB) and read buffers (31 kB).

**Fix.** Open. Nothing was tried.

**Cost.** None.

**Test.** `go run ./cmd/churnlog-soak bloat`. It has no expected-failure test yet, because the growth needs minutes.
