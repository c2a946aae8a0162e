# Reads in the consumer's zone

**Problem.** With three zones, two thirds of all fetched bytes cross a zone, which clouds charge for. KIP-392 lets a leader name a follower, but Kafka's followers can be stale.
Here the leader still confirms each request, and only the records come from the follower.

## Decisions

| Subject | Chosen | Rejected, and why |
| --- | --- | --- |
| Confirmation | A *mirror*: the follower's node subscribes to the partitions that its clients read. One round per leader confirms them for all waiting requests, and returns only the changes. | A query per partition and request. It was built first and remains the fallback. At about 40 bytes each, it costs a consumer of many slow partitions more bytes across zones than its records have (calculated). |
| Long poll | On the follower's own replica, because what that applies is committed | On the leader, as for forwarded reads: the response then has no records, and costs a second request. |
| The commit index, which waits 20 to 200 ms for an append | Each read makes the next 64 go to that follower at once | A timer per follower: more state in every group, for the same effect. |
| A follower that lags | It waits 50 ms, and then forwards the leader's records | Sending the client back: it may wait for its poll at the leader, and librdkafka backs off after repeated redirections. |
| A client that returns | Another redirection after 250 ms, doubling to 64 s for the same follower and term | Once per minute: Java returns at once if its metadata lacks a new replica, so a rebuild would cost a minute across zones. |
| The poll in progress at the follower | The leader announces the client, and the follower shortens its polls as after an election | Nothing: a redirected partition waited up to 0.9 s, and could wait for franz-go's whole 5 s. |
| Sessions of 128 partitions or more | A partition moves after its first record | At once: a follower visits each partition in each request, and a leader skips idle ones. |

The simulator found that a follower could report an end offset and omit the record below it. A forwarded read pairs the applied index at its confirmation with later offsets, and the follower
compared only that index. It now compares the offsets too. The record was committed during the request, so no acknowledged one was missed.

## What the clients do after a follower fails

| Client | Behavior | Consequence |
| --- | --- | --- |
| Java 4.4, librdkafka 2.14 | Return to the leader | None |
| franz-go 1.22 | By its source, only a new leader or epoch moves it, or a timer of 30 minutes. A refusal does not. | A membership change starts no term here, unlike in Kafka. So the leader stands for the next term, and wins it with its own log. A transfer would move the producers twice. A live follower names the leader as the preferred replica. |
| librdkafka 2.0 | It read nothing from two partitions for the two minutes of a test, and paused for 500 ms in rebuilds. | Fetch 11 is never redirected, which also covers kafkajs. |

## Measurements

`go run ./test/clients/measure --zones 3 --nodes 6 --partitions 12 --consumers 3 --pause 2s`, with Java, franz-go, librdkafka 2.14 and sarama together, once each, on a machine with a load of 30 to 100.
The metric counts records, not the rounds.

| Scenario | Bytes across zones | Delivery p50 / p99, ms, for Java | Without racks |
| --- | --- | --- | --- |
| Steady | 0.00% | 8 / 15 | 9 / 18 |
| Every node is rebuilt in turn | 1.3% | 10 / 64 | 8 / 20 |
| Every node stalls in turn | 0.00% | 11 / 63 | 9 / 25 |
| Every node restarts in turn, with librdkafka 2.0 still redirected | 8.9%: the zone has no other replica meanwhile | 9 / 24 | 12 / 56 |

With mirrors, the first two rows gave 0.00% and 1.35% again. `BenchmarkFetch`, which has no rack, took 14.1 to 14.3 s of CPU time before the feature and 14.0 to 14.4 s with it, in three alternating runs.
A draining node serves no follower reads, because Metadata omits it. Its partitions cross zones until their moves end.

CPU time of three nodes in three zones for 10 s of `churnlog bench --readers 3 --client default`, without and with `--racks`, on the same machine:

| Load | Without | A query per partition | Mirrors |
| --- | --- | --- | --- |
| 24 partitions, 3,000 records/s | 10.9 to 13.9 s | 14.6, 21.1 s | 11.9, 12.3 s |
| 1,500 partitions, 300 records/s | 7.4 to 8.8 s | 19.6, 21.0 s | 14.5, 15.2 s |

The rest is the follower's visit of every partition in every request. Remembering each replica's last state then cut its largest part from 25% of a profile to 1.4%, while the totals, 13 to 19 s, showed no change beyond the noise. A set of idle partitions, as on a leader, would remove it, and is not built. In the second load, the first records
of the partitions were a fifth of those 10 s, and crossed zones.

## Can the checks fail?

Half of the simulator's seeds read at any replica, and make leaders renew their terms. 60 seeds ran for each mutation.

| Mutation | Failing seeds |
| --- | --- |
| The follower's offsets replace the leader's | 8 |
| It serves without the record | 13 |
| A long poll takes its end as the last stable offset | 10 |

With mirrors, 100 seeds ran for each of these, and 200 passed without a mutation.

| Mutation | Failing seeds |
| --- | --- |
| `read_committed` passes the follower's own last stable offset | 2, as aborted reads. Two layers apply that limit, and removing one changes nothing. |
| A read takes the round that is already running | 1; a test constructs it |
| The leader answers a round without a quorum | 0: a follower rarely asks a deposed leader. A test constructs it |
