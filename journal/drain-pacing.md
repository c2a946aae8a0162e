# Pacing the drains of a tenth of the nodes

## Problem

When 12 of 120 two-core machines left at once, the append p99.9 of f087dade was 86 ms, against 44 in the minute before. That was the worst ratio of any phase. The drains
copied 3.7 GB/s for 30 s, which is 310 MB/s each. This entry uses the nodes' samples of that one run, which are 2 s long. A request is *slow* from 32 ms in its leader.

| Received copies plus sent bytes of a leader, MB/s | Samples | Slow requests per 1,000 | Machine idle, % |
| --- | --- | --- | --- |
| Under 10 | 773 | 0.6 | 54 |
| 10 to 50 | 582 | 0.8 | 46 |
| 50 to 100 | 735 | 6.4 | 39 |
| 100 to 200 | 343 | 9.0 | 35 |
| Over 200 | 4 | 275 | 13 |

The table omits one leader with 42% of all slow requests. It was healthy and waited for its followers, for 16 of 1,000 requests before the drains and for 97 during them.

- **The cost starts at about 50 MB/s, and the mean node had 62.** The steal time of such machines is [a quota](replication-batches.md#problem), so a copy creates stalls.
- **The last receiver of a drain inherited its whole rate.** Two took in 209 and 219 MB/s while they led partitions, and had a quarter of their requests slow.
- **Nodes that stall were the preferred sources.** They had handed over their leaders, so their [load](copy-sources-and-cost.md#sources) was zero and they measured no delayed append. Eight of the thirteen with over 27% steal sent 30 to 101 MB/s.
- My guess was handovers, as [on 486 machines](wide-setup.md#answers). Here they ran beside 8% of the slowest appends, for 8% of the time.

## Changes

| Rule | Value |
| --- | --- |
| Many drains share a rate | A twentieth of the nodes drain at 250 MB/s each. More share their total, down to 150 MB/s each |
| The last receiver does not inherit the whole rate | It reserves at most half of its drain's rate |
| A copy from or to a node that [stalls](stalled-leaders.md) gets no spare rate | From a stalled fraction of 5% over 2 s or 1.5% over 15 s, or with a backlog |
| A required copy reserves three times the append rate of its partition | Up to 250 MB/s |

The first rule takes the mean node of that run from 62 to 30 MB/s, if no rate is spare. By calculation its 9 GB then drain in about 62 s, where the limit is 36 s and the aim twice that. Repairs
and refills keep their rates, and an idle cluster still drains as fast as it can. The third rule also holds a node with a saturated loop to its reserved rate.

The fourth closes a hazard that the first would have widened. A leader throttles producers that exceed three quarters of the rate of a required copy, and one of 29 receivers has 8.6 MB/s. That was found by reading, and has only a unit test.

## Result

1192b05a ran once on 120 other machines. It has all four rules and other work, so no rule was timed alone. Each cell has the p99.9 in ms of the steady minute before, and of leaving.

| | All clients | Median client | In the leader | Copies, GB/s | Drains, s |
| --- | --- | --- | --- | --- | --- |
| f087dade | 44; 86 | 42; 96 | 30; 46 | 3.7 | 26 to 39 |
| 1192b05a | 79; 79 | 44; 56 | 20; 29 | 3.0 | 31 to 48 |

**The median client's ratio fell from 2.3 to 1.3, and that in the leaders stayed at 1.5.** The pooled ratio of 1.0 means little, because the slowest clients set the steady tail. The second run had no leader like the omitted one, so part
of the gain belongs to its machines. The spare rate rose from 0.7 to 1.2 GB/s, so the drains were faster than calculated.

## What stands in the way of 1.25

In the second run, leaders had 0.2 slow requests per 1,000 under 10 MB/s, 0.8 up to 50, 1.2 up to 100 and 2.5 up to 200. That is a constant cost per copied byte, or less. A still lower rate would therefore spread as many slow requests over a longer phase, and I did not lower it again.
Three of the six leaders with the most slow requests had most of them while they copied and their steal time jumped from under 5% to 22 to 41%. A node does not know what its host will grant before it has exceeded that.

## Not built

| Option | Why not |
| --- | --- |
| No spare rate at all while many nodes leave | Large machines with headroom would drain terabytes at 150 MB/s. |
| Half of the rate for each drain | The fullest node had 10.3 GB, and would have missed the aim for drains. |
| Shares in proportion to each receiver's bytes | All would end together, at no cost in time. But only the controller knows the sizes, so a move would have to store its share. |
| Avoid sources that stall | A follower outside the fastest quorum is the cheapest source, and only the slowest member of that quorum should be spared. Where three of five members stall, the others are the leader and its one fast follower. |
| Copy only from the leaving node | It leads nothing, but at 250 MB/s it would become one more stalled voter of each of its groups. |
| Turns for the handovers of the leaving nodes | Each has three or four leaders. The slow requests began with the copies and ended with them. |
