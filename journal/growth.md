# Growing to 1,000 nodes

## Problem

1,000 one-core machines should run 10,000 groups of 5, with the controller under half a core. A round trip costs such a machine 150 to
200 µs, so I counted frames first, with `BenchmarkGrowth` in `internal/core/control/cluster`. The controller leader's idle traffic was 100 frames
per second for every 10 nodes. That would be a whole core at 1,000.

The busiest of 400 simulated nodes with 4,000 groups, one seed:

| Phase | Frames before | After | Change that explains most of it |
| --- | --- | --- | --- |
| 10 s idle | 40,480 | 4,752 | Leases and relayed calls |
| One rebuild | 3,665 | 1,154 | Polls along the tree |
| Loss of the controller leader | 4,378, and 380 dials | 1,771, and 18 dials | Leases |
| 10 s without a controller | 56,206; 40 dials per node | 30,649; 3 dials per node | About 16 nodes probe per round |
| All restart | 79,325, and 1,157 dials | 12,913, and 218 dials | Leases and paced sources |
| All join at the same instant | 12,951 in 0.4 s | 39,760 in 2.9 s | Paced sources make this slower |

The changes were built together, so the last column is my reading and not a separate measurement.

## Liveness without a link to every node

| Option | Outcome |
| --- | --- |
| Slower heartbeats on the leader's links | Not built. It slows detection, and a new leader still makes 1,000 TLS handshakes. |
| About 32 monitors that hold the links | Not built. It needs a second tree, and one more link per node. |
| Suspicions alone | Not built. Nobody suspects a node that fails together with its peers and its source. |
| **Suspicions, and a lease that reports renew** | Reports and polls use the existing tree. The leader dials only nodes in doubt. |

A node that only the leader cannot reach now stays live. One that fails with all its observers is noticed after 15 s, or by the next status.

## Work that grew with the cluster on every node

| Cause | Before | After |
| --- | --- | --- |
| Each change rewrote the view | 1.8 MB | The deltas since the last whole view, at most 230 kB |
| Group rows were encoded by reflection, once per watcher | 17 ms per view | 3.6 ms, once |
| Deltas did not survive a restart | Whole views after a restart | Deltas |
| A node without leader hints asked members of every group | Up to 1,000 dials per Metadata request | At most 20 per second |
| Each Metadata response was built anew (`BenchmarkMetadata`, with the client) | 15 ms | 5 ms if nothing has changed |

## What the real runs found

1,000 secured processes on 21 machines formed a cluster at the first attempt. [Measurements](#measurements) has the figures.

- **Links returned by other ways.** Any call that used an existing link to the leader kept it open, and a node between two sources dialed
  the leader. Creating the topic left it with 289 connections. Calls now wait for a source, and repeated polls dial 4 nodes instead of 16: 89.
- **Status was half of the controller's load.** `bench` polls it if `CHURNLOG_ADMIN` is set. I had blamed the reports, and batched
  relayed calls, which only lowered 24.8% of a core to 23.0%. Without the polls it was 11.0%. Each is one run. Batching stays because it bounds
  the packets, whose cost outside the process I did not measure.
- **Slow first packets unbalanced the tree.** I delayed the first packet on each simulated route by up to 3 s. Dials timed out, nodes returned to
  the source of their join, and one of 400 kept 133 links. A node now keeps its source until the next has answered: 22. A restart of all nodes
  was then healthy 3.9 s after the last start.
- **Churn raised p99.9 from 72 to 264 ms.** The target is 1.5 times. Part of it is the clients, whose send lag had a p99.9 of 108 ms.
  franz-go stops its whole consumer session when one partition moves (`migrateCursorTo`), and then reconnects. On 150 nodes, a rebuild opened about 780
  connections with one reader and 190 without. But on that one saturated machine, p99.9 rose without the reader too, from 90 to 770 ms. My run without
  readers on 1,000 nodes missed its start time, so the servers' share is not known.

## What failed

- 1,000 complete nodes need over 21 GB in the simulator, and did not finish in 11 minutes.
- 500 secured processes on one 8-core machine form a cluster in 15 s, but collapse when 5,000 groups are created, and had not recovered after 2 minutes. Links
  time out, and each redial costs a TLS handshake. A node has 1.6% of a core there, so I left it.

## 10,000 nodes

`BenchmarkEmulatedCluster` runs five complete voters. The other members are rows that send reports and complete moves at once, so the tree,
soft state and status are not covered. The first limit is the planner, which rebuilds its model of all groups for each plan: about 0.3 s, so that
with its pause a step of a drain starts every 1.4 s. Next come the 19 MB view, which takes 1.4 s to decode at each start, and 2,000 reports per second.

## Known costs

- `move list`, and the progress display of `--wait`, make the leader dial the members of all moving groups: 90 to 150 connections during six rebuilds.
- `upgrade status` and `recover plan` dial every node.
- After a restart of all nodes, the leader keeps the watchers that chose it before its election, about 24.

## Measurements

The nodes ran with `--secret-file` and `GOMAXPROCS=1` on up to 21 virtual machines of 8 cores, in three zones, with 2 ms added to each round trip.
Each figure is from one run of a new cluster. CPU times exclude the machines' user-space network tunnel, and the machines differ by up to 2x.

| | 12 nodes | 120 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| Partitions of 5 replicas; time to create them | 120; 0.2 s | 1,200; 0.5 s | 10,000; 8.0 s |
| Idle CPU, % of a core: mean, controller leader | 1.5, 1.5 | 1.5, 2.0 | 0.8, 4.4 |
| Peer connections: mean, highest, controller leader | 9, 10, 10 | 10, 21, 12 | 7, 40, 12 |
| Draining a node without records, CPU time: mean, controller leader | 230, 173 ms | 152, 219 ms | 72, 211 ms |
| The same, bytes on links | 75, 116 kB | 44, 112 kB | 42, 234 kB |
| Until a change reaches every node: a move; a topic's settings | 8-12; 7-9 ms | 13-21; 16-21 ms | 22-31; 82-107 ms |
| CPU time per Metadata response, while 50 clients ask one node | 0.2 ms | 0.6 ms | 3.7 ms |

Rebuilds add connections: a node has 32 peers after each of 1,000 has been rebuilt about once.

| 1,000 nodes | Result |
| --- | --- |
| Empty nodes start within 10 s | Balanced 12 s after the first start |
| All restart within 10 s, after SIGKILL; as after a reboot | Every partition acknowledges an append 1.1 s; 1.4 s after the last start |
| Controller leader at 8,000 appends/s | 11% of a core; 30% during rebuilds, with 20 clients that poll the status |
| Append p99 and p99.9 at that rate; during six rebuilds | 49, 72 ms; 171, 264 ms. No record was lost. |
| Worst delay: rebuilds; SIGKILL of the controller leader | 754 ms; 713 ms |
| `verify` | 15 GiB in 37 s |

48 nodes shared each disk and tunnel, so these latencies do not predict those of separate machines.

### Clients

A franz-go client on one thread, with a producer and a reader for 200 of the partitions, used 0.6 of a core at 2,100 appends/s, and all of it at 10,900.
A reader cancels all its fetches when one of its partitions changes leader, and then connects to each of its brokers again.

### The controller with 10,000 members

The controller group alone, with emulated members, in one simulated process. Times are real, and are summed over the five voters.

| | 1,000 nodes, 10,000 groups | 10,000 nodes, 100,000 groups |
| --- | --- | --- |
| 10 s of reports | 0.2 s | 1.7 s |
| One rebuild | 0.14 s | 2.5 s |
| Longest task of that rebuild | 13 ms | 286 ms |
| View: size, decoding | 1.9 MB, 0.1 s | 19 MB, 1.4 s |

The first limit is the planner, whose time is proportional to the number of groups.
