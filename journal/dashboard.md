# The dashboard's data

Times in this entry come from an 8-core machine with a load average above 60, so they are noisy and too high. Counts and
sizes are exact.

## Latency history

The chart has to exist before somebody opens it, and to cover the rebuilds that it is meant to show. Quantiles of nodes
cannot be averaged, so whole histograms have to meet somewhere.

| Option | Result |
| --- | --- |
| The browser or the serving node polls all nodes | No history at first, or none of retired nodes. 1,000 calls per refresh. Not built. |
| Commit points to the metadata | A view change on every node every 2 s, and a stored format. Not built. |
| Each node of the tree merges its children's histograms | The fewest calls at the leader, but one interval of delay per level, and the load per node cannot be merged. Not built. |
| Each node calls the controller leader | Built first, when the leader had a link to every node anyway. Once it no longer had, these calls raised its peers from 8 to 39 among 40 nodes. |
| The same calls, relayed along the tree | Chosen. The leader keeps 8 peers. |

A node delays its report by up to 5 ms per member, so large clusters batch. With 1,000 simulated nodes under load for 30 s, the
leader received 192 reports per second and had 24 peers, and the newest point was 7 s old. All 150,000 requests were counted
once. 20 of them were late, and counted in the following interval. Recording a Produce request takes 60 ns with the clock read.

History on the leader alone would vanish at each rebuild of that node, so all members of the controller group hold it. Each
of them observes events by itself. If only the leader did, its own crash and a loss of the majority would be missing.

The first version kept an hour. That computes to about 0.2 MB, and the soak test's heap has only that much left below its
limit of 10% growth. 30 minutes with 32-bit latencies need less than half.

## Large tables

Filtering and paging on the server would make responses small, but each keystroke a request that no other viewer shares.
It was not built, because the simple design was fast enough: four fixed documents, each collected once per refresh interval,
and one page of rows in the DOM.

| Generated data: 1,000 nodes, 10,000 groups | Compressed | Node: build and encode | Browser: parse, update and layout, median of 9 |
| --- | --- | --- | --- |
| Overview | 71 kB | 9 ms | 53 ms |
| 1,000 moves | 22 kB | 4 ms | 11 ms |
| Topics and partitions | 135 kB | 30 ms | 27 ms |
| 1,000 consumer groups | 24 kB | 7 ms | 14 ms |

Sorting the partitions took 10 ms, and filtering them 20 ms. The calls to other nodes are not in these figures. A status
polls every node, which is why the refresh interval grows with the cluster.

## Credentials

The browser's own HTTP Basic dialog needs no login page, session or cookie, and the check of a request's origin already
stops other pages from using the cached credentials for a change.

## Log limits

Limiting by message would need a bound on the table, because `net/http` puts the client's address into its messages, and a
full table would then hide a new error. The limit is per call site instead. The earlier limiter of the Kafka server allowed one
warning per second of any kind, so refused logins could hide a failed read, and it counted nothing.
