# Consumer groups

The problem: every coordinator is drained or restarted about daily, and no group may rebalance for it.

## What to replicate

Kafka stores a group when its rebalance ends, and keeps the joins in the coordinator's memory. A move during a
rebalance starts it again. Here each join is a command, so the state machine is the whole protocol, and the leader adds
only timers and waiting requests. A join then is idempotent, and the node with the client's connection can repeat it at
the next leader. The price is one entry per member and rebalance. Only this design was built.

A wait is a poll: the leader answers "pending" within 2 s and the node repeats the request. That bounds every call
between nodes, and removes Kafka's special case of a session that cannot expire during a wait.

A commit is never repeated after an unknown outcome, because its first copy could take effect after a later commit.
Offsets are keyed by the partition's `GroupID`. With names, a new topic would inherit offsets. With random topic IDs, a
leader could not tell a deleted topic from one that is newer than its view.

## Moving clients

| Client, from its source | NOT_COORDINATOR for a heartbeat | Other cases |
| --- | --- | --- |
| franz-go, sarama, librdkafka, kafka-python | Finds the coordinator, keeps its generation | sarama retries a closed connection 3 times without a pause, then ends its session |
| kafka-go | Joins again with its member ID | Retries a commit only on the same connection; leaves the group after a failed join |
| kafkajs | Commits to the same node, then joins again | Restarts the consumer once its retries are used up |

So silent forwarding until the exit fails at the close, and refusing everything fails commits. A departing node refuses
only heartbeats. In Kafka, the rejoin of a group's leader always rebalances. Here it gets the current generation, and the
group rebalances only if its new assignment covers other partitions. Comparing bytes would not work, because kafka-go
builds assignments from maps, and not every assignor is deterministic.

Ten client builds with two members each went through a rolling restart of 4 nodes, and no generation changed.
Wrong guess: I expected kafkajs to consume again what it had not committed before the refused heartbeat, and planned to
redirect it on a commit. It commits first, which works because the departing node still serves commits.
kafka-go delivered 2 to 4 records twice per scenario: it hands out a record between two generations, and commits it after
the next one has fetched its offsets. No server can prevent that.

## Two faults that tests found

- Commits first ignored the disk limit. At 96% they grew the WAL past the exhausted level until a commit
  stalled. They now stop at 98%, the level that protects elections and retention.
- Placement equalized only total replica counts. After each of 8 nodes was rebuilt once, they had 2 to 14 of the 48
  partition replicas, and one had 16 on the way, because 80 shard replicas filled the others. Without shards it was 5 to 7.
  A move now takes the kind of replica in which the two nodes differ more: 5 to 8 in samples of 40 rebuilds. Counting
  shard leaders separately lowered the sampled maximum per node from 8 of 16 to 4.

## Mutations

| Mutation | First failing simulator seed |
| --- | --- |
| No generation check | 2 (`consumers`), once the workload sent commits from an earlier generation |
| Commits are repeated after an unknown outcome | 51 (`consumers`) |
| Snapshots share groups that are then modified | 2 (`order`) |
| A new leader starts no timers | 2 (panic) |
| Reads do not confirm the leadership | None of the first 313 |
| Heartbeats are refused without that confirmation | None in a run of at most 10 minutes |

The last two need a deposed leader that answers before it steps down, after its successor has committed a change.
`TestLeaderWithoutQuorumNeitherReadsNorRefusesMembers` covers them.

## Scale

`BenchmarkConsumerGroups`, 3 nodes, 400 partitions, one run on 8 cores with a load average near 70. The times are
noisy upper bounds. A rebalance mostly waits for the next heartbeat, up to 3 s.

| Groups x members | First assignment | Rebalance | Commit by all | Node CPU for that | Added peak memory of a node |
| --- | --- | --- | --- | --- | --- |
| 100 x 1 | 1.6 s | 2.9 s | 233 ms | 96 ms | 45 MiB |
| 1,000 x 1 | 7.4 s | 0.4 s | 3,945 ms | 876 ms | 251 MiB |
| 1 x 50 | 1.4 s | 3.1 s | 34 ms | 8 ms | 2 MiB |
| 1 x 500 | 3.8 s | 3.5 s | 89 ms | 25 ms | 23 MiB |

The 400,000 offsets are 16 MB of the 251 MiB; the rest was not profiled. On a full shard, a snapshot takes 41 ns on the
loop and 27 ms beside it, and a commit of 400 offsets 0.2 ms. Two steps do block the loop there: the expiry scan for 11 ms
once a minute, and a restore for 92 ms. At 1,000 groups a shard is a fourteenth of that size.

## Details: Structure

| State | Where it is | After a change of leader |
| --- | --- | --- |
| Members, generation, assignment, progress of a rebalance, offsets | Replicated | Unchanged |
| Session and rebalance timers | The shard's leader | Start again |
| JoinGroup and SyncGroup requests that wait | The node that has the client's connection | Sent to the new leader |

## Details: Measuring

```sh
go test -run '^$' -bench ConsumerGroups -benchtime 10x ./test/e2e
go test -run '^$' -bench FullShard ./internal/core/service/coordinator
```

The first runs 100 and 1,000 groups, and one group of 50 and of 500 franz-go consumers, on 3 node processes and
400 partitions. It reports the times to the first assignment, of a rebalance and of a commit by all members, and the CPU
time and memory of a node. The second times a commit, a snapshot and a restore of a full shard.

One run of the first on an idle 8-core AMD EPYC virtual machine:

| Groups × members | First assignment | Rebalance | Commit by all | Added memory per node |
| --- | --- | --- | --- | --- |
| 100 × 1 | 1.1 s | 3.0 s | 77 ms | 46 MiB |
| 1,000 × 1 | 1.9 s | 2.2 s | 583 ms | 250 MiB |
| 1 × 50 | 1.1 s | 3.0 s | 4 ms | 4 MiB |
| 1 × 500 | 1.5 s | 3.1 s | 19 ms | 18 MiB |

## Details: Reactions to a redirection

| Client | Reaction to that heartbeat |
| --- | --- |
| franz-go, sarama, librdkafka, kafka-python | Finds the new coordinator and continues. |
| Java | Disconnects, which fails the `commitAsync` calls in flight with a retriable error. Until the node exits, it therefore redirects only after 100 ms without a commit. |
| kafkajs | Commits, waits for its fetches, and joins again. |
| kafka-go | Joins again, and resumes at its committed offsets. It delivers a record twice if that is read during the rejoin. |

Such a rejoin returns the current generation and assignment, and the other members do not notice it.
[Clients](../docs/clients.md) has the delays and the known defects of each.

## Details: What starts a classic rebalance

| Event | Rebalance |
| --- | --- |
| A member joins or leaves, or its session times out | Yes. An empty group first waits until no member has arrived for 1 s. |
| A member joins again with other metadata, as after a cooperative revocation | Yes |
| A member joins again with the same metadata | Only if its assignment has a topic outside its subscription |
| A static member restarts | Only if its predecessor was revoking partitions; not for another subscription, as in Kafka. Its predecessor gets FENCED_INSTANCE_ID. |
| In either of the last two cases, the group's leader then assigns another set of partitions | Yes |
| The leader of a group whose protocol type is not `consumer` joins again | Yes |

## Details: Shares

A group counts for
the last user who enlarged it. Shares apply from cluster version 2, and neither to the role `admin` nor without a secret.
From version 3, each user is guaranteed 2 MiB of a shard divided by the number of users. Beyond that, all users together get
what admins leave of 10 MiB. The members of their existing groups get 2 MiB together, also in a shard that admins have filled.
