# Distributing metadata and soft state

## Problem

Every node needs the metadata, and the addresses, liveness and leaders that it gives to clients. A move waits for the view
to reach its target, so the delay must be milliseconds. The soft state must also spread while the controller has no quorum,
because electing a controller leader needs the addresses. Small machines handle only some thousands of packets per second.

## Options

Only the last was built. The costs of the others are computed.

| Option | Messages per change, 1,000 nodes | Drawback |
| --- | --- | --- |
| The controller leader pushes to all | 1,000 from one node | Stops with the controller, and one core sends everything. |
| Flooding over the existing links | about 16,000 | Every node receives 16 copies, and a drained node has no links. |
| Periodic gossip with random peers | 1,000 per round, also when idle | Ten rounds of delay, or a high idle cost. |
| Watch any neighbor that has recent controller contact | 1,000 long polls | After its source leaves, a node can choose its own descendant, and the cycle lasts until a timeout. Nodes leave all day. |
| **Watch a random node of lower rank** | 1,000 long polls | At most one more link per node. |

Rank prevents cycles without any messages, and needs no leader. A fixed k-ary tree was rejected because one retirement
shifts the positions of all later nodes. With a random choice, only the watchers of a departed node choose again.

Controller contact is a counter that must keep increasing. An age would not do: each hop restarts it late by the link's
delay, so a cycle of slow links could keep it fresh. A node without contact keeps its source and sends small probes,
because a change of source exchanges the whole soft state, and during a controller outage no source is better than another.

## Measurements

Simulated network with 0.1 to 0.5 ms one-way latency, 400 partitions of 5 replicas, one run per size. Times are simulated
and exclude CPU time, so they count hops and timers.

| Nodes | 12 | 120 | 400 |
| --- | --- | --- | --- |
| From a commit until every node has the view | 1.3 ms | 1.8 ms | 2.2 ms |
| Most watchers on one node | 4 | 13 | 20 |
| All restart: every partition has a leader | 305 ms | 305 ms | 305 ms |
| The same with all addresses new | 305 ms | 305 ms | 305 ms |
| Choices of a source per node, after each of the two restarts | 1.6; 5.1 | 1.1; 9.4 | 1.2; 10 |

300 ms of the restart is Raft's startup delay, so finding the new addresses costs nothing extra.

## What failed

- Leader hints leaked in 4 of 30 seeds. A replica outlives its deleted group until the view is durable, and in that interval
  it recorded its leader again. All hints now pass the same retirement check.
- A node without a view probed only its join addresses, and the first node of a cluster often has none.

## Known costs

Both were [removed later](growth.md).

- Deltas are kept in memory only. When all nodes were killed within 2 s of a change, their stored versions differed, and about
  one full view per node was transferred (427 at 400 nodes).
- The controller leader keeps a link to every member for liveness: 5 heartbeats per second and node in each direction. That has
  not been measured on 1,000 machines. If it is too much, suspicions from the soft state can select the nodes to dial.

## Details: Creating and joining a cluster

`init` first probes every `--join` address for up to 2 s. It is refused if this node or one that answers has a cluster,
or if `--cluster-id` is set. It is also refused if a lookup or a handshake fails, or if half of the addresses are silent.
It cannot see a cluster whose nodes are all stopped. The node writes the first view and
then its identity, so a crash leaves either an empty node or a complete cluster. `init` returns 400 ms later, when the
nodes that were waiting have joined. Run it on a node that their `--join` lists name, or they cannot find the cluster.

An empty node probes up to 8 of its `--join` addresses every 200 ms, or only one while 8 probes are unanswered, and resolves
their names again after each pass. It does not poll another empty node. It keeps a long poll on up to 8 of those, which answer
once they have joined, and with 8 pending it probes one more address per second. An unanswered probe is repeated after 1 s, doubling to 8 s.

The first member that answers forwards the join to the controller, and names the node that supplies the first view.
After four joins in a row without the controller's answer, the node
tries once a second. The request carries a random token that is already on disk, so a repeated join returns the same node ID.
Without a controller leader, the member looks the token up in its own view. That ID is provisional until the controller confirms it.
Until then the node hosts only its replica of the controller group, and is not ready.
If it turns out to be retired, the node repeats the join. In cluster version 3, the view keeps the tokens of the last nodes that were
retired without a report to the controller leader, at most 32 and about one per member. Their joins return the retired ID, and the node exits.

While none of its `--join` addresses belongs to a live member, a controller voter probes one every 3 s. An empty node there joins through
that voter if their lists have a common entry. So all machines in the list can be rebuilt at once.

## Details: The view

Each node holds one immutable view of the metadata and replaces it only with a higher version. A peer that is behind
receives the missing deltas, or the whole view if those are no longer kept. A node keeps as many changed rows as the view
has, and at least 128.

A view that creates or deletes one of the node's replicas, or ends the creation of one of its groups, is synced to disk
before the replicas change. Any other view is written at once, while it is already in use. A write stores only the deltas since the last whole view,
until they reach an eighth of its size. A restart runs from the stored view without contacting
the controller. If a file is lost or damaged, the node fetches a view through `--join` or from a peer that dials it, and
keeps its replicas. A controller replica opens without the file, so that group can also elect a leader and supply the view
when no node has one. The other replicas open once the view is as new as that of a peer or of that leader, and as the
last view that deleted one of the node's replicas.

## Details: Soft state

Soft state is neither replicated by Raft nor stored. Entries merge in any order, and are deleted with their node or group.

| Entry | Written by | The winner of a merge |
| --- | --- | --- |
| Presence: a node's addresses, and whether it is suspected or about to exit | The node itself, at start and before an exit. Any node may add a suspicion. | The higher generation, then the suspected entry. |
| Leader hint: a group's leader and term | Every replica of the group | The higher term. |

A node suspects a watcher, or a peer with which it shares a group, when their link fails, and any node that it fails to dial. A
suspected node that is running announces a higher generation. A working link overrides a suspicion, and a handshake overrides
the address of a suspected or unannounced node. Suspicions steer clients and the choice of sources, and make the controller dial the node.

If a leader hint is missing, or names a suspected node or a former member, a node that needs it asks two members of the group.
It opens new links for that only while it has no contact with the controller, and at most 20 per second.
The controller also commits changed addresses to the metadata, for the next restart.

## Details: Distribution

Views and soft state travel along a tree. Each node long-polls one source for changes, and sends it the soft state that it
learned elsewhere. A change is forwarded at once; a burst is batched every 4 ms. Under sustained change, a source sends
at most 500 responses per second, and a watcher 50 updates.

Nodes are ranked: voters of the controller group first, then by node ID. Voters watch the controller leader. Every other
node chooses at random among the first quarter, and at least the first five, of the live nodes that precede it, avoiding the
leader and nodes whose [network has failed](../docs/troubleshooting.md#unhealthy-nodes). It considers only its own zone if that has such a node, and after a slow dial
it prefers those to which it has a link. So the tree has no cycle and logarithmic depth and fan-out. It stays connected without a
controller leader, and the loss of a zone leaves the branches of the others intact. A node whose source fails probes two candidates, and
takes the first that answers.

The leader increments a heartbeat counter every second, which travels down the tree. A node that has seen no new value
for 2.5 s, plus the round trip to its source, probes join addresses, random members and linked nodes that are newer than its view, with a backoff from 100 ms to 1 s. It switches for 5 s to a node that has
recent heartbeats or a newer view, or to any member if it has no source. This routes around a source that is cut off.
Above 16 nodes, only about 16 probe in a round, besides the root, the voters and nodes without a view or with a new address.
Probing also reconnects a cluster in which every address has changed, provided that the `--join` addresses lead to each other.
A node that has both moved and rebooted [uses only those at first](../docs/consensus.md#lineages).
A node that restarts at its stored address waits 2.5 s before it probes, or 10 s while it has a source, unless it is the root of the tree.

## Details: The controller

Requests and reports travel up the tree, until they reach a node that shares a group with the controller leader. The leader
therefore has about as many links as any node near the root. A voter without a link to the leader also uses its source.

A node is live while its link to the leader is up, or while it is not suspected and has reported within 15 s. The leader dials
nodes that are suspected or have not reported for 7.5 s, at most 32 at a time. A new leader starts all downtimes at zero.
A live node can still be [unhealthy](../docs/troubleshooting.md#unhealthy-nodes), and then counts as down for placement.

Each node reports its disk usage, its links, its [load](../docs/control-plane.md#balance) and, for the groups that it leads, creation, closed moves, sealing, size and append rate.
Committed facts are sent at once, and a report with the changed sizes and rates every 5 s. The controller proposes a fact until the metadata
reflects it. A node sends everything again to a new leader and after a failed call.

The controller plans after each change of the view or of a link, every 500 ms while a node is down, and within 5 s of a
change in load. Planning runs off the event loop, and each plan is followed by a pause of four times its duration, at most 500 ms if it opens moves. One
plan and one batch of reports are in flight at a time. The metadata state machine validates every operation, so a plan from an
outdated view is refused and computed again.

A move takes these steps:

1. The controller commits the move, with a new replica ID for its target.
2. The target stores the view and creates an empty replica.
3. The group's leader adds it as a learner, waits for it to catch up, and enters and leaves the joint configuration.
4. The leader reports the committed outcome, and the controller commits the report.
5. The node that lost its replica stores that view and deletes the files.
