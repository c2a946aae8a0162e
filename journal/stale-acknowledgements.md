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
