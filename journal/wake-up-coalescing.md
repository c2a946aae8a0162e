# Coalescing the loop's wake-ups

[Admission](admission.md) has replaced this mechanism.

## Problem

Six nodes on 8 cores used five of them at any rate from 1,500 to 40,000 appends/s. Batches grow only when the loop is late,
so a node spends all the time it gets on small frames, and the machine is always saturated. Each of the dozen thread
hand-offs of an append then waits for a core.

## Options

The variants alternated every 15 s within the same six processes, three times each, with 16 producers and 3 readers. Each
cell is the range of p99 in ms. The two rates ran on different 8-core virtual machines.

| Variant | 5,000/s | 20,000/s | Frames/s per node at 5,000 |
| --- | --- | --- | --- |
| Unchanged | 19-38 | 38-80 | 7,900-8,900 |
| **At most one wake-up per ms** | 12-13 | 24-31 | 4,400-4,600 |
| One per 1.5 ms, and fewer read probes | 12-21 | 25-26 | 3,100-3,300 |
| Iterations wait for the running WAL sync | 14-34 | 24-74 | 4,300-5,200 |
| The same, and fewer read probes (A) | 15-34 | 38-86 | 4,300-5,100 |
| A, and `GOMAXPROCS=3` | 15-18 | 31-35 | 3,700-4,900 |
| A, and `GOGC=300` | 23-30 | 33-76 | 3,600-4,400 |
| A, and a commit index waits 250 ms instead of 20 | 17-20 | 28-33 | 3,200-4,300 |

Waiting for the sync was the favorite, because it needs no timer. It halves the frames as well and gains nothing reliable, so
the wake-ups matter more than the frames. The longer commit delay may help here, but did not in an earlier single run or on 12
machines, and it makes followers worse sources of copies. Transparent huge pages gave nothing in one run.

On 12 two-core machines at 60,000/s, p99 was 143-215 ms unchanged, 125-158 ms at 1 ms and 114-134 ms at 3 ms, in two runs
on each of two client machines.

## When to coalesce

A fixed pause is a loss wherever cores are free. One run each, p50 / p99 in ms:

| Load | Without | With | Mean wait for a core without; with, µs |
| --- | --- | --- | --- |
| 1 synchronous producer | 1.0 / 1.6 | 4.2 / 6.0 | 14; 9 |
| 32 synchronous producers | 2.3 / 6.0 | 4.8 / 7.1 | 163; 46 |
| 300/s | 1.8 / 4.0 | 4.8 / 7.1 | 24; 17 |
| 1,500/s | 2.2 / 7.5 | 4.5 / 8.0 | 126; 86 |
| 5,000/s | 5.7 / 17 | 5.3 / 12 | 324; 190 |

Neither the request rate nor the involuntary context switches separate the last row from the others. The kernel's run-queue
delay does, so coalescing starts at 200 µs and stops at 110 µs. Near the threshold it alternates and loses: with it, 32
synchronous producers got 8,300 appends/s against 12,600 in an earlier run. The machine was also slower by then: 4 producers
got 2,400 against 3,600.

## What remains

One synchronous append costs about 90 context switches and 3.3 ms of CPU time across six nodes. A single thread that polls
the sockets and submits the WAL's writes asynchronously would avoid most of them. It would replace Go's network poller and
need a non-blocking TLS layer, and was not built.

## An idle node of the fourth release

Five nodes with 62 partitions and `GOMAXPROCS=1` idled beside five of 00061e2 for 20 s. Each took 2.1 ms of CPU time and 28 context switches a second, against 1.7 and 18. Under `perf` it was 4.4 against 3.6 ms.
Heartbeats and their sockets are most of both. The profile has no large new part: `/proc/stat` for the steal time has 3%, and the tasks that leaders plan each second 3%. The difference is 0.04% of a core, and nothing was changed for it.

A later comparison had 100 partitions and TLS. In three pairs a node took 3.6, 3.6 and 3.3 ms a second, against 3.1, 3.1 and 2.8. Of a gap of 13% under `perf`, the maintenance pass had 3 points, `/proc/stat` of 32 cores 3,
and the runtime's monitor thread 2. The node now sends [10 bare TCP acknowledgements](packets.md) a second instead of 14, which loopback hardly charges for.

At 300 appends/s from default clients with three readers, five nodes take less than those of 00061e2 beside them, at a p50 within 0.3 ms:

| `GOMAXPROCS` | ms of CPU time per append: 00061e2 | Now | Context switches per append: 00061e2; now |
| --- | --- | --- | --- |
| 1 | 3.08, 2.71, 3.24 | 2.89, 2.51, 2.95 | 45; 35 |
| 2 | 3.31, 3.11, 3.24 | 3.00, 2.82, 3.03 | 45; 35 |
