# Abandoned requests

The problem: committed offsets went backward while a coordinator was drained, and a commit that had been answered with
NOT_COORDINATOR replaced a later one.

## The cause

Nodes never repeated a commit, so the second copy had to come from the client. franz-go closes its connections to a broker
that a Metadata response omits, and repeats their requests elsewhere. The drained node was meanwhile still looking for the
shard's new leader with the first copy.

On 6 nodes, 8 sequential committers in one franz-go client that refreshed its metadata every 10 ms made 4,098 commits during
69 drains. The client abandoned 51 in flight, and 4 fetches returned an older offset. With tickets, it abandoned 32 of 3,394 during 61 drains,
and no fetch did.

With 5 s of delay, simulated nodes showed the same fault for DeleteGroups, OffsetDelete and the join of a static member, which
fenced its own retry. DeleteRecords up to the high watermark and the requests to the controller had it too.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| A deadline in the request | It compares clocks, and the first case took 100 ms, far below any deadline. |
| Cancel the request when the client closes | The cancellation is as late as the request. |
| Refuse a lower offset | Resetting a group is legitimate. |
| Send the version that the node last saw, and compare it when applying | After a conflict the node must read and send again, so it needs the client check anyway. A later request that changes nothing raises no version. |
| Order the offsets by a stored ticket, and skip older writes | No request is ever repeated, but every offset grows, the stored format changes, and deletions need tombstones. |
| Never forward commits | kafka-go and kafkajs fail commits while a coordinator moves. |
| Tickets in the leader's memory | Chosen. No stored format changes, and the controller uses the same package. |

The price is a second round trip to the leader, with no quorum and no sync. A client of the leader itself pays no network time.

The check of the client asks the kernel (`POLLRDHUP`). The connection's reader would be late after a pause of the process, and
does not read at all while its pipeline is full.

A ticket revokes only those for the same partitions or member. With one scope per group, clients near the leader would starve
the distant ones. That remains possible for two writers of one partition, where a node cannot tell the second from a retry.

Appends get no ticket. It would add a round trip to the append path, and a late append replaces nothing.

## Why no check found it

Linearizability lets an operation of unknown outcome take effect at any later time, and the checker had a test that required it
to accept this. No client in the harness or the simulator gave up on a commit that was still in flight. With both changed, a
harness run of 50 s (`rejoin`, `rebuild`, `delay`) reports 11 `late-commit` anomalies on the old binary, and without tickets
simulator seeds 1 and 3 fail.

## Details: Abandoned requests

A change that is refused because of the state of its topic or user, such as the deletion of an absent topic, also revokes the earlier tickets.
Its answer reflects every earlier change of that object. Reads, trims and malformed requests revoke nothing.
The controller withholds a ticket for at most 2 s in favor of one with priority.

## Details: Abandoned requests

A client abandons a request when it gets an error or closes the connection, and then continues through another node. A node
therefore forwards every change in three steps, which compare no clocks:

1. It reserves a numbered ticket at the shard's leader.
2. It checks that the client still waits, and still has its credentials.
3. It sends the request with the ticket. Accepting it revokes the earlier tickets for the same partitions or member.

A ticket also ends after 2 s, or with the leader's term. The node then starts again while its client waits. The second
ticket has priority: later requests for the same partitions or member wait for it.

A client counts as waiting while its socket is open, with three exceptions:

- The change had arrived when an earlier request on its connection got NOT_COORDINATOR or timed out. Some clients then continue
  elsewhere and keep the connection open.
- The change is a commit, join, sync or leave, and one of these, a heartbeat or an OffsetFetch has ever failed on its connection
  with NOT_COORDINATOR.
- The node has neither read all input nor written anything for about 1 s, as in a pause, and 32 KiB have arrived. A full
  receive buffer hides a close.

Such a change gets a retriable error, and the node then closes the connection. Reads and appends are served until then.

## Details: Admin connections

A change is dropped if its client closes the connection, or pipelines over 48 KiB behind it, before the node has submitted it.
A node closes the connection after it has answered a change with status 503.

## Details: Outcomes for consumer groups

| Case | Outcome |
| --- | --- |
| The leader had accepted a commit when its node, quorum or connection failed | NOT_COORDINATOR. As in Kafka, the commit may take effect, but not after a later one. |
| A client closes its connection without waiting for the response | A commit may be dropped. A member's LeaveGroup is executed. |
| The round trip from the node to the leader exceeds 2 s | NOT_COORDINATOR, without effect. |
| The network delays a client's close; a client gives up without an error and keeps the connection; or it gives up within 1 s, behind a full receive buffer | Not covered: a commit has no deadline or sequence, so the node cannot tell that request from a new one. |

For each change, a node reserves a *ticket* at the shard's leader, checks that the client still
waits, and only then sends the change. Accepting it revokes the earlier tickets for the same partitions or member. If the client may have left, as after an earlier NOT_COORDINATOR on that connection, the change gets a
retriable error and the node closes the connection.
