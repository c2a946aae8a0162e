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
