# Timing the stages of requests

Membership changes multiplied p99.9 by 4 to 42, and most peaks in this journal end with "not traced". Nodes exported one histogram
for a whole Produce request, and sums for the admission queue and the commit. A sum hides a tail: 20 stalls of 300 ms
move the mean of a million appends by 6 µs.

## What a node keeps

| Option | Why not, or why |
| --- | --- |
| One histogram per stage | Exported, because Prometheus needs it. But the p99.9 of the stages belong to different requests, so they do not add up and do not explain the p99.9 of the whole. |
| Tracing one request in 100 | A node answers 2,500 requests/s in the reference run, so a stall of 50 ms would leave one sample or none. |
| Go's execution trace | Not measured. It has no notion of a request or a partition, and someone must start it before the stall. |
| **The sum of each stage, per bucket of the total latency** | Chosen. It gives the mean stages of any range of quantiles, and can be added over nodes and subtracted over time. It takes 160 × 13 numbers per API. |

The stages of a proposal overlap: the leader syncs while the followers do. They are cut where the leader's sync ends, so
`replication` is only what the followers took longer. `wal_sync` includes the wait for the previous sync and for a core. On three
overloaded cores it averaged 2.0 ms where the sync itself took 0.7, so read it beside the row "WAL sync" of the same table.

The first version counted the pause of a backlog reader as latency. Those pauses of 200 ms were then the whole tail of Fetch, and hid the
confirmations. Long polls and pacing are now stages, but no part of the latency.

A rehearsal with librdkafka showed every append as `forward`. Its appends pass the router even on the leader, and the router's
copy of the proposal kept the times. The runs with `bench` had not shown it.

Each loop has a recorder with one mutex. Shared atomics would be 16 contended cache lines per request. That was not measured.

## What ran beside a request

Hooks at the start and end of each copy, checkpoint and deletion would touch five packages. Instead a monitor samples counters
that exist anyway. A timer of 20 ms would wake an idle node ten times as often as it does now, so finished requests
trigger the samples. A long request overlaps more samples than a short one, so "beside 40% of the slowest, 1% of the time" overstates a short activity
such as a collection. The list has only the activities of the request's own node, and a slow `replication` has its cause on a follower.

## Cost

`perf record -e cpu-clock -F 5000 -g` for 6 s on one node with two cores of a busy machine, under `bench/node`. The figure is the share of
samples below any function of the timings.

| Workload | First version | Syncs noted per replica | Requests/s |
| --- | --- | --- | --- |
| `batches`: 24 one-record batches per request | 2.5% | 1.1% | 4,900 |
| `requests`: one record each, saturated | 3.0% | 2.9% | 36,000 |
| `light` | 2.3% | 2.2% | 2,200 |

- Marking each proposal when the WAL became durable cost a cache miss per batch, 1.4% by itself. The replica now notes the index and time of each sync, and the commit looks them up.
- Passing an iterator over the partitions allocated for each request. Without it, `BenchmarkTraceProduce` went from 425 to 230 ns, in one run each on a busy machine.
- The profile overstates the cost. 230 ns are 0.8% of a request of 30 µs. The rest is mostly the first access to a request after 20 ms in the queue, which the next statement would pay instead.
- A later profile had 1.1%, 2.9% and 2.6% for the three workloads, and 1.4% for eight nodes with readers at 10,000 appends/s. Two changes gained nothing and were dropped:
  adding 32 traces and 256 sizes to the totals together, and letting the core loop write only one cache line of a trace. With both, `requests` had 3.3% and `light` 2.6%.
  The misses moved to the buffers. So the aim of 2% holds for the reference load, and not for one-record requests without readers or peers.
- On 120 machines under the reference load, the timings had 0.9% of the profiles of five servers.
- **For saturated one-record requests the profile understates the cost,** contrary to the guess above. It shows 3.0%. Two nodes of two processors ran at the same time on the same cores, one of them built without the timings.
  The other took 4.5% more CPU time per request (16 pairs, standard error 0.6). With the clock reads in both, but nothing recorded in one, the difference was 1.8% (12 pairs, 0.6). So the clock reads and their stores, of which the last falls on
  a request that has left the cache, exceed the aim by themselves. Only timing a sample of the requests would meet it, and that would miss most of the slowest ones.

## The busiest topics

`top` could poll every node, but a poll opens a link to each, and a rebuilt node has forgotten its part. Nodes instead add their
usage to every fifth report for the dashboard's history, which travels along the tree. The controller's members keep it encoded,
in 10 s windows for 2 minutes and then in 2-minute windows, because 180 windows of an estimated 4 kB would add a quarter to the 3 MB heap of a small node.

| Step, every 10 s | First version | Now |
| --- | --- | --- |
| A node with 10,000 busy partitions | 37 ms on the loop | 10 ms on another goroutine, and names for only 20 partitions |
| The controller leader of 1,000 nodes | Sorted 100,000 partitions; not measured | 2 to 4 ms on the loop |

The first row would have been the p99.9 of such a node. No test showed it; `BenchmarkMeasureUsage` did.

The history began at the cluster's first tick, so `top` omitted a window that this tick ended. That could lose the first 2 s of a new
cluster, and made a test look flaky under load.

Over 10,000 node events of `churnlog-soak bloat` the heap grew by 5.4%, within its limit. The run failed on the number of series, 3,213 to 3,543,
because a node exported an I/O loop only after its first use. It now exports every loop from the start.

## The dashboard's faults

| Symptom | Cause | Fix |
| --- | --- | --- |
| Events vanish with the controller's leader | Each member observed events by itself, and missed those during its own pause | The leader sends its events to the others, which drop repetitions |
| "Writes failing" during a topic's creation | A new group counts as leaderless until its first election | The write status omits groups that are being created |
| Topics shows leaderless partitions after SIGCONT | The node counts its peers as down until it has redialed, and only the overview waited for that | Both wait up to 1 s before they show a new outage. With a request during a pause of 4 s, 9 of 30 pages were wrong before, and none of 30 afterwards |
