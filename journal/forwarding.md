# Forwarding requests to the leader

## Problem

Several clients cannot take a refusal ([handover](handover.md)), so a node has to serve partitions that it does not lead. That
must also work after its removal, when peers refuse its link, and it must not duplicate or reorder the batches of producers
without sequence numbers.

## The channel

| Option | Verdict |
| --- | --- |
| Calls on the link | Retirement closes the link, which leaves the calls in flight with unknown outcomes. Records for readers would also queue in front of Raft messages. |
| Retire a node only after its clients have moved | `node remove` would depend on clients, and on the node being alive. |
| Proxy to the leader's Kafka port | Responses are ordered per connection, the simulator does not run that layer, and the node would need a user. |
| **A connection of its own that belongs to no peer** | Chosen. |

Only the last was built. The leader treats the origin as a client: it keeps nothing under its `NodeID`, and accepts proposals only for
partitions. A request from an earlier incarnation is then no more dangerous than a late request from a client.

## Order

The hard case is a refusal that crosses the next proposal, while the leadership returns in between. Sending the expected term does not
cover it, because a leader can refuse and then accept within one term, as after an aborted transfer. Instead each proposal says how many
responses its sender had received, and the leader refuses one that follows a failure which the sender had not seen. That count also
tells the leader when to forget the failure.

## Reads

The plan was a read index from the leader, and a wait until the local replica has applied it. A drained node has no replica, so a proxy
was needed anyway. Now the leader always supplies the offsets, and the records too unless the local replica already has the first one.
No read waits for a follower, and a backlog does not cross the network.

## Cost on the leader

Produce 9 and later call the replicas directly, as before. Older versions pass through the router even when the node leads, so that a later
refusal finds them in order. `BenchmarkLocalProposal`, 16 partitions per request, three runs: 40-47 µs and 117 allocations directly,
40-55 µs and 151 through the router. One call for all 16 would save most of those allocations, but a slow partition would then delay
the other partitions' proposals from every connection.

## Can the checks fail?

Unmodified, 4,500 simulator seeds and 195 s of the fault harness, with 94,000 forwarded proposals, found nothing.

| Mutation | Failing seeds of 200 | Fault harness, 45 s |
| --- | --- | --- |
| Repeat a proposal after an unknown outcome | 123 | 5 duplicates |
| Report a lost connection as a refusal | 64 | not run |
| Take the high watermark from the local replica | 79 | 938 stale reads |
| The leader ignores the previous failure | 1 | not run |
| Queue refused proposals behind new ones | 0 | not run |

The simulator's producers send too rarely to hit the last two reliably. `TestProposalSentBeforeARefusalArrivedIsRefusedByTheNewLeader`
constructs the first. `TestAppendsKeepTheirOrderWhileEveryNodeIsDrained` appends every 0.5 ms, and fails in every seed with the second.

The first test of an idle long poll failed because the simulated network did not count the header of an empty frame, which is the heartbeat.

## Details: Forwarding

| Limit | Value | Effect |
| --- | --- | --- |
| Heartbeat: a frame, which may be empty | 200 ms, both ways | |
| Silence; incomplete handshake | 1 s, or 3.3 s before the dialer's first frame; 7 s, or 1 s with a suspected node | The connection is closed. Calls that were sent fail with `unknown_outcome`. |
| Calls that wait for the handshake | 400 ms | They fail with `unavailable`. Requests ask other members until the leader's handshake ends. |
| No call | 5 s | The dialer closes the connection. |
| Unanswered proposals, reads and watches per node | 96 MiB | Proposals and reads are refused. From half of it, watches are answered at once. |
| Unsent responses per connection; reads that wait for the disk per node | 16 MiB; 1,024 | Reads are refused. |
| Unsent responses per node | 96 MiB | Reads that return batches are refused. |
| Batches per read | 1 MiB, and one batch of a reserved size | |

## Details: Forwarded appends

A request looks for the leader for 1 s plus ten round trips to the farthest member, at most 5 s, from the partition's first refusal. Later requests get one attempt, so a partition
that stays without a leader delays the others on a connection only once.

## Details: Forwarded reads

The leader confirms every forwarded read with a quorum and supplies the high watermark, so the read is linearizable. The
records come from the node's own replica if that has them, and otherwise from the leader, at most 1 MiB per request.
A larger batch takes a second round trip. A node reserves at most 64 MiB for such requests.

A forwarded long poll waits on the leader. When a record arrives it returns without it, and the client asks again. The
client may have moved during the wait, and some would then deliver the record twice.
