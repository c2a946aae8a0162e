# Three distant sites

## Problem

Every window and timeout was chosen at round trips of about 1 ms. By calculation, at 80 ms the proposal window allows 50 MB/s
per leader, and the 8 MiB window of a transfer allowed 100 MB/s.

Setup: six two-core machines with TLS, two in each of the sites A, B and C, and the client in A. The emulated round trips were 30 ms
(A-B), 60 ms (B-C) and 80 ms (A-C). Topics had 5 replicas. The machines use BBR and Linux's default send buffer limit of 4 MiB.
A figure without a count is from one run.

## An append costs one round trip to the nearest majority

| Leader in | Client's round trip + majority's, ms | p50, ms |
| --- | --- | --- |
| A | 2 + 30 | 34 |
| B | 30 + 30 | 62 |
| C | 80 + 60 | 145 |

The last row first gave 156 ms, with a p99 of 200. Its one producer sent 50 appends/s, which needs 7 requests in flight, and an
idempotent producer has 5. The table has that row at 10 appends/s. Placement knows nothing of the clients' site.

## Throughput

60 partitions sustained 60,000 appends/s of 1 KiB at a p50 of 126 ms and a p99 of 355 ms, and saturated at 93,000. One partition
led from C saturated at 47,000/s, which is 2.9 MB per round trip. I suspected the proposal window, and then TCP.

| Proposal window | Send buffer limit | One partition, appends/s | 60 partitions |
| --- | --- | --- | --- |
| **4 MiB** | **4 MiB** | 46,800 | 93,200 |
| 32 MiB | 4 MiB | 47,800 | 91,400 |
| 4 MiB | 32 MiB | 48,600 | |
| 32 MiB | 32 MiB | 51,300 | |

Neither is the first limit here. With four followers that leader moves 240 MB/s, about what plain TCP achieves on these machines.
Both windows stay. On a faster network they would limit a leader to about 4 MiB of large batches per round trip, and a link to 3 MB.

## Elections

With 20 ms of jitter and 1% loss in each direction, 68 groups ran for 190 s under 2,000 small appends/s with three readers, plus
14 MB/s to one partition. There was no election, no leader transfer and no lost link. The small appends had a p50 of 99 ms, a p99 of
327 ms and a maximum of 1.1 s, and the slowest record reached a reader after 3.3 s. No timeout was changed.

## Catch-up

This was the one that failed. One plain TCP stream carried 32 MB/s over 80 ms, four carried 122 and eight 242. So the first limit was not the
transfer's window but its single stream. Raising the send buffer limit gave one stream 139 MB/s over 60 ms, but only an administrator
can do that. [Catch-up](catch-up.md) describes the changes.

A wiped node in C copied one group of 10.1 GB in an otherwise idle cluster. Rates count from the process start, of which joining
takes about 2 s. Plain TCP with 12 streams achieved 272 MB/s.

| Version | Measured for | MB/s | With jitter and loss |
| --- | --- | --- | --- |
| One stream | 25 s | 36, 47 | 23 |
| Striped, one adaptive window | 65 s or more | 136, 127, 121 | 143, 130 |
| | 24 s | 134, 114 | |
| **Striped, separate bounds** | 24 s | 173, 168 | |
| | the whole copy | 182, 189 | 176 |
| The same with 2 MiB per stream | 24 s | 169, 163 | |
| The same with 4 MiB per stream and 48 MiB unanswered | 24 s | 168, 163 | |

The first two rows ran alternately, as did the rows of 24 s.
