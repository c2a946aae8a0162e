# Bloat

Nothing that a node holds may grow with past membership changes. Every structure already had a bound, but several bounds
were so far above a small cluster's needs that approaching them looked like a leak. The method is in [the manual](../docs/testing.md#soak-tests).

## What grew

| Cause | Evidence | Fix |
| --- | --- | --- |
| Checkpoints were due only by bytes: 16 MiB when idle, otherwise 256 to 512 MiB. | In a simulated store without the fix, the replay grew from 75 kB after 2 minutes to 222 kB after 6. | Checkpoint after 60 s or when idle, down to four times the live state. |
| WAL files grew to 16 MiB at any write rate, and a start reads the whole last file. | Read from the code, and confirmed by the regression test. | Size each file to last 4 to 32 s. |
| Every node kept 2,048 rows of metadata deltas, for a view of 20 rows. | The heap of four nodes went from 8.6 to 15.2 MB between 100 and 1,090 events. Part of that was a measurement error. | Keep as many rows as the view has, and at least 128. |
| The WAL allocated a second 256 KiB chunk at the first switch that met an unsynced record. | After the other fixes, 8.0 to 9.4 MB between 100 and 650 events, and 10.3 MB at 1,750. A profile difference attributed 786 kB to chunks. | Start the chunk again whenever nothing is pending. |

Age alone would checkpoint 10,000 idle replicas every minute for the sake of one active replica, hence the target in
proportion to the live state. The costs are more segment syncs under a light load, and a few allocating syncs when a burst
follows a quiet period. Their effect on latency has not been measured.

## Measurement mistakes

- `go_memstats_heap_alloc_bytes`, read after a profile that forces a collection, includes the garbage of writing that profile.
  The harness now reads the size that the profile itself records. This changed together with the delta bound, so their
  separate effects are unknown.
- Heap samples still vary by about 1 MB, which is more than the 10% limit. The likely cause is the pooled 1 MiB decompression
  buffer, which appears in profiles and survives both collections if a compressed batch arrives between them. This is not confirmed.
- Restart time followed the machine's load, from 19 to 237 ms, and says little about the node.
- Group changes during node churn took about 1.5 s each, because they waited for the group's other moves. The two kinds
  now run in turn.

Under a load average of 100 to 200 on 8 cores, events ran at 2 to 6 per second, so no run reached 10,000. Near a load
average of 40, node events ran at about 25 per second.

## The full 10,000 events

On idle machines at 6c0dc44, both runs fail on the heap alone. Its sum over four nodes, in MB, after 100 events and then
about every 1,000:

| Run | Samples |
| --- | --- |
| Node events | 8.13, 9.08, 9.05, 9.33, 9.36, 9.42, 9.50, 9.37, 9.12, 9.32, 9.70 |
| Group changes | 7.30, 7.78, 7.88, 8.05, 8.02, 8.08, 8.27, 8.31, 8.30, 8.63, 8.39 |

About half of the growth comes in the first 1,000 events. The second series keeps rising by about 20 bytes per change and
node, which may be a leak.

## What the heap profiles showed

There was no leak. The difference between 100 and 5,100 node events, summed over four nodes, was 1,009 kB:

| Cause | Size | Result |
| --- | --- | --- |
| The soft state's change log filled toward 4,096 elements. | 360 kB | It has as many as the state has entries, and at least 128. |
| The Go runtime's per-processor caches of goroutine and channel-wait descriptors, which it never frees. | 475 kB | Bounded by `GOMAXPROCS`. This is the growth that remains. |
| Caches that the harness's first `/metrics` and JSON requests initialized after the baseline. | 147 kB | The harness reads every page before a sample. |

A Raft log also kept the array of its last burst of configurations, 90 kB on five nodes.

## Removing the allowances

| Quantity | Cause | Fix |
| --- | --- | --- |
| Directory bytes, files | The WAL had one to three files, sized for past load. The scrub cursor appeared after a minute. | An idle WAL converges to two files of 256 KiB. The cursor is created at the first start. |
| WAL bytes | Up to four times the live state, by the phase of the checkpoint cycle. | An idle WAL is checkpointed down to a sixteenth above it. |
| Log bytes | The last 10 s of the load. | Appends pause for a sample. |
| Heap, descriptors | Placement and idle client connections moved them by 5 to 10%. | All replicas are on the observed nodes, and clients close idle connections. |
| Restart time | Even the fastest of 40 restarts varied from 10.9 to 17.9 ms within a run. | Copies of the sampled disks take turns at the end: 14.9, 15.2 and 15.1 ms. |

- The first idle policy prepared its next file on a full disk, which looks idle because it refuses appends. A full-disk test caught that.
- One run then failed on WAL bytes, 19,522 to 21,730 after 10,000 group changes. The checkpoints held the sparse index of
  the active segments, which grows with the load's records. The harness now subtracts it, as it omits the segments themselves.

## Resident memory

It grew by 29% in 7,000 node events, because an idle Go process neither collects nor returns memory for minutes. Releasing it
once after a burst gave 21% at 6,100. The Raft logs keep that burst for 10 s more, and a second release after 12 s gave 16%
at 10,000, of which 15% by 5,000. That is 4 MB per node: 1.2 in partly used heap spans, 0.5 in collector metadata, 0.4 in program
pages and 0.2 in stacks. Most of the rest is probably the heap profiler's table of 1.4 MB, whose pages become resident one by
one. Turning the profiler off would cost operators their heap profiles, so it stays, and resident memory has no limit.

## A longer run

At d621d29 the heap of the five observed nodes was 20.45 MB after 100 node events, and between 21.36 and 21.45 MB in the six
samples from 4,090 to 24,040. Resident memory went from 148 MB to 165 and then 172. The heap then rose to 21.57 MB at 40,000
events. That is about 1 byte per node and event since 4,090, which does not prove a bound.

## With stage timings, on an overloaded machine

A run had failed on its restart time, 59 to 69 ms. The harness now also limits the CPU time of those starts. In a full run at a load average of 100 to 390, the eleven samples took
34.1 to 36.0 ms, and 32.6 to 34.4 ms of CPU time, without a trend. So restarts do not grow.

That run failed on the heap, which grew by 10.4% and was flat from 8,000 events on. Of 1.6 MB in the first 2,100 events of another run, 400 kB were the runtime's goroutine descriptors,
320 kB the trace recorders of strands that served their first request, and about 400 kB the dashboard's history and the slowest requests, which fill with time. An idle recorder now frees its 64 kB.

A second full run, with that change, failed too. Its heap grew by 5.6% in the first 1,090 events and by 10.5% in all, during 25 minutes in which the history of 30 minutes fills. Its last sample also had 130 bytes of Raft log instead of none, which was not traced. A slow request then kept 128 bytes for its activities, and now keeps only those that ran.

The third run passed, with 8.2% more heap and restarts of 28.1 and 28.6 ms. The heap grew by 2.16 MB instead of 2.48. New features had also raised the first sample
from 23.5 to 26.3 MB; of the earlier one, that growth is 9.2%. Resident memory grew by 15%.

## With every feature

The cluster is now secured, and a restricted user runs ten transactions per second on a compacted topic and on one with remote storage. Every 2 s a new member of a group reads both, and an ACL is
created and deleted. The two coordinators add 32 groups. All runs had a load average of 60 to 200 on 32 cores.

| Finding | Evidence | Change |
| --- | --- | --- |
| Pools for copies and remote reads kept each goroutine that a burst had started. | 646 goroutines after 100 events, and 766 after 2,100. | The goroutine of an idle queue ends: 491 and 491. |
| The scrub allocated 1 MiB a minute after the start, for its whole pass. | The heap grew by 18% if the first sample came before that minute, and shrank by 8% in a run where it came after. | The buffer is pooled. |
| A frame between two collections keeps a pooled TLS buffer of 264 kB. | Six readings of one node ranged from 6.7 to 8.2 MB. | A sample takes the least of six. |

The full run then still failed. The heap of five nodes was 32.0 MB after 100 events, 34.7 after 1,090, 34.8 after 6,040 and 35.7 after 10,000, which is 11.6%. All other limits held.
Profiles of two nodes between 100 and 900 events show 260 and 300 kB more, of which no site has over 64 kB: goroutine descriptors, the arrays of Raft logs, trace totals and the dashboard's history.
The last 1 MB of the full run was not profiled, so a slow leak is not excluded. The 30 minutes of the history were still filling.

Resident memory grew from 237 to 276 MB. In one node of an earlier run, between 100 and about 4,000 events, the heap's arena went from 10 to 18 MB resident and from 28 to 57 MB reserved,
the runtime's tables for it from 2.7 to 4.2, what is probably the profiler's table from 0.8 to 1.7, and the program's pages from 33 to 34. So it follows the heap's peak and its fragmentation.

## The heap with every feature, profiled

Two runs saved a heap profile with every sample, at one allocation per 2 kB and per 16 kB. Both had four saturated cores and tmpfs. The first was stopped after 4,060 events. Its heap of five nodes, in MB:

| Events | 100 | 1,090 | 2,080 | 3,070 | 4,060 |
| --- | --- | --- | --- | --- | --- |
| All | 29.5 | 30.9 | 31.5 | 29.8 | 31.4 |
| Pooled TLS buffers | 3.5 | 3.8 | 4.1 | 2.4 | 3.8 |
| Arrays of Raft logs | 0.12 | 0.24 | 0.19 | 0.27 | 0.32 |

| Cause | Fix |
| --- | --- |
| A `sync.Pool` has a cache per processor, so heartbeats kept a TLS buffer of 264 kB in each one that had handled any. The least of six readings still had 9 to 15 on five nodes, a range of 5% of the heap. That run had four processors, and the failed one had eight. | One buffer is outside the pool, and serves whenever no other is in use. Eleven samples of a nearly idle cluster then stayed within 2.7%, including the growth of its history. |
| A Raft log that never becomes empty kept the arrays of its largest burst. | A compaction replaces an array that is eight times too large. |

With both fixes and eight processors on those four cores, the full run passes with its limits unchanged. Their separate effects on it were not measured.

| Events | 100 | 1,090 | 2,080 | 3,070 | 4,060 | 5,050 | 6,040 | 7,030 | 8,020 | 9,010 | 10,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Heap, MB | 29.19 | 30.66 | 30.70 | 30.70 | 30.82 | 31.16 | 31.55 | 31.03 | 31.42 | 31.23 | 30.99 |

![Each quantity against the number of node events, with its limit](../docs/bloat.svg)

That is 6.2% at the end, and 8.1% at most. The larger pages of the finer profile kept three or four more TLS buffers in every sample; without it the first sample is 28.3 MB. Each of the largest sites of growth has a bound:

| Site | Growth of five nodes | Bound |
| --- | --- | --- |
| The dashboard's usage and points | 0.5 to 0.8 MB | 30 minutes, which the run just reached |
| The input buffers of `crypto/tls` on long-lived links | 0.3 MB | The largest record, per link |
| The runtime's goroutine and wait descriptors | 0.3 MB | Per processor |
| Latency histograms and stage totals | 0.2 MB | Their buckets |

The profile resolves about 50 kB per site, which is one byte per node and event. A slower leak is not excluded. Resident memory grew by 17%.

## On 32 cores

At 00ab8ab1, with default settings on all 32 cores and a load average of 110 to 190, the full run **fails** with 14.1%. All other limits hold. It saved no profiles.

| Events | 100 | 1,090 | 2,080 | 3,070 | 4,060 | 5,050 | 6,040 | 7,030 | 8,020 | 9,010 | 10,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Heap, MB | 30.71 | 32.94 | 33.09 | 34.59 | 33.55 | 34.41 | 33.15 | 33.85 | 33.92 | 35.07 | 35.05 |

A profiled run of that code, with the loops and buffers of 32 cores but confined to four, grew by 5.1% in 2,500 events, at the same sites as above. So the sizes that follow the cores do not explain it alone.
The samples rise and fall by 1 to 1.5 MB, or four to six TLS buffers. With real parallelism, connections are more often active at once and take further buffers from the `sync.Pool`. That is a guess, and a leak is not excluded.
The next steps are a profiled run on free cores, and a small buffer for connections with little traffic.

## Details: Bloat

The cluster has 12 nodes. Five *observed* nodes keep their processes, and seven are rebuilt concurrently.

- A node event is a removal or an addition. Every second addition has a new name, and the old name never returns. Each
  incarnation becomes a voter before its removal.
- A group change takes one partition from 3 replicas to 4, or back.

`--events` sets the number of each. `--node-churn=false` or `--group-changes=false` omits one kind, and `--time-limit`
ends the run early. The last sample must not exceed the one after 100 events by more than 10%.

For a sample, the harness drains the seven nodes, pauses the appends and waits 15 s. The observed nodes then hold every
replica, so that placement does not affect the result. Each quantity is their sum, unless stated otherwise.

## Details: Measurements

All runs are on two otherwise idle 8-core virtual machines, whose speeds differ.

```sh
churnlog-soak bloat --group-changes=false
churnlog-soak bloat --node-churn=false
```

Both pass, in one run each. The heap grows by 6% and 6%, and resident memory by 15% and 12%.
[journal/bloat.md](bloat.md) has a run of 40,000 events.

Those runs are of an earlier release. At 2ecc6d4, `bloat` passes with 10,000 events of each kind, on 8 shared cores. The heap grows by 6.6%,
and resident memory by 17%. With a `GOMAXPROCS` far above 8, the heap [exceeds the limit](bugs/soak-heap-exceeds-limit.md).

| Quantity | 100 node events | 10,000 | 100 group changes | 10,000 |
| --- | --- | --- | --- | --- |
| `cluster_metadata_bytes` | 2,485 | 2,493 | 2,464 | 2,465 |
| `group_checkpoint_bytes` | 183 | 189 | 181 | 187 |
| `controller_checkpoint_bytes` | 243 | 249 | 237 | 246 |
| `wal_retained_bytes` | 19,905 | 20,637 | 19,643 | 20,352 |
| `raft_log_bytes` | 0 | 0 | 0 | 0 |
| `directory_bytes` | 13,120,598 | 13,121,140 | 13,120,489 | 13,121,404 |
| `file_count` | 97 | 97 | 97 | 97 |
| `heap_bytes` | 20,698,912 | 21,945,776 | 20,326,560 | 21,498,888 |
| `resident_bytes` | 159,145,984 | 182,857,728 | 154,210,304 | 172,666,880 |
| `goroutine_count` | 276 | 272 | 271 | 277 |
| `descriptor_count` | 108 | 106 | 105 | 108 |
| `metric_series_count` | 967 | 967 | 967 | 967 |
| `peer_count` | 6 | 6 | 6 | 11 |
| `restart_us` | 19,615 | 20,262 | 19,666 | 20,757 |

The [scrub](../docs/troubleshooting.md#disks) opens every segment, which can cause a peak of descriptors.

`churnlog-soak restart-storm` passed with an earlier release, in one run on each machine. The 120 processes saturate the 8 cores. No storm starts a
move or brings back a retired node.

| 120 nodes, 401 groups, 15 open moves | SIGTERM | SIGKILL | Reboot |
| --- | --- | --- | --- |
| Nodes with stale metadata | 35, 33 | 36, 36 | 34, 35 |
| Time to stop all processes | 2.4, 2.0 s | 0.1, 0.1 s | 0.1, 0.2 s |
| Time to start them | 1.0, 0.5 s | 0.5, 1.6 s | 0.8, 0.8 s |
| Every partition writable, after the last start | 2.6, 2.9 s | 1.7, 3.3 s | 1.7, 4.9 s |
| CPU time of all nodes until then | 23, 23 s | 15, 33 s | 16, 39 s |
| Highest resident memory | 39, 39 MB | 39, 40 MB | 39, 39 MB |
