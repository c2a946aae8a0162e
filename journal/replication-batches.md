# Replication batches

[Admission](admission.md) has replaced the pause that this entry chose.

## Problem

Twelve 2-core servers were saturated by the reference workload: p50 / p99 / p99.9 of 33 / 122 / 180 ms without churn. Each
received 29 MB/s in 5,300 packets, sent 39 MB/s in 5,000, and switched context 35,000 times a second.

**The steal time is a CPU quota.** A real-time thread that sleeps 2 ms at a time saw the busier servers stop for 5 to 19 ms in
every 100 ms. That starts when the guest is about 70% busy. An append needs three servers, so the aim became to stay below that.

**The clients are not the limit.** Four of 4 cores, four of 8, and all eight gave a p50 / p99 of 22 / 79, 22 / 67 and 23 / 69 ms
in one run each. Of a p50 of 22 ms, 14 pass in the server, 3 on the way to it and back, and 5 before franz-go sends the request.

## The floor

`bench/floor` moves the same bytes with one fsync per replica, and does nothing else. One run of 10 s each. Latencies are means
of the four clients' percentiles in ms. Busy time is in percent of one core, without steal.

| Appends/s | Batch interval, ms | Packets/s, both ways | MB/s | Busy | Steal | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 0.5 | 28,600 | 63 | 120 | 32 | 10 | 36 | 45 |
| 60,000 | 1 | 20,400 | 63 | 114 | 26 | 8 | 31 | 49 |
| 60,000 | 2 | 10,700 | 62 | 103 | 9 | 6 | 22 | 66 |
| 60,000 | 4 | 5,100 | 62 | 80 | 6 | 8 | 17 | 50 |
| 15,000 | 1 | 18,800 | 17 | 110 | 22 | 7 | 25 | 31 |
| 15,000 | 4 | 4,800 | 16 | 68 | 9 | 7 | 14 | 20 |
| 1,200 | 1 | 1,800 | 2 | 35 | 8 | 6 | 11 | 14 |

With its share of the syncs, an isolated packet costs 190 µs, one more among many 30 µs, and a byte 2.6 ns. So wake-ups
dominate, and a p99 of 10 ms is out of reach on these machines at any of these rates.

## Changes

The variants alternated every 4 s within the same processes, three times each. A cell has the mean of the clients' per-second
percentiles in each round, in ms. Compare only within a table: the machines drift. Idle time is in percent of one core.

| At 60,000/s, each on top of the last | p50 | p99 | Packets/s | Idle |
| --- | --- | --- | --- | --- |
| Wake-ups coalesced | 29, 32, 35 | 72, 92, 86 | 11,000 | 44 |
| A batch waits for the previous one, at most 6 ms (281a57f) | 29, 34, 32 | 71, 81, 73 | 8,900 | 46 |
| Commit announcements and probe responses wait for a frame (f75da33) | 23, 30, 26 | 62, 82, 79 | 8,100 | 52 |
| Outboxes and the WAL reference 1 KiB entries (0f43054) | 24, 27, 27 | 56, 75, 64 | 8,200 | 62 |

| At 60,000/s | p50 | p99 |
| --- | --- | --- |
| **The interval follows CPU utilization (2984645), with the two below** | 27, 24, 23 | 68, 55, 58 |
| Without raw socket calls (6b51613) | 29, 27, 28 | 72, 66, 79 |
| Without coalesced wake-ups (949d8f4) | 26, 25, 25 | 67, 77, 73 |
| A batch waits for the previous one, at most 15 ms | 22, 22, 22 | 57, 51, 93 |
| A fixed interval of 10 ms | 26, 25, 25 | 54, 57, 72 |

Waiting for the previous batch needs no signal, and was the first design. It is as good at 60,000/s, but it adds 6 ms to a
round trip of 30 ms on idle machines, and keeps near ones saturated at any rate. At 20,000/s its p99 was 39, 35 and 31 ms, against
32, 31 and 33 for the adaptive interval and 27, 28 and 28 for a fixed 10 ms, which would ruin the latency of idle machines.

A pause is also bounded by 1.5 ms per request of the last batch, for synchronous clients. At 10,000/s appends alone were too few to
sustain batches, so reads count too (67ee55d): the p99 went from 31, 29 and 41 ms to 27, 29 and 38.

Synchronous clients still pay on a busy machine. Six nodes and the producers on 4 cores, appends/s in three alternating runs:

| Producers | 410441f | With batches |
| --- | --- | --- |
| 1 | 930, 940, 850 | 1,010, 850, 1,000 |
| 4 | 2,660, 2,040, 2,320 | 2,280, 1,990, 2,050 |
| 32 | 6,280, 5,690, 5,940 | 4,510, 4,320, 4,700 |
| 128 | 11,040, 11,530, 10,980 | 9,910, 10,290, 10,380 |

Four producers lost a third until 4ca5e97, which coalesces wake-ups only during a long pause.

Wrong guess: [coalescing](wake-up-coalescing.md) was assumed to be active on these machines. Their threads wait 140 to 160 µs for
a core, which is below its threshold.

## Fastest quorum first

Commit 7be3ee8, which 97fe3d4 reverts, sends entries at once only to the followers that have recently answered fastest. The others
get them with the next frame, or after 10 to 16 ms. The rows come from different stages of the work.

| Appends/s | p99, all at once | p99, quorum first | Packets saved |
| --- | --- | --- | --- |
| 15,000 | 29, 26, 32 | 23, 25, 24 | |
| 20,000 | 32, 31, 33 | 29, 28, 33 | |
| 60,000 | 56, 75, 64 | 53, 77, 72 | 7% |
| 60,000 | 68, 55, 58 | 57, 51, 48 | 7% |

I expected it to lose, since it waits for two particular machines that each stop ten times a second. It gains about a tenth. But
when a preferred follower stalls, the batch in flight waits for the deferred copies, and no variant can avoid that. A follower's
failure costs nothing today, so sending to all at once stays. The part without that risk is kept: f75da33.

## No gain

| Attempt | Result |
| --- | --- |
| One loop wake-up per 4 or 8 ms | p50 of 28 or 43 ms, p99 of 93 or 98. An append waits for the loop four times. |
| CUBIC instead of BBR | p99 of 94 against 122 ms, and 92 against 93, in single runs. Only root could select it. |
| `GOMAXPROCS` of 1, 4 or 6 | With 1, 0.28 cores more are idle and p99 is a third higher. More changes nothing. |
| Releasing the processor before disk calls, `SCHED_BATCH`, a larger timer slack | Within the noise. |
| `GOGC=400` | Worse in two of three rounds, with more system time. |
| A throttle time of 5 ms in Produce responses | p50 rises by 6 ms, with 2% fewer packets received. |
| A pause of 15 ms before each Fetch | 5% fewer packets, and no lower append latency. |

Fetch sessions were not built. Fetch takes 3.3% of a machine, of which half is the write of the response.

## What remains

The profile is flat. Of a saturated machine, the tunnel and the kernel's workers take 25%, and churnlog 46%: the loop 13,
Kafka connections 10, peer connections 7, the WAL 4 and segment files 4. No function of churnlog has 1% without its system
calls and encryption.
