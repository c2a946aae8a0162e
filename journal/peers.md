# Comparing with Dragonboat and NATS JetStream

The throughput and CPU targets are relative to the best other system in the same run, since these machines vary by a factor of
two. `bench/peers` runs them through `bench.RunAppends`, which shares the schedule, generator, sender and histogram of `bench`.

The drivers of both systems were deleted later, because their figures described only the first release. Commit 00061e2 has them.

## Choices

- **Dragonboat behind a socket.** Proposing in-process needs no protocol, but the load would die with a crashed node, and client
  and server CPU time could not be told apart. In a profile at 30,000/s, no function of the protocol was among the 50 most
  expensive (each over 9%); system calls took 32% and `memmove` 24%.
- **A new cluster per measurement** keeps the steps independent and the disk usage bounded. It spares Dragonboat most compactions,
  and every system starts cold.
- **Versions.** The module proxy's latest Dragonboat v4 was that of 2022-12-29; it refused `master`. NATS 2.15.4 needs Go 1.27, so
  this is 2.15.3.

## Tuning Dragonboat

Its default of 16 logs with 128 MiB write buffers lost nodes on a disk with 24 GB free, as did 4 such logs and the Tan engine.
The disk was full when inspected during a run with 4. The buffer is now divided among the logs. Tan was not measured.

| Logs | 8 cores, one run: p99 at 5,000/s | at 60,000/s | 32 cores, three runs: p99 at 20,000/s | achieved of 135,000/s, thousands |
| --- | --- | --- | --- | --- |
| 1 | 27 ms | 226 | 108, 49, 34 | 56, 136, 135 |
| 1, `GOGC=400` | 21 | 1,351 | | |
| 4 | 46 | 446 | 39, 34, 24 | 136, 133, 133 |
| 16 | 87 | 782 | 129, 54, 33 | 127, 123, 122 |

So the default is one log per 8 cores.

Node replacement at 2,000/s on 8 cores, one run each except the last:

| Driver | p99, ms | Worst delay, ms | Time, s |
| --- | --- | --- | --- |
| 32 moves at a time, 2 s election timeout, 2 logs, TLS | 304 | 3,751 | 19 |
| 1 s election timeout as in its multigroup example, 1 log, no TLS, warnings logged | 1,242 | 3,759 | 17 |
| Followers refuse proposals and do not forward them | 753 | 2,714 | 13 |
| 4 moves at a time (chosen) | 137, 23, 34 | 3,088, 2,549, 2,636 | 60, 50, 52 |

The first guess was leader transfers whose target skips its campaign, but the log of the second run had only one of those under
load. It had hundreds of elections during the refill. The remaining worst delay was not traced, and may be partly the driver's.

## Faults of the harness

- JetStream did not answer `$JS.API.SERVER.REMOVE` in two of the six runs below, and the driver did not retry. Now it does.
- Durable JetStream often achieves more than is offered, because it has a backlog at the end of the warm-up. The guess was a cold
  start, so the default warm-up became 5 s. That did not help: two runs at 5,000/s on 8 cores had a p99 of 1,491 and 1,333 ms. The
  cause is unknown. Its highest achieved rate comes with latencies of seconds, and may not be sustainable.

## 32 cores, with TLS

AMD EPYC VM, commit `7d1b100`, three rounds. The host was busy in the first and third. Dragonboat still had one log, so its
latencies could be about 30% lower. Roofline, with `-duration 500ms`: fsync 108-148 us, round trip 16 us, 1.8-2.0 GB/s, so
177,000-192,000 appends/s with two writes.

```sh
bench/peers/run.sh --tls --workloads ladder --systems churnlog,dragonboat,jetstream --dragonboat-shards 1 \
    --warm-up 1s --duration 4s --rates 5000,20000,60000,135000,200000
```

| Offered | System | Achieved, thousands | p50, ms | p99 | p99.9 | Server CPU, us per append | Client |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | churnlog | 5.0, 5.0, 5.0 | 2.1, 1.6, 1.8 | 4.8, 3.1, 3.7 | 6.9, 4.9, 13 | 1599, 1496, 1567 | 272, 234, 252 |
| | dragonboat | 5.0, 5.0, 5.0 | 5.8, 4.4, 6.4 | 18, 12, 48 | 27, 23, 90 | 2202, 2085, 2127 | 126, 118, 125 |
| | jetstream | 5.2, 5.2, 5.2 | 829, 583, 1005 | 2619, 2427, 2664 | 2810, 2540, 2855 | 4001, 4084, 3865 | 210, 175, 212 |
| 20,000 | churnlog | 20, 20, 20 | 5.3, 2.6, 4.3 | 15, 11, 38 | 21, 18, 89 | 632, 637, 577 | 209, 190, 196 |
| | dragonboat | 20, 20, 20 | 19, 9.0, 19 | 62, 34, 123 | 81, 45, 195 | 762, 759, 698 | 48, 48, 47 |
| | jetstream | 13, 16, 15 | 3269, 1998, 2480 | 7225, 5612, 6222 | 7508, 5898, 6504 | 1608, 1515, 1521 | 127, 109, 115 |
| 60,000 | churnlog | 60, 60, 60 | 20, 7.4, 10 | 50, 28, 78 | 66, 38, 102 | 213, 265, 246 | 78, 100, 93 |
| | dragonboat | 60, 60, 60 | 47, 28, 29 | 136, 72, 80 | 172, 91, 118 | 282, 293, 286 | 22, 22, 21 |
| 135,000 | churnlog | 135, 132, 128 | 145, 149, 112 | 268, 350, 417 | 297, 388, 503 | 64, 56, 59 | 19, 17, 18 |
| | dragonboat | 138, 135, 135 | 152, 93, 117 | 349, 194, 291 | 440, 229, 394 | 122, 122, 119 | 14, 15, 16 |
| 200,000 | churnlog | 124, 134, 89 | 1649, 1226, 1913 | 3164, 2357, 5751 | 3195, 2458, 5849 | 64, 53, 57 | 18, 14, 15 |
| | dragonboat | 107, 155, 99 | 1030, 508, 1736 | 4211, 1592, 5378 | 4325, 1655, 5407 | 112, 99, 113 | 16, 21, 14 |

Both saturate near 135,000/s, about 73% of the limit for two writes. CPU time per append says little below saturation: every
system uses more of the idle cores for smaller batches.

## 8 cores, without TLS

AMD EPYC VM with up to 21% steal time, server at `e1c7687`. A round took 12 minutes. The second and third were noisier. Roofline, three
runs with `-duration 1s`: fsync 110-170 us, round trip 16 us, 158,000-184,000 appends/s with two writes. One earlier run of 2 s gave
350,000, probably because it spent more time overwriting than extending its files. So the limits here and above may be half of
what preallocated files allow.

```sh
bench/peers/run.sh --rounds 3 --warm-up 2s --duration 5s --rates 2000,5000,10000,20000,40000,80000,160000
```

| Offered | System | Achieved | p50, ms | p99 | p99.9 | Server CPU, us per append | Client |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2000 | dragonboat | 1999, 2000, 2001 | 2.8, 3.4, 5.7 | 12.5, 14.4, 24.0 | 18.5, 19.8, 33.3 | 2572, 2642, 2786 | 101, 111, 118 |
| 2000 | churnlog | 2000, 2000, 2000 | 1.2, 1.1, 1.6 | 2.4, 2.4, 4.0 | 4.6, 4.5, 5.9 | 2084, 2027, 2250 | 265, 264, 334 |
| 2000 | churnlog-3-readers | 2000, 2000, 2001 | 2.4, 1.4, 3.0 | 7.3, 4.8, 9.7 | 10.8, 9.3, 17.6 | 2435, 2339, 2311 | 650, 573, 665 |
| 2000 | jetstream | 1981, 2000, 1983 | 2.4, 2.5, 3.8 | 115.0, 5.6, 17.7 | 214.9, 10.3, 50.0 | 2444, 2428, 2734 | 160, 166, 189 |
| 2000 | jetstream-not-durable | 2000, 2000, 2000 | 1.3, 1.2, 1.4 | 2.9, 2.9, 4.7 | 4.9, 9.0, 12.4 | 2647, 2586, 2737 | 188, 180, 196 |
| 5000 | dragonboat | 5005, 4999, 5001 | 6.3, 12.5, 13.8 | 22.0, 41.3, 42.2 | 30.6, 69.1, 54.0 | 1199, 1246, 1242 | 55, 59, 58 |
| 5000 | churnlog | 5000, 5001, 5003 | 1.6, 1.9, 3.5 | 4.8, 5.9, 10.4 | 9.8, 9.0, 17.2 | 963, 978, 934 | 173, 184, 210 |
| 5000 | churnlog-3-readers | 5000, 4999, 5001 | 4.9, 5.7, 6.4 | 9.8, 17.2, 14.2 | 13.5, 23.5, 19.3 | 865, 864, 894 | 335, 303, 332 |
| 5000 | jetstream | 5006, 5418, 5038 | 25.6, 933.4, 59.0 | 159.2, 2594.8, 351.7 | 243.8, 2744.3, 458.2 | 1205, 1144, 1215 | 66, 77, 66 |
| 5000 | jetstream-not-durable | 5000, 4996, 4999 | 1.6, 5.6, 2.5 | 9.2, 47.3, 16.9 | 21.5, 97.1, 38.6 | 1272, 1281, 1312 | 104, 113, 109 |
| 10000 | dragonboat | 10020, 9993, 9986 | 15.8, 41.9, 35.7 | 55.3, 102.2, 100.1 | 72.7, 127.6, 133.6 | 643, 598, 660 | 30, 31, 32 |
| 10000 | churnlog | 10006, 10013, 10002 | 2.8, 11.2, 9.7 | 8.3, 34.2, 24.6 | 15.1, 49.1, 31.2 | 485, 411, 436 | 113, 127, 136 |
| 10000 | churnlog-3-readers | 10005, 10005, 10009 | 4.9, 12.2, 10.4 | 12.1, 41.6, 29.2 | 21.0, 56.1, 43.5 | 447, 424, 449 | 170, 159, 175 |
| 10000 | jetstream | 10232, 11052, 10741 | 788.5, 1668.1, 1125.4 | 3035.1, 5431.3, 5394.4 | 3174.4, 5763.1, 5750.8 | 651, 652, 662 | 46, 60, 52 |
| 10000 | jetstream-not-durable | 9972, 9994, 10022 | 2.2, 13.2, 15.5 | 19.5, 113.3, 126.7 | 40.7, 206.6, 217.6 | 675, 680, 688 | 52, 59, 59 |
| 20000 | dragonboat | 19129, 19899, 19681 | 30.2, 69.1, 49.5 | 106.2, 166.5, 123.3 | 530.4, 202.0, 152.2 | 342, 317, 343 | 16, 18, 17 |
| 20000 | churnlog | 19986, 20066, 20039 | 5.9, 11.9, 6.5 | 15.4, 34.7, 21.8 | 23.2, 51.0, 31.6 | 228, 230, 224 | 79, 78, 78 |
| 20000 | churnlog-3-readers | 20008, 20029, 20047 | 7.5, 22.0, 10.3 | 18.9, 63.3, 28.7 | 29.8, 81.3, 39.3 | 222, 226, 226 | 93, 87, 93 |
| 20000 | jetstream | 17846, 13494, 16726 | 1633.3, 3661.8, 2154.5 | 6414.3, 9388.0, 7041.0 | 6778.9, 9740.3, 7401.5 | 387, 462, 419 | 36, 40, 38 |
| 20000 | jetstream-not-durable | 19980, 19781, 19890 | 27.3, 46.6, 38.7 | 191.4, 193.4, 215.9 | 258.6, 247.0, 325.6 | 366, 356, 361 | 28, 31, 31 |
| 40000 | dragonboat | 35360, 35409, 35703 | 82.1, 122.1, 70.1 | 1206.3, 900.1, 483.1 | 1424.4, 1101.8, 785.4 | 211, 183, 187 | 12, 12, 11 |
| 40000 | churnlog | 39992, 40097, 40082 | 9.8, 27.6, 20.0 | 26.1, 81.2, 48.4 | 36.4, 105.0, 61.5 | 122, 117, 128 | 47, 40, 47 |
| 40000 | churnlog-3-readers | 39951, 40084, 40025 | 12.4, 34.2, 29.6 | 37.3, 98.0, 72.2 | 52.1, 147.8, 94.7 | 120, 119, 126 | 53, 46, 53 |
| 40000 | jetstream-not-durable | 35657, 29601, 34573 | 219.0, 1048.1, 706.0 | 1279.0, 3145.7, 1936.4 | 1456.1, 3473.4, 2175.0 | 206, 229, 197 | 21, 27, 23 |
| 80000 | churnlog | 79709, 80106, 79447 | 37.8, 138.9, 70.0 | 85.2, 301.6, 148.0 | 106.2, 367.4, 171.0 | 66, 65, 66 | 21, 18, 19 |
| 80000 | churnlog-3-readers | 80344, 78601, 80135 | 68.5, 190.2, 145.8 | 154.5, 407.8, 287.5 | 194.0, 489.2, 371.5 | 65, 65, 63 | 24, 22, 22 |
| 160000 | churnlog | 138500, 116927, 125421 | 1093.6, 1837.1, 1826.8 | 1397.8, 2963.5, 2461.7 | 1440.8, 3020.8, 2500.6 | 37, 43, 40 | 10, 11, 10 |
| 160000 | churnlog-3-readers | 133716, 99300, 101369 | 1509.4, 3113.0, 2861.1 | 2055.2, 4759.6, 4403.2 | 2111.5, 4825.1, 4456.4 | 38, 52, 50 | 14, 18, 18 |

| System | Idle, of a core | MiB | Crash: worst delay, ms | Replace: worst delay | p99.9 | Time, s |
| --- | --- | --- | --- | --- | --- | --- |
| dragonboat | 8.1%, 8.9%, 9.4% | 142, 142, 140 | 2308.2, 2921.2, 2834.2 | 3087.6, 2548.9, 2635.9 | 915.5, 965.6, 598.5 | 59.9, 49.8, 51.5 |
| churnlog | 1.5%, 1.7%, 2.2% | 29, 30, 29 | 20.3, 23.9, 15.3 | 80.7, 105.5, 96.7 | 56.0, 42.0, 37.3 | 8.7, 8.2, 8.2 |
| churnlog-3-readers | 1.6%, 1.7%, 1.5% | 29, 29, 30 | 51.3, 35.9, 40.3 | 113.1, 95.5, 116.5 | 81.3, 64.3, 68.3 | 9.6, 8.3, 8.4 |
| jetstream | 15.2%, 18.0%, 19.2% | 103, 96, 112 | 6658.5, 6810.5, 7514.6 | 1112.8, driver failed, 281.9 | 574.0, driver failed, 180.2 | 31.7, driver failed, 29.1 |
| jetstream-not-durable | 13.7%, 17.7%, 21.9% | 106, 116, 106 | 7243.5, 6734.9, 6357.5 | 1020.2, 153.3, driver failed | 103.9, 106.6, driver failed | 9.1, 6.8, driver failed |

No send failed. JetStream's worst delays near 1 s match the client's resend timeout. One more `jetstream` replacement with the
corrected driver took 30 s, with a worst delay of 1,078 ms.

The limit of 32 MiB unacknowledged does not visibly cap churnlog: of 160,000/s it achieved 119,000, 117,000 and 141,000, and with
256 MiB in alternate runs 122,000, 143,000 and 122,000.

A first trial with TLS, in the order churnlog, Dragonboat (2 logs, 2 s election timeout) and JetStream, gave a p99 at 5,000/s of
4.6, 110 and 183 ms, worst delays of 21, 4,259 and 7,325 ms after a crash, and of 105, 3,751 and 1,043 ms in a replacement.

## 32 cores, with TLS, after batching

Commit 2bf18ee, three rounds with `--warm-up 3s --duration 4s`, and four logs for Dragonboat. The roofline beside each round, with
`-duration 1s`, was 196,000-199,000 appends/s with two writes, and a p50 of 140-163 us.

| Offered | System | Achieved, thousands | p50, ms | p99 | Server CPU, us per append |
| --- | --- | --- | --- | --- | --- |
| 200 | churnlog | 0.2 | 1.8, 1.8, 1.6 | 2.4, 2.7, 2.5 | 5890, 6859, 5707 |
| 5,000 | dragonboat | 5 | 5.1, 5.9, 5.4 | 10, 15, 11 | 2566, 2571, 2627 |
| 10,000 | churnlog | 10 | 2.0, 1.9, 2.2 | 4.5, 4.3, 5.6 | 923, 895, 940 |
| | dragonboat | 10 | 8.9, 5.8, 7.7 | 25, 12, 18 | 1674, 1567, 1500 |
| | jetstream | 12 | 1286, 1021, 1138 | 3797, 4082, 4135 | 1941, 2115, 1973 |
| 20,000 | churnlog | 20 | 3.4, 3.3, 3.8 | 8.1, 9.4, 8.5 | 497, 495, 483 |
| 40,000 | churnlog | 40 | 6.7, 6.5, 6.5 | 13, 15, 12 | 255, 250, 248 |
| 60,000 | churnlog | 60 | 9.5, 8.4, 11 | 20, 17, 27 | 178, 175, 175 |
| | dragonboat | 60 | 31, 16, 16 | 92, 46, 49 | 372, 346, 345 |
| 80,000 | churnlog | 80 | 12, 11, 14 | 24.6, 22, 30 | 139, 135, 136 |
| 135,000 | churnlog | 135, 144, 138 | 22, 74, 444 | 53, 339, 810 | 86, 61, 46 |
| | dragonboat | 94, 132, 132 | 564, 93, 95 | 1795, 193, 187 | 205, 119, 116 |
| 200,000 | churnlog | 164, 166, 153 | 1738, 1458, 1647 | 2039, 1785, 2232 | 47, 42, 43 |
| | dragonboat | not run, 77, 83 | 2072, 2642 | 5546, 4649 | 143, 120 |

Three goals are missed:

- **p99 within 25 ms at twice Dragonboat's saturation** means 264,000/s, which is above the disk's limit for two writes. The other
  goal, 70% of that limit, is 138,000/s. We reach 80,000/s in two rounds and 40,000/s in the third. A prototype that
  [writes once](storage-layout.md#the-whole-system) saturates at 262,000/s with a p99 of a second, and is no faster at 60,000/s.
  [Several syncs in flight](wal-format.md) and [direct segment writes](page-cache.md) gain nothing.
- **Half of Dragonboat's CPU time per append.** The ratio is 0.59 at 10,000/s and 0.51 at 60,000/s. Storage was
  [under a third](segment-writes.md) of the servers' time before batching, and omitting segment writes did not lower this figure: a node with free cores
  spends what it saves on smaller batches.
- **p50 within 1.5 times two round trips and one fsync.** The roofline's loops keep cores and disk awake, which 200 appends/s do not.
  On an 8-core machine, a Python loop with pauses of 5 ms measured a round trip of 317, 283 and 312 us, and 0.76-0.81 ms for five
  simultaneous syncs on the shared disk. That makes a limit of 1.3-1.4 ms. Runs of churnlog in between had a p50 of 2.1, 2.3 and 2.0 ms, or 1.4 to
  1.7 times as much, of which 0.19 ms is the generator's lag.
