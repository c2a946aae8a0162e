# Stale acknowledgements on real processes

## Problem

A node leaves a group and rejoins it in the same term, while its acknowledgements are 2 to 5 s late. A leader that credits
one to the new, empty replica never sends it the missing entries. Unit tests and the simulator cover this. The task was to
show it on the binary, 1,000 times, with evidence that the race occurred.

## Delivering a stale message

| Option | Result |
| --- | --- |
| Delay the node's bytes in the TCP proxies | Not built for this. A wiped node's bytes stay on its old connection, and its heartbeats, join and file requests are delayed too. |
| A fault hook in the binary | Not built: it would ship in every node. |
| A relay that parses frames | Chosen. It delays only Raft responses, each frame by its own random time, and writes them to the link that the machine has by then. |

The relay also sees the leader's first append to the new replica. A rejoin counts only if an acknowledgement of the earlier
replica reaches that leader afterwards, in the same term. The wiped node is killed and restarted empty, without a drain.

## Measurements

Seven nodes, 84 partitions of 5 replicas, on 8 shared cores with a load average of 90 to 260.

    go run ./cmd/churnlog-faults --stale-rejoins 1000 --partitions 84 --seed 2

The run took 655 s and 29 rounds. Its history had 245,436 acknowledged records and no anomaly. The binary had the first two
fixes below. An earlier run, with seed 1 and without the check of killed replicas, also passed: 1,035 of 1,411 rejoins had a
stale acknowledgement, and the maximum was also 9 rejections.

| | Drain and undrain | Wipe |
| --- | --- | --- |
| Rejoins; with a stale acknowledgement | 535; 534 | 637; 524 |
| Stale acknowledgements | 25,080 | 17,815 |
| Messages that nodes dropped as stale, for any reason | 64,240 | 60,731 |
| Comparisons of match index and last index; with an empty replica | 16,372; 3,865 | 25,292; 6,220 |
| Match index beyond the replica's log | 0 | 0 |
| Append rejections per rejoin: mean, maximum | 3.4, 5 | 3.6, 9 |
| Rejected catch-up requests per rejoin, mean | 1.0 | 1.0 |

The maximum is at the limit. A replica rejects once per second of round trip in each session, so a leader change or a link
loss during the rejoin repeats that cost. Catch-up requests are outside the limit, because one is rejected for each second that
the copy takes.

## Bugs

**Rejections grew with the append rate.** The first round failed with 64 rejections for one rejoin, and 190 for four. The leader
rewound only once, but the follower rejected every append that was sent before the first rejection arrived. A unit test with 100
appends/s and a 5 s delay counted 502. A leader that only probes until the first response would still cause 9 through its
retransmissions, and would add a round trip to every election. So the follower rejects once per rewind and repeats that at
most once per second. The cost: after a lost rejection, an idle group resumes in 1.55 s instead of 50 ms.

A later run (seed 3892943752) reached 10 rejections in one of 1,034 rejoins. The interval now doubles up to 4 s, so a session
with a 5 s delay costs 4 rejections in the unit test.

**A transfer to the delayed node stopped writes.** Its lag in bytes was small, so the transfer started, refused proposals for
500 ms, timed out, and would be retried after 2 s. In a unit test, one attempt refused 50 of 100 proposals. The leader now keeps
accepting them until the target has synced the log as of the start of the transfer, and refuses none in that test.

**A wiped node's replicas were copied twice.** The controller planned as soon as the join had committed, before it had a link
to the new node. So the replicas went to other nodes, and balancing then filled the new one: 13 or 14 moves for 7 replicas in a
simulated cluster. A replacement now counts as live while it awaits its first link, for at most 3 s, and 7 moves remain.

## The scenario can fail

Each mutation ran on five nodes with 10 partitions of 3 replicas.

| Mutation | Failure |
| --- | --- |
| Append responses skip `checkIdentity` | Round 0: a node dropped 3 stale messages and had received 17. No match index of a new replica moved, since progress is also keyed by `ReplicaID`. |
| The same, and progress is looked up by `NodeID` | Round 0: match index 42 for a replica with last index 0. |
| A stale response is counted and then handled | Round 1: the match index of a killed replica rose from 0 to 255. |

The third mutation passed twice. The first checks looked at a wiped replica only while its successor was in the same group, and
in those runs they saw no such group, which led to the third bug. The check now starts at the kill.

## Prior art

Raft recognizes an outdated message by its term. Removing a node, wiping it and adding it again needs no election, so
the term cannot separate the node's two memberships. If an acknowledgement from the first one arrives late, the leader
credits the empty node with entries that it does not have. In raft-rs the reported result is an
[endless loop of rejected appends][raft-rs]. A wiped node that keeps its ID is also a safety risk: it votes as if it
had never acknowledged anything, which can elect a leader that lacks a committed entry.

## Details: Other implementations

The table is based on the linked sources and reports, not on running these systems.

| System | Approach | Consequence |
| --- | --- | --- |
| etcd-io/raft | The caller [must never reuse an ID][etcd-doc]. The library does not enforce this: a response needs only [a tracked sender][etcd-step] and the current term. | A rejection [cannot lower a false match index][etcd-progress]. A follower [panics][etcd-log] when told to commit beyond its log. |
| raft-rs | A follower's progress accepts any higher index from its ID. | The loop described above. |
| hashicorp/raft | The caller must keep each [`ServerID`][hashicorp-id] string unique. [Match indexes][hashicorp-match] are keyed by it. | The leader [resends older entries][hashicorp-replication] to a follower that lost its log, which remains a voter meanwhile. |
| Dragonboat | The group [remembers every removed ID][dragonboat] and refuses to add it again. | That set grows with each removal. A member that restarts without its log [can panic][dragonboat-panic]. |
| openraft | A [replication session][openraft] is identified by the leader's vote and the membership entry. | Responses from an earlier membership are distinguishable. The session does not identify the follower's disk. |
| CockroachDB | Replica IDs come from a counter per range. A sender [below the counter and outside the range][cockroach] is refused. | A message can create a replica, so a store keeps a tombstone for a range whose replica it deleted. |
| Kafka (KRaft) | A voter is a [node ID plus a directory ID][kraft]. | A wiped node is not the same voter. A restored backup has the same directory ID, so this check accepts it. |

## Details: What churnlog does

churnlog combines a counter like CockroachDB's, sessions like openraft's and a disk-bound identity like KRaft's. The
cluster assigns all of them, so an operator can reuse a host name and a command line without limit.

| Hazard | Mechanism |
| --- | --- |
| A wiped node returns under its name | The `NodeID` is stored in the data directory. An empty directory joins under a new one, and its replicas start as learners. |
| A message from an earlier membership | Each addition to a group issues a new `ReplicaID`. A message names its sender's and its recipient's, and both are checked before the term. |
| A response from before a restart or reconnection | The leader accepts only responses that repeat its current `SessionID` and `BootID`. |
| State that grows with past members | IDs come from committed counters. One that was issued and is no longer listed is retired. Only committed metadata creates a replica, so no tombstone is needed. |
| A restored backup, whose IDs are all valid | A starting node compares its WAL with a marker kept outside the data directory. Without a match its replicas are `recovering`, and do not count toward a majority until they have stored a newly committed entry. |

There are two costs. Membership changes need the controller group, which issues the IDs; appends, reads and elections
do not. And a reboot erases the marker, so a group whose majority reboots at once needs all of its voters to resume,
or four of five after an [orderly reboot](../docs/deployment.md#reboots).

[raft-rs]: https://github.com/tikv/raft-rs/issues/571
[etcd-doc]: https://github.com/etcd-io/raft/blob/b34225cd40677e034d91a9f8165968b689afacd8/doc.go
[etcd-step]: https://github.com/etcd-io/raft/blob/b34225cd40677e034d91a9f8165968b689afacd8/rawnode.go
[etcd-progress]: https://github.com/etcd-io/raft/blob/b34225cd40677e034d91a9f8165968b689afacd8/tracker/progress.go
[etcd-log]: https://github.com/etcd-io/raft/blob/b34225cd40677e034d91a9f8165968b689afacd8/log.go
[hashicorp-id]: https://github.com/hashicorp/raft/blob/dd4346dbb127604c840301273c1441db09728bad/configuration.go
[hashicorp-match]: https://github.com/hashicorp/raft/blob/dd4346dbb127604c840301273c1441db09728bad/commitment.go
[hashicorp-replication]: https://github.com/hashicorp/raft/blob/dd4346dbb127604c840301273c1441db09728bad/replication.go
[dragonboat]: https://github.com/lni/dragonboat/blob/076c7f6497dcc18880aed6323246d5079661942c/internal/rsm/membership.go
[dragonboat-panic]: https://github.com/lni/dragonboat/issues/256
[openraft]: https://github.com/databendlabs/openraft/blob/1988e622898d3b1cbc194893e8d8bc52ae29afff/openraft/src/replication/replication_session_id.rs
[cockroach]: https://github.com/cockroachdb/cockroach/blob/03934a7adaf23a7e53818f22c2eabd26c95d3caf/pkg/kv/kvserver/store_create_replica.go
[kraft]: https://github.com/apache/kafka/blob/30884080eb1add74c9e2df39211efd79732789f3/raft/src/main/java/org/apache/kafka/raft/VoterSet.java

## Details: Stale acknowledgements

```sh
go run ./cmd/churnlog-faults --stale-rejoins 1000 --partitions 84
```

In each round one node rejoins its groups under the same load: it is drained and undrained, or killed and restarted empty under
its name. A relay delays its Raft responses by 2 to 5 s, reorders them, and delivers them even on the link of its next process.
A rejoin counts only if the leader receives an acknowledgement of the earlier replica in the same term, after it has added the
new one. Each method supplies half of the rejoins. `make test` includes one round of each.

| Requirement | Observed through | Result |
| --- | --- | --- |
| The race occurs. | The relay | 122,951 stale acknowledgements in 1,054 rejoins |
| Each leader drops at least as many messages as it got stale acknowledgements. | `stale_message_count` | No violation |
| No match index exceeds the replica's log, or rises from 0 after its process was killed. | `match_index` and `last_index`, every 200 ms | No violation in 143,282 samples |
| A new replica rejects fewer than 10 appends. Its rejections of catch-up requests, one per second of copying, are counted separately. | The relay | Mean 2.6, maximum 4 |

The run takes 10 minutes on 8 cores of an AMD EPYC. These results are of an earlier release.
