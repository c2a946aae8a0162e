# The consumer protocol

## Problem

Kafka plans KIP-848 as its default, and a client that is set to it could not consume at all.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| The key of a partition | Topic ID and index, as clients name it, beside the ID of its offset | Only the Raft group's ID: a node with a stale view could not translate a reported partition, and its omission would read as a release |
| Member epochs | One more for each change of that member's partitions, also for the start of a revocation | Kafka's, which follow the target. Every member then writes once per rebalance, and a delayed report from before a grant can pass for a release |
| A heartbeat with the previous epoch | It gets the current assignment, and changes none | Kafka's subset test: it fences a heartbeat without partitions, which franz-go repeats unchanged after NOT_COORDINATOR |
| A heartbeat without a change | No command. A confirmation only if the answer has an assignment or an error | A ticket for each: two round trips every 3 s |
| A subscription that equals the stored one | It takes a ticket, and a command while another heartbeat's is open | A read: an abandoned other subscription, or a leave, could follow it, and no client sends its subscription again |
| Targets | Planned off the loop by the leader, and sent as the changed members. One applies after later joins too | Requiring the current epoch: a stream of joins would postpone every target |
| A new leader | It plans again, but proposes nothing if a hash of the inputs is equal. It first updates a view that is older than the target's | Trusting the assignor to be idempotent: its passes are bounded |
| The heartbeat interval | 200 ms for a member that waits. For the others the time since the last rebalance, from 0.5 to 3 s | Long polls: they would delay the commits on the same connection |
| Classic members | They join a group of the new type, and the server assigns their partitions | Only an empty group changes its type: a rolling restart would then stop Java and librdkafka with a fatal error. Converting back: a second conversion, for no other behavior than the choice of the assignor |
| Describing | DescribeGroups answers too, in the classic formats | Kafka's GROUP_ID_NOT_FOUND: lag tools, the admin API and the offset reset would each need a second path |

## Mutations

The simulator's check `ownership` ran on the first 200 seeds, of which about 30% have the workload.

| Mutation | First failing seed |
| --- | --- |
| A grant ignores the owner; a release needs no report | 16, 16 |
| A heartbeat with the previous epoch changes the assignment | 95 |
| A commit may have any earlier epoch; only the current one | 16, 16 |
| A plan without a change increments the epoch | 16 |
| Heartbeats extend no session | 16 |
| New topics cause no plan | 32 |
| A conversion drops the classic assignments | 61 |
| A join without a change ignores an uncommitted leave | 97 |
| Heartbeats take no ticket | None. `TestAbandonedLeaveDoesNotRemoveTheMemberThatHasJoinedAgain` fails |
| A new leader plans from an old view | None. `TestNewLeaderWithAnOldViewKeepsTheTargets` fails |

## Measurements

`go test -run '^$' -bench Rebalance -benchtime 3x ./test/e2e`: 3 nodes, 400 partitions, franz-go, on 32 cores with a load average near 90. One run, with the mean of three
joins and three departures. The limit is about one heartbeat interval of 3 s in every protocol, because a member learns of a change only from its next heartbeat.
So the times depend on the phases of the heartbeats, and three samples do not separate the protocols.

| Members | Protocol | First assignment | Join | Departure | Partitions revoked, per join and departure | Their summed time without an owner |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | Eager | 1.15 s | 2.0 s | 2.0 s | 800 | 209 s |
| | Cooperative | 1.08 s | 2.0 s | 1.5 s | 200 | 205 s |
| | Consumer | 0.78 s | 2.4 s | 2.4 s | 200 | 168 s |
| 300 | Eager | 1.90 s | 2.2 s | 2.2 s | 800 | 548 s |
| | Cooperative | 1.81 s | 2.4 s | 1.6 s | 2 | 2.3 s |
| | Consumer | 1.39 s | 2.0 s | 1.3 s | 2 | 1.4 s |

`BenchmarkUniformAssignor` adds one member: 2.6 ms for 300 members and 2,200 partitions, 35 ms for 2,000 and 37,500, and 133 ms for 50,000 under 100 overlapping subscriptions. That runs off the loop.
On the loop, `BenchmarkFullConsumerGroup` needs 35 to 87 ms to apply a first target of 60,000 partitions and one grant. A steady heartbeat takes 1 µs with 30 partitions, and 0.2 ms with
60,000. The latter took 2.5 ms while `slices.EqualFunc` compared the partitions.

Beyond the tests of `make test-clients`, these passed once: the three clients under restarts and stalls; their transactional pipelines with paused and killed workers; and all ten
classic clients as members of such a group during rebuilds. librdkafka's test 0045 fails, because it expects the topics of a regular expression in a second assignment, and gets them in the first.
