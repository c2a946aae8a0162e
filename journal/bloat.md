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
node, which may be a leak. No heap profiles have been compared yet.
