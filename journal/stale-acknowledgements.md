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

Seven nodes, 84 partitions of 5 replicas, on 8 shared cores with a load average of 100 to 260.

    go run ./cmd/churnlog-faults --stale-rejoins 1000 --partitions 84 --seed 1

The run took 969 s and 36 rounds. Its history had 251,771 acknowledged records and no anomaly. It had 1 s of delay before each
round instead of 2 s, and preceded the check of killed replicas that is described below.

| | Drain and undrain | Wipe |
| --- | --- | --- |
| Rejoins; with a stale acknowledgement | 514; 514 | 897; 521 |
| Stale acknowledgements | 12,698 | 4,925 |
| Messages that nodes dropped as stale, for any reason | 39,555 | 38,348 |
| Comparisons of match index and last index; with an empty replica | 12,332; 3,239 | 19,229; 5,028 |
| Match index beyond the replica's log | 0 | 0 |
| Append rejections per rejoin: mean, maximum | 3.6, 9 | 3.4, 7 |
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

**A transfer to the delayed node stopped writes.** Its lag in bytes was small, so the transfer started, refused proposals for
500 ms, timed out, and would be retried after 2 s. In a unit test, one attempt refused 50 of 100 proposals. The leader now keeps
accepting them until the target has synced the log as of the start of the transfer, and refuses none in that test.

## The scenario can fail

Each mutation ran on five nodes with 10 partitions of 3 replicas.

| Mutation | Failure |
| --- | --- |
| Append responses skip `checkIdentity` | Round 0: a node dropped 3 stale messages and had received 17. No match index of a new replica moved, since progress is also keyed by `ReplicaID`. |
| The same, and progress is looked up by `NodeID` | Round 0: match index 42 for a replica with last index 0. |
| A stale response is counted and then handled | Round 1: the match index of a killed replica rose from 0 to 255. |

The third mutation passed twice. The first checks looked at a wiped replica only while its successor was in the same group, and
in those runs they saw no such group. The check now starts at the kill.
