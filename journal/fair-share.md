# Quotas, and a fair share under overload

## Problem

Forty clients offered 400 MB/s to one topic on six nodes that shared three cores and a disk. The p50 of a quiet topic rose from 16 ms to 130-365 ms, mostly in `wal_sync`.
Admission already served partitions in turn, but the queue was behind it: in the WAL, the links and the disk, none of which has priorities.

## Fair share

The rejected options were judged by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| Weighted turns in the admission queue | They reorder only what waits there, and cover neither reads nor small requests that saturate the loops. |
| A window of bytes in flight | It cannot go below one request per node, which still saturates a shared disk. A slow client or a partition without a quorum holds it. |
| Limit whenever a quiet tenant is slower than usual | Any new load that the node can serve raises that latency, and would be cut. |
| **Limit the rate once megabytes queue and quiet tenants are slow** | Chosen. It costs the busy tenants throughput, so one user's own topics get a looser target. |

A client with a backlog looks the same whether its demand is above the capacity or just above the limit. A limit can therefore outlast its cause. Three rules prevent that:

| Rule | Without it |
| --- | --- |
| Busy tenants keep 1.25 times the usual rate | The usual load could stay limited after a burst. |
| A limit that does not lower the latency by a third ends, with a backoff | A slow disk would halve the throughput. |
| The usual latency follows what the minimum rate achieves | The backlog of one attempt looked like overload to the next: in the model, a p99 of 2.8 s at half of the capacity. |

In the queueing model of `scheduler_test.go`, with a usual p99 of 8.0 ms and four times the capacity offered:

| Target | Slow requests allowed | Quiet p99, ms | Utilization |
| --- | --- | --- | --- |
| Twice the usual, plus 5 ms | 5% | 27.5 | 0.89 |
| The same | 1% | 20.8 | 0.83 |
| **1.5 times, plus 3 ms** | 1% | 15.1 | 0.85 |

`bench/tenants.sh` had four nodes on three cores and tmpfs, on a machine with a load average of 60 to 80. The quiet user's p99 alone was 14 to 16 ms, of which 10 are linger. Three alternating runs of 8 s per phase:

| The other user | Quiet append p99 without, ms | With | The other's MB/s without | With |
| --- | --- | --- | --- | --- |
| Appends | 237, 258, 239 | 30, 29, 27 | 204, 122, 82 | 85, 72, 68 |
| Reads | 211, 203, 154 | 50, 44, 23 | 890, 991, 786 | 433, 208, 187 |

So the p99 is 1.8 to 1.9 times the usual beside appends, and 1.7 to 3.1 times beside reads, against an aim of 2. The readers kept less than half of their rate, probably because the capacity was measured
while they started. At a load average of 200, one run had 126 and 166 ms. For two topics of one user, one run had 83 and 51 ms, at 221 and 843 MB/s.

**On a shared disk, a user's own topics are still not protected well.** With the setup of the problem above, the quiet p50 rose 7, 7 and 1.8 times, the last with starved clients. In the traced run the limit held it at 24 to 56 ms
for some seconds. Then the disk slowed down, the review ended the limit, and the next took 3 s to start. Pausing the busy tenants whenever the queue returned cost 5 points of utilization in the model, and gave 4, 6 and 2 times on a busier machine, so it was not kept.

On 12 machines, overloaded nodes sent 500 to 650 MB/s of Fetch responses while they appended 39 MB/s, with 470 new connections a second. franz-go probably discarded responses at each
leader change. A new connection to an overloaded node now starts at 64 KiB and doubles. Its effect on those machines was not measured separately.

**Disks are not divided.** In `make test-volumes`, an unthrottled producer brought all disks to 93% or more. The slowest 1% of another topic's appends spent 49 ms in a node, but its p99 was 362 ms at the client,
and its worst delay 0.8, 1.2 and 6.4 s in three runs. The cause is probably the disk limit, which refuses every topic of a node, and the client's backoff.

## On a quiet machine

`bench/tenants.sh` ran six times on an otherwise idle 32-core machine, before the change of the next section. The quiet user's append p99 alone was 11.6 to 12.1 ms, and once 25.

| The other user | Quiet append p99, ms |
| --- | --- |
| Appends | 18.7, 21.1, 186.9, 21.8, 21.1, 25.2 |
| Reads | 20.6, 32.9, 19.9, 20.7, 23.4, 29.6 |

**5 of these 12 miss the aim of twice the p99 alone.** The 186.9 ms were not traced. [Many waiting requests](bugs/noisy-topic-delays-quiet-topic.md) also still pass the limit.

## A capacity that changes

The capacity was measured once, when a limit started. The model had a constant one, and so showed none of the failures above. With a varying one it showed two:

- A limit above the capacity drains no queue, so its review ended it. That follows a slower disk, and a first burst that has only filled buffers.
- The next limit then started from the capacity of the slowdown, and rose by 4% a second.

A limit now takes a new capacity once the latency has risen for three saturated intervals in which the node finished less than that limit. A longer delay per request raises the latency only once, so it is still left to the review.
Below the minimum for the first capacity, the limit rises by 5% per interval.

The table has a quiet user beside another's overload: the p90 and p99 in ms and the utilization, over 20 s, for the worst of three seeds.

| Capacity | Before | New capacities alone | And the faster rise |
| --- | --- | --- | --- |
| Constant | 10, 13; 0.76 | The same | The same |
| 2.5 times for the first 1.5 s | 431, 929; 0.75 | 10, 12; 0.74 | 17, 27; 0.89 |
| Falls to a quarter | 1,075, 2,481; 0.59 | 17, 512; 0.50 | 18, 512; 0.50 |
| 0.3 to 1, changing every 1 to 4 s | 1,026, 2,255; 0.51 | 13, 318; 0.51 | 15, 318; 0.77 |
| One slowdown, which queues 3 s of work | 1,164, 2,809; 0.11 | 1,007, 2,679; 0.07 | 1,007, 2,679; 0.47 |
| Stalls of 300 ms every 1 to 4 s | 254, 454; 0.51 | The same | The same |

For a user's own quiet topic, the p90 under the changing capacity fell from 953-1,547 ms to 81-229. A rise of 8% gave 0.54 after the slowdown, but doubled that topic's p50; 3% gave 0.38.

## Quotas

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Where a Produce request waits | Before it is read | Delaying the response: 40 connections with 1 MB each at 1 MB/s exceed every request timeout. |
| A new connection | Waits up to 5 s for the debt | A free first request lets short-lived producers exceed the quota. |
| A batch for another leader | Refunded | It would count on both nodes. |
| A throttled Fetch | Waits as a long poll, and responses have half a second of the quota | An immediate empty response makes a client spin that ignores the throttle time. |

Each client appended and read 10.4 MB on one partition, during which one node was rebuilt, without an error or a duplicate. The rates include the initial burst.

| Client | Appended, at a quota of 130 kB/s | Read, at 120 kB/s |
| --- | --- | --- |
| Java | 131 | 122 |
| franz-go | 139 | 128 |
| librdkafka, with and without idempotence | 137, 139 | 126, 128 |

Without a quota or an overload, the checks and the accounting took 0.8% of the samples in one CPU profile of a node at 20,000 appends/s of 100 bytes with three readers.
