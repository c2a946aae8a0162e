# Refills on receivers that lack CPU time

## Problem

On [120 two-core machines](main-job-beside-kafka.md), 4 of 18 refills of d56f358 ran at 139 to 155 MB/s, below the promised 167. 00061e2 missed none.
My guesses were that the receivers led partitions, or that they avoided loaded sources. The samples of that run refute both.

| Receiver | Leads | Steal, % of a core | Machine busy, ms per MB | Disk writes per MB | Mean WAL sync, ms |
| --- | --- | --- | --- | --- | --- |
| 00061e2, all 23 | Nothing | 19 to 47 | 4.8 to 7.9 | 2.5 to 3.7 | Not recorded |
| d56f358, the 14 that passed | Little | 9 to 71 | 5.2 to 7.8 | 4.6 to 5.9 | 0.6 to 2.6 on two of them |
| Three that missed | Nothing | 54 to 58 | 7.8 to 8.4 | 3.4 to 3.9 | 2 to 13 |
| The fourth | Nothing | 40 | 7.2 | 4.2 | 15 to 57 in its second half |

Three receivers were out of CPU time. The node had a third of their busy time, and the network tunnel and the kernel the rest. The fourth had a slow disk,
not slow sources: it ended at 48 to 65 MB/s with idle cores.

## Causes

| Cause | Change |
| --- | --- |
| After each direct write, the receiver also queued its range for writeback. That passed the [window](disk-scheduling.md) again, in four steps that wrote nothing. The window so measured twice the real rate, and under congestion stopped growing at 100 MB/s. | Direct writes get no writeback, and a sync only with the cursor, after 64 MiB instead of 8 |
| A file grew by one write of at most 1 MiB at a time, so the disk's latency bounded the rate of the last replica. | Up to four chunks that wait for the disk share a write. A source reads 8 instead of 4 at a time |
| A receiver that waits for cores leaves its window mostly empty, so that stayed at 256 KiB. | An overdue copy writes 1 MiB of any window |
| A wait for a core lengthens commits, and so counts as congestion. An overdue copy then stopped gaining at 200 MB/s, and made up only 10 MB of its lag a second. | It reserves its lag over 4 s more, up to 400 MB/s. In a model that alternates 5 s at 110 MB/s with 5 s of congestion, 10 GB took over 60 s and now take less |
| Each packet of a large frame woke the reader, the loop and the runtime's monitor thread. | `SO_RCVLOWAT` is the rest of the frame, up to 512 KiB. Bytes that the kernel holds meanwhile count as activity of the link |

## Measurements

One node copied 1 GB in 8 partitions to another, with TLS, two cores each and 100 appends/s. A relay on the receiver's cores forwarded pieces of 60 kB and
hashed them, in place of the tunnel. Other work kept the load average at 40 to 115 on 32 cores, so the rates are noisy. Each row adds to the last, and the variants alternated.

| Variant | MB/s | Receiver: CPU s per GB | Its voluntary context switches per MB |
| --- | --- | --- | --- |
| 00061e2 | 259, 258, 261, 269, 252 | 2.7, 2.0, 2.3, 2.5, 2.4 | 24, 23, 25, 27, 28 |
| abf7381 | 185, 193, 223, 237, 253 | 2.6, 2.7, 2.7, 2.6, 2.6 | 32, 34, 36, 41, 35 |
| The low watermark | 183, 196 | 2.6, 2.5 | 30, 30 |
| No writeback of direct writes | 194, 184 | 2.2, 2.4 | 26, 27 |
| Shared writes | 224, 176 | 2.3, 2.5 | 32, 23 |
| Larger steps and the recovery rate | 254, 234, 243 | 2.2, 2.6, 2.3 | 27, 33, 35 |

The last row ran beside the last three figures of the first two. So the receiver's CPU time is back at that of 00061e2. The sender still takes 3.1 to 3.5 s per GB
against 3.1 to 3.2, with half as many context switches again, because it reads in steps of 256 KiB.

## Thousands of small replicas

On twelve eight-core machines with 5,000 replicas each, two refills ran at 126 and 121 MB/s. The receivers' samples show two further causes.

| Refill | Cause | Change |
| --- | --- | --- |
| 4.1 GB | After 12 s its loop was 50% busy, which counted as headroom, so it received its whole share of leaders. The loop was then 98% busy, and the copies fell from 260 to about 50 MB/s | A node that copies gains leaders only if its loop and the median one are together at most 75% busy |
| 8.8 GB, with 50% steal | 256 open moves of 1.8 MB each took 3.7 s on average, and ran in waves. The rate alternated between 12 and 150 MB/s | From 10,000 groups, a node gets four times as many moves while they have less than 2 GiB to copy |

Three nodes on tmpfs held 10,000 partitions of two replicas at 4,000 appends/s, and a fourth joined and was stopped for half of the time. At a load average of 160 to 240, it had its 5,000 replicas after 19.5 and 28.1 s before both
changes, and after 17.4 and 14.2 s with them. Before, it ran out of copies over 20 times per refill, and afterwards at most once. Separate machines have not run this.

## A second processor on one core

With `GOMAXPROCS=1`, the runtime polls sockets only when no goroutine can run, or after 10 ms, so I expected a copy to delay the loop. The same copy ran on tmpfs with one core per node and 300 appends/s, at a load average of 65 to 130.

| `GOMAXPROCS` | Append p99.9, ms | CPU s per GB of both nodes |
| --- | --- | --- |
| 1 | 99, 52, 140 | 4.8, 4.9, 5.5 |
| 2 | 57, 82, 36 | 5.7, 5.4, 5.8 |
| 4 | 54, 83, 88 | 5.3, 5.7, 6.1 |

The cost is about a tenth, and the gain within the noise. The default stays until a quiet machine has repeated this.

## What stands in the way

A tenth less of the node's CPU time is 3 to 4% of such a machine, and the slowest receiver lacked 17%. A receiver whose host withholds a quarter of two cores can therefore still miss the promise.

The aim of 1.25 times the CPU time of plain TLS also stays missed, after [the frame checksum](copy-sources-and-cost.md#cpu-time) and these changes. The runtime's monitor thread has 17% of the receiver and 10%
of the sender. Only a privileged process can lengthen its sleeps. `crypto/tls` copies each byte twice. Batches of about 1 MB that span two chunks are read one and a half times.
