# Listing consumer groups

The problem: during a removal, ListGroups returned a part of the groups and no error. Each node listed the shards that it
believed to coordinate. A shard that moved between two answers, or about whose leader two nodes disagreed, was in neither.

A client asks each broker of one Metadata response. Java and franz-go remove duplicates, but the protocol does not require it.
Java repeats a refused request at the same broker and keeps the other answers, so refusing during a move repairs nothing.

| Option | Result |
| --- | --- |
| Every node lists everything | Complete, but one call costs 16 shard reads per node, and a client that concatenates always shows duplicates. |
| A node also lists the shards that it coordinated recently | Leaders move all day, so duplicates are the rule. A shard is still missed if its old node has left the Metadata and the new one does not know yet. |
| Shards are divided by a hash over the members | Every join gives shards to a node that cached Metadata lacks. |
| The oldest node lists everything | Chosen. Joins and leader changes do not matter, and a draining node keeps listing beside its successor. |

The choice comes from a view that the controller has confirmed, because nodes can disagree about liveness for long. Liveness
matters only to the node that omits the lister from a Metadata response. The client asks that node too, so it lists everything itself.

That argument fails for a response that omits its own sender. A lister that has received SIGTERM relies on its announcement
reaching one other node before the client does. It announces before it hands over its leaders, and omits itself only afterwards.

With 40 groups on 6 nodes that were removed and added again in turn, one run of 40 s each:

| Build | Removals | Incomplete in Java 3.9.0 | Incomplete in franz-go | With duplicates | Errors in franz-go |
| --- | --- | --- | --- | --- | --- |
| By coordinator | 32 | 12 of 462 | 32 of 654 | 5 | 0 |
| Oldest node | 36 | 0 of 233 | 0 of 254 | 6 | 12 |

One node now reads the 16 shards in turn, so a call takes longer. franz-go refreshed its metadata every 10 ms here. In a second
run its 6 errors were all "unknown broker": it had dropped the removed node during the call.

## Details: Listing

Clients send ListGroups to every broker and combine the answers. The oldest active node that has a replica lists all groups,
and newer nodes list none. A node also lists all groups if it cannot reach the controller, or if that node was down or
departing within the last 10 minutes, and for 10 minutes after its own restart or rebuild. A Metadata response that omits that node names its sender.
A group can then appear in several answers. Java and franz-go remove such duplicates.
`consumer-group list` and the dashboard read every shard once.
