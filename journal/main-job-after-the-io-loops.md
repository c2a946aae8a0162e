# The main job on 120 machines, after the I/O loops and the model of load

## Questions

One machine has one disk, no round trip and equal processes. So it cannot answer these:

1. With leaders placed by strain, do equal-sized machines with unequal steal time get a lower tail, or do leaders oscillate?
2. Is p99.9 during rebuilds, and while a tenth of the nodes leave, within 1.25 times that of the steady state? It was up to 3.7 times.
3. Which stage holds the slowest appends at full size, and what runs beside them?

The smallest cluster that answers the second is the full one, because a tenth of it must be several nodes per zone.

## The run

One run of ae0a6d6: 120 two-core servers in three zones and 16 four-core clients, with TLS and no injected delay. Default franz-go producers, which linger for 10 ms,
sent 60,000 Zipf appends/s to 400 partitions of 5 replicas, with three readers. All 30,000,000 records passed the check, and no send failed.

Under load, three probes had a median round trip of 1.1 to 1.7 ms and an fsync of 0.25 to 0.48 ms. The hosts withheld 5% of the median server's CPU time, 22% at the
90th percentile, and up to 62%. A node held 2.4 GB with cold caches, where the setup asks for 8, and each kind of churn ran once instead of three times.

The limit of an append is `bench/floor`, pooled over 30 s and seven minutes earlier. It batches for 4 ms, so 3 ms of the difference at p50 may be the longer linger.
It cannot avoid slow machines, so its tail is no lower bound.

| Phase, latencies in ms | Length, s | p50 | p99 | p99.9 | Worst | Reader p99.9 | In the leader: p50; p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Floor | 30 | 6.2 | 38 | 152 | 600 | | |
| Steady A | 60 | 13.4 | 39 | 106 | 366 | 136 | 2.6; 42 |
| 12 rebuilds, one every 10 s | 130 | 13.2 | 33 | 106 | 526 | 150 | 2.8; 42 |
| Settling | 20 | 13.3 | 31 | 84 | 710 | 129 | 2.7; 52 |
| Steady B | 60 | 12.9 | 28 | 54 | 318 | 79 | 2.5; 29 |
| 12 nodes leave at once | 70 | 13.5 | 40 | 96 | 353 | 129 | 3.1; 59 |
| They return | 80 | 13.7 | 57 | 113 | 363 | 234 | 2.8; 48 |
| Steady C | 60 | 13.5 | 47 | 138 | 769 | 299 | 2.8; 65 |

The clients count records, and the leaders count requests. The limit of a copy is the median node's bytes at 250 MB/s.

| Step of 12 nodes, in s | Half | 90% | Last | Limit | Why the last was last |
| --- | --- | --- | --- | --- | --- |
| Drain in a rebuild | 7.7 | 11 | 14 | 9.8 | 0.57 times the median rate. It had only 1% steal; its receivers were not examined |
| Refill in a rebuild | 9.3 | 15 | 16 | 9.8 | 1.3 times the median bytes, on a machine with 23% steal |
| Drain of all 12 | 9.9 | 19 | 29 | 12 | 1.8 times the bytes, at 0.62 times the rate |
| Refill of all 12 | 12 | 19 | 20 | 11 | 1.9 times the bytes |

| Mean ms of a Produce request in its leader | Total | Admission queue | Leader's WAL sync | Further wait for a quorum | Other stages |
| --- | --- | --- | --- | --- | --- |
| Typical, in steady A | 2.6 | 0.08 | 0.63 | 1.7 | 0.2 |
| Slowest 1%, in steady A; B; C | 24; 19; 38 | 4.4; 4.0; 5.5 | 11; 7.0; 17 | 8.0; 6.8; 13 | 1.2; 0.8; 2.1 |
| Slowest 1%, in rebuilds; leaving; returning | 26; 36; 31 | 4.6; 5.8; 5.1 | 10; 16; 12 | 10; 12; 11 | 1.4; 2.2; 1.7 |

A typical Fetch takes 0.23 ms without its long poll. The slowest 1% take 15 to 28 ms, of which 90% is the confirmation of leadership.

| Median / 90% / highest server | Steady A | Rebuilds | Leaving |
| --- | --- | --- | --- |
| Computing: user time, % of a core | 14 / 17 / 21 | 15 / 18 / 25 | 17 / 21 / 26 |
| Sending and writing: system time, % of a core | 13 / 16 / 19 | 14 / 17 / 20 | 16 / 18 / 23 |
| On disk: in a WAL sync, % of the time | 21 / 28 / 41 | 21 / 26 / 38 | 23 / 30 / 39 |
| Waiting for a core, % of one | 13 / 26 / 69 | 18 / 34 / 71 | 26 / 51 / 103 |
| Machine idle, % | 61 / 71 / 81 | 59 / 68 / 80 | 54 / 67 / 78 |
| Withheld by the host, % | 5 / 23 / 48 | 6 / 21 / 50 | 6 / 22 / 48 |

## Answers

**1. Leaders do not oscillate, but they follow the steal late.** In 500 s, 87 strains began and 65 ended. Only 8 began within a minute after
that node's previous one had ended, and a contended node stayed so for 119 s at the median. The rule picked the right machines: their median steal was 29% before a strain began, and
3% before it ended. A steady minute had 71 to 149 leader transfers. No run had the rule off, so its gain is not measured.

Steal moves between machines. Of those above 20% for 30 s, only 48% were so in the next 30 s. From second 150 on, the strained nodes were at
the limit of a third of the cluster, or at most four below it.

**2. Not shown, because the steady state itself varies by 2.5 times.** The phases with churn had a p99.9 of 96 to 113 ms, and the steady ones 54 to 138. Over the mean
of the two adjacent steady phases, the ratios are 1.32 for rebuilds, 1.00 for leaving and 1.18 for returning. Over steady B alone they are 1.8 to 2.1. The worst delay fell into a steady
phase. At 00061e2, leaving had 836 ms against 223, but with clients that did not linger, four times the data and twice the median steal.

**3. The slowest appends wait on a leader whose host withholds its cores, and which is not strained yet.** Their time is spread over the queue, the sync and the quorum, which is how a stopped
process looks. The disks' mean syncs stayed below 3.3 ms.

| Phase | The leader with most of the slowest 0.1%: its share; its steal | Became `contended` at second | Seconds of the phase |
| --- | --- | --- | --- |
| Steady A | 28%; 24% | 84 | 20-80 |
| Rebuilds | 49%; 34% | 135 | 80-210 |
| Settling | 36%; 38% | 223 | 210-230 |
| Steady B | 15%; 13% | 298 | 230-290 |
| Leaving | 28%; 22% | 321 | 290-360 |
| Returning | 12%; 14% | 384 | 360-440 |
| Steady C | 39%; 24% | 470 | 440-500 |

Each had at most 1% of all requests, and none was strained when its phase began. In the phases with churn, an incoming copy ran beside 9 to 19% of the slowest
appends, against 2 to 6% of the time. While nodes returned, outgoing copies ran beside 17% (6%) and deletions beside 10% (2%). Checkpoints and collections had about their share of the time.

## What stands in the way, largest first

| Cause | Evidence | Next, not tried |
| --- | --- | --- |
| A strain needs 15 s of reports, and at most a third of the nodes can have one | The table above | Let a leader that sees its own stalls hand over at once, and let a worse node displace a better one |
| The client's side | p50 is 2.1 times the floor's, against a target of 1.2. The leader has 2.6 of its 13.4 ms | Run the floor with batches of 10 ms, and a client without linger |
| Readers wait for confirmations on the same leaders | Their p99.9 is 1.3 to 2.2 times the append's, against 1.5. One record took 1.7 s, which is not traced | The same as the first row |
| Copies | The shares above. The rebuilds copied 47 GB for nodes of 30 GB: 1.56 times, where the target for four at a time is 1.1 | Find which replicas moved twice |

Nodes sent 2.3 to 2.6 frames per record, or about 8 per batch. The controller leader had at most 18 links, and any node at most 35. The rate of the slowest refill was not extracted.
