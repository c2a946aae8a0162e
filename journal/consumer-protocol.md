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
