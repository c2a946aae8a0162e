# From a failure to the client's new leader

## Problem

A zone cut delayed appends by 2 to 4 s on 120 machines, and a SIGKILL could cost default franz-go 5 s.

## The elections were fast, and the tree was not

`BenchmarkFailover` in `internal/core/control/cluster` reports simulated times at round trips of 1.5 ms. Elections end 7 ms after a
kill and at most 1.23 s after a silent failure. The rest was the tree that distributes the new leaders. A node that lost its source
dialed one successor, which could be silent too, and chose the next only 1 to 2 s later.

Worst time in ms until every node knows the new leaders. There are 8 seeds per cell, or 30 where marked with an asterisk.

| Change | Zone, 120 nodes | Two silent voters without zones, 12 nodes* | The same, 120 nodes | Killed voter, 12 nodes* |
| --- | --- | --- | --- | --- |
| None | 4,609 | | | |
| **Prefer a source in the own zone** | 1,213 | 2,072 | | 28 |
| That, and no pause of 20 ms before the next choice | | 2,072 | | 12 |
| That, and switch to a linked node for 5 s | 1,236 | 1,210 | 3,100 | 9 |
| **That, and probe two successors** | 1,204 | 1,207 | 1,182 | 12 |

The linked node looked sufficient at 12 nodes. Seed 4 of the new test refuted it at 30: the first node of a copyset has no link to a
node that precedes it.

The remaining 1.0 to 1.2 s are the silence timeout. It stays, because a packet that is lost twice between distant sites can
silence a link for 0.8 s. A client also spends its own timeout on each silent broker that it asks for metadata, and no server can
prevent that. The zone cut was not repeated on real machines.

## Metadata that names the dead leader

A probe held a connection to a node, and asked all other nodes for metadata as soon as SIGKILL reset it. There were 12 eight-core
machines with about 60,000 appends/s.

| Check before the response | Responses with the dead leader | First correct response, ms |
| --- | --- | --- |
| None | 18 of 31 | 15-37 |
| Ping the leaders, or wait 50 ms if one has no link | 0 of 31 | 52-61 |
| **Ping the linked leaders; for the others wait 20 ms, unless the cluster has just changed** | 0 of 55 | 12-69 |

I expected 12 nodes to be fully linked, but each had 7 to 10 peers, so the second option always waited. It would also have delayed planned
moves, because a franz-go consumer refreshes its metadata in each. The last row ran with TLS, and the others without.

The stale response was only one cause of the 5 s. The client's log shows that it refreshes at most every 5 s, and also 5 s after
its start and after an earlier failure. A crash within 5 s after a refresh still costs the remainder, whatever the server answers.

| Worst append delay, ms | Tuned franz-go | Default franz-go |
| --- | --- | --- |
| Five kills, at least 11 s after the start or the previous kill | 110, 164, 182, 211, 252 | 122, 135, 196, 343, 421 |
| SIGSTOP to two nodes, once | 1,621, with timeouts of 1 s and 500 ms | Until they resumed after 7 s |

The default Java producer had at most 147 ms in three of those kills.

## Planned changes

In the simulated cluster, a handover delays an append by at most 7.5 round trips, with the client's retry. On real machines readers waited
200 to 450 ms. A trace showed why: a franz-go consumer cancels all its fetches, and so closes their connections, for each response
with a hint and each refresh that finds another move. One drain caused three such restarts within 62 ms, and a connection took 11 to 56 ms to open.

Four back-to-back rebuilds of about 200 MB on 12 machines with TLS, at 56,000 appends/s. There is one run per row. Cells are tuned / default franz-go, in ms.

| Answer to a Fetch on the old leader | Reader p99.9 | Worst reader delay | Worst append delay |
| --- | --- | --- | --- |
| Refuse with a hint | 313 / 258 | 409 / 355 | 210 / 150 |
| Refuse without a hint | 144 / 182 | 239 / 296 | 141 / 197 |
| **Forward, and refuse one partition without a hint every 100 ms** | 147 / 160 | 252 / 306 | 112 / 133 |

The last two are equal within the noise. I chose by the client's source: if a refusal covers all its partitions on that node and the refresh
is too early, it pauses for 250 ms. With forwarding, the refresh comes after all nodes know the leaders. Producers and readers
shared a process, which may be why appends gained too.

## The exit of a removed node

| Observation | Change |
| --- | --- |
| The runbook's `systemctl stop` ended the removal grace at once. Default franz-go paused for 330 to 420 ms in three of six rebuilds on one machine. | After SIGTERM the grace continues for at most `--shutdown-timeout`. No request failed in six rebuilds. |
| A removed node closes a connection after a refusal, and discards further requests for 100 ms before the reset. | franz-go, which needs no disconnect, is exempt. Not measured by itself. |
| I tried an orderly close for franz-go, to save those 100 ms at every exit. Its worst append delay rose to 429 ms. | Dropped. The client keeps an idle dead connection until the node returns. After an orderly close its next write succeeds and the read fails, which costs a backoff. |

## Result

Three more runs of the four rebuilds, with all these changes. No send failed.

| ms | Tuned franz-go | Default franz-go |
| --- | --- | --- |
| Worst append delay in 3 s without rebuilds | 48, 41, 43 | 57, 37, 41 |
| Worst append delay | 110, 139, 111 | 165, 93, 112 |
| Reader p99.9 | 158, 135, 159 | 163, 140, 120 |
| Worst reader delay | 349, 286, 338 | 351, 250, 245 |

The tuned client misses the goal of 100 ms. I did not trace its slowest appends. A reader still reconnects to every node once per set of leader changes.

## Details: After a crash

Clients refresh their metadata as soon as a connection breaks, and some not again for 1 to 5 s. Metadata therefore
[waits for the election](../docs/kafka.md#differences-from-kafka) instead of naming the dead leader. A client can see the crash before the node does,
so the node first checks the leaders that it would name:

| Leader | Check |
| --- | --- |
| Has a link to the node | The response waits until it answers a ping or the link fails, for at most 50 ms. |
| Has no link | The response waits 20 ms for a suspicion, unless the cluster has changed within the last second. |

On a producer's connection, and most consumers', the check ends after 10 ms, because other responses wait behind it.
