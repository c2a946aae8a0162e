# Bloat

Nothing that a node holds may grow with past membership changes. Every structure already had a bound, but several bounds
were so far above a small cluster's needs that approaching them looked like a leak. The method and the current figures
are in [docs/soak.md](../docs/soak.md).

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
