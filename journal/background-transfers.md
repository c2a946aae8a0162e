# One policy for background transfers

## Problem

A refill missed 167 MB/s in the cases that [catch-up](catch-up.md#unsolved) lists, and a drain stayed at about 280 MB/s while
its receivers had idle cores. Each receiver guessed from replica counts what its moves were for, and tracked a deficit from 1 s
before its process start.

Real runs used eight-core machines with TLS, whose network is a tunnel in user space. "The cluster" is 12 of them with 400 partitions
of 5 replicas, 60,000 appends/s, readers and cold page caches. Each figure is one run unless several are given, and the builds also differ
in other work of the same hours. Nothing here was measured on two-core machines.

## The policy

The controller stores the reason of a move and whether it is part of a refill. Priority and reserved rate are a function of that row.
The classifier, the deficit and the rule that gave the largest group half of the bytes are gone.

One constant rate of 250 MB/s replaces an average of 210 with recovery at up to 315. It leaves a third of the guaranteed time for the
join and for stalls. The price is that a long copy cannot yield below 250 MB/s, which is too much for several nodes on one slow disk.

## What limits a refill

I expected pacing to be the limit, and ran a campaign with fixed rates.

| Rate limit; window; request size | Refill, MB/s |
| --- | --- |
| None; 32 MiB; 1 MiB | 399, 349 |
| 550 MB/s; 32 MiB; 1 MiB | 413 |
| None; 8 MiB; 1 MiB | 317 |
| 550 MB/s; 32 MiB; 256 KiB | 348 |

Each refill was on another machine, so these differences mean little. In the next campaign the window was full most of the time, and
plain TCP from eight nodes to one loaded node carried 311 MB/s. That machine then refilled at 324. So the receiver's network is the
limit, and 500 MB/s into one node is out of its reach.

| CPU time of the process, ms per MB | |
| --- | --- |
| Receiver: socket, TLS and frame checksum | 1.0, of which the checksum is 0.2 |
| Receiver: direct write and syncs | 0.4 |
| Source: cold read, dropping its pages, verification | 2.2, of which verification is 0.4 |
| Source: all socket work off the loop | at most 1.4 |

Little of that is not TLS or I/O, so I changed none of it.

That campaign also showed that a receiver must not lead. Its own appends took 15 to 48 ms instead of 5.

## The signal

Unpaced, a total of about 1,000 MB/s raised the mean service time from 6.5 to about 10 ms, and the slowest append of a second from about
25 ms to 61-225. The signal is therefore needed. It had two faults.

**A stale baseline.** Only windows without any copy fed it, and a campaign has almost none. But a drain hands its leaderships to the
others, which alone raised the mean from 5.0 to 5.5-6.6 ms. My first repair adopted any slowdown that lasted half of the recent windows. In a model, the
baseline then followed the copy's own effect and the rate grew without bound. Now a request says whether the receiver is at its reserved
rate. What remains of a slowdown then is not the spare rate's doing, and becomes the baseline. In the model, that and a step of 25% raised the mean
rate from 306 to 620 MB/s.

**Noise.** Without any copy, 3 to 39% of a node's windows exceeded its mean by 15%. I replayed two recordings of those windows under a simulated drain of 5 s.

| Tolerance; factors up and down | Drain, MB/s | Mean slowdown |
| --- | --- | --- |
| 15%; 1.25, 0.6 | 374, 358 | 1.07 |
| 15% or two mean deviations; 1.25, 0.6 | 413, 456 | 1.10-1.12 |
| 25%; 1.25, 0.6 | 452, 432 | 1.10-1.11 |
| **33%; 1.4, 0.7** | 608, 583 | 1.20 |
| 50%; 1.25, 0.6 | 688, 644 | 1.24-1.26 |

Tracking the deviation was no better than a higher constant. On the cluster, the first row drained 2.4 GB at 319 MB/s, and the chosen one 1.8 GB at 471.
The six refills that followed had 315 to 485 MB/s. That campaign's p99.9 was 61 ms against 36 before it. Most seconds in the middle of a copy had 33 to 49 ms against
32, and most peaks were at the starts and ends of drains. By the model, a drain of 800 MB/s would add more than a quarter to the service time.

Not built: a rate per source, and avoiding sources that report a delay. The latter would concentrate the load on the others.

## The cases that missed the guarantee

Simulated rates count from the process start, with every node reporting delayed appends.

| Case | Cause | Change | Simulated without it, MB/s |
| --- | --- | --- | --- |
| Single connections stall | Chunks are written in order | Repeat their requests on another stream | 115 |
| Saturated receiver | The limiter saved up only 10 ms, which the deficit had hidden | 200 ms | 84 |
| The round trip grows during a copy | The window shrank for good | Measure it again at the smallest window | |
| Links time out | Heartbeats wait behind the copy | Bytes of streams count as activity | |
| Restart in the last fifth | The classifier | The move stores its purpose | |
| Three rebuilds among 120 nodes | A retired process kept its links, so nodes that used it as their metadata source reported late | It ends them | 116 |

All now exceed 167 MB/s. Copying the newest file first already wastes at most one file to retention when producers have a tenth of the copy rate,
so that needed no change.

On real machines, three sources refilled 1.2 GB at 271 MB/s. The first release was faster, at about 375. That run predates the next section. At 100 Mbit/s,
no link was lost in 19 s, against two with the first release.

## A round trip of 80 ms

The simulation passed, and the real refill was slower than the first release's: 152 against about 180 MB/s. I suspected the repeated requests. A log of every
response showed that a warm stream answers in 100 ms, and a new one in 0.6 to 1.2 s. Each group requested a whole window from its first source before the
other manifests had arrived, which opened up to eight streams at once. The active transfers now fetch those manifests ahead.

Five nodes with 2,000 appends/s refilled a sixth with 1.7 to 1.9 GB, on two sets of machines.

| Variant | MB/s from the process start |
| --- | --- |
| Before | 145, 127 |
| Without repeated requests | 150, 128 |
| New streams used only once connected, and fourfold growth of the window | 138, 133 |
| A window of 64 MiB | 172 |
| Manifests ahead | 176, 157, 182, 181 |
| That, and three streams per source from the start | 169, 170 |
| Manifests ahead, a window of 48 MiB, fourfold growth | 180, 185, 195, 185 |
| **The same, with at most 32 MiB beyond the round trip's bytes** | 185 to 214 in twelve runs |

The join, the handshakes and slow start still take about 3 s. By calculation, a refill of less than about 1.2 GB at that distance misses the guarantee.

## Details: Rates

The reason of a [move](../docs/control-plane.md#placement) determines the priority of its copy, and the rate that is reserved for the receiving node
whatever the load. At 250 MB/s, 10 GB take 40 of the guaranteed 60 s. The setting `transfer-rate` overrides the reservation.

| Priority | The node copies | Reserved rate | First |
| --- | --- | --- | --- |
| 1 | A group that cannot lose another voter | 250 MB/s | Smallest |
| 2 | A lagging replica | 250 MB/s | Smallest |
| 2 | The replicas of an unreachable node | 250 MB/s for all their receivers together | Smallest |
| 3 | The replicas of a draining node | The same, or [less if many drain](drain-pacing.md#changes) | Largest |
| 3 | For a refill, or a higher replica count | 250 MB/s | Largest |
| 3 | Either, with remote storage | [By their size](../docs/storage.md#segments) | Largest |
| 4 | Only for balance | 42 MB/s | Largest |

A node gets the highest rate among its copies, and the whole 250 MB/s throughout a refill. It is *overdue* while it has that rate reserved, has averaged under
190 MB/s and receives under 200 MB/s. Only then do its copies [take disk time from commits](../docs/storage.md#bulk-work).

Copies, [repairs](../docs/troubleshooting.md#disks) and [backlog reads](../docs/kafka.md) exceed their reserved rates while that does not delay appends. Each
node measures the service time of its appends in windows of 100 ms. Appends count as delayed if they take a third longer than when no transfer
exceeded its reservation. For copies, they also do if commits take half as long again as usual. Every 200 ms a transfer's rate rises by 40%, or falls by 30% if most of its bytes met delayed appends
on the receiver or their source. The scrub halves its rate then.
