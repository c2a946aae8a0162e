# One core loop on several cores

## Problem

With 5,000 replicas and one record per batch, [the core loop](many-partitions.md) carried at most two thirds of a node's share of 1 GB/s. On 12 real machines it took 15 µs per applied
entry when saturated, and half of each machine was idle. Three quarters of that time belong to single groups: receiving messages, taking outputs, encoding, applying and evicting.

## Options

| Option | Result |
| --- | --- |
| Several consensus loops | Not built. Nine packages call the host synchronously, and digests, probes, admission and the WAL would have to span the loops. |
| Fewer cache misses only | The profile is flat. All ideas together were estimated at 40%, which leaves no headroom. |
| Lanes: the loop forks its per-group work, and merges the results | Built. No format changes, and all other code still sees one loop. |

## Result

aea2cfc4 and c9dc2334 ran alternately on a quiet 32-core AMD EPYC virtual machine, on tmpfs, with 8 cores per node. Every record was checked. The second has all changes of this entry.

| Workload of `bench/node` | Before | After | Aim |
| --- | --- | --- | --- |
| `dense --connections 3000`, three nodes with TLS and three readers: thousand records/s | 83; 96; 78 | 129; 143; 143 | Twice |
| Its p50 and p99, ms | 166, 303; 140, 212; 179, 255 | 69, 217; 49, 129; 50, 130 | |
| Its cores on all nodes | 15.4; 12.6; 12.0 | 18.7; 20.4; 20.0 | |
| One node, `requests`: thousand/s | 212; 275; 235 | 281; 282; 262 | |
| `batches`: thousand/s | 597; 617; 545 | 849; 775; 769 | 712 |
| `bytes`: MB/s | 1,957; 2,510; 1,922 | 2,341; 2,233; 2,297 | **2,720** |

`dense` gained 1.7 times. It offers at most 158,000 records/s, and its client used 7.2 to 7.9 of its 8 cores, so that is a lower bound. The nodes now use 6.7 of 8 cores, at 47 µs per record and node as before:
the CPU time that was saved went into more Fetch responses. The limit is so the cost of requests, of which system calls are about a quarter.

`bytes` misses its aim. A byte is copied six times: from the socket, into its command, into the WAL's buffer and the kernel, and into a segment's buffer and the kernel. The kernel's part of the segment writes is 18% of
the CPU time, and no function of ours above 6%. The earlier suspicion of a regression is not supported: the runs of the first commit alone span 1,922 to 2,510 MB/s.

On 12 real machines at 200,000 records/s, the first four changes took the median from 268 to 54 ms, and the loop from 90% busy to 61%. Those machines then reached the packet limit of their network.

A race-detector build that forked every iteration, and moved its connections between loops every few seconds, passed six rounds of the audit with transactions and same-zone reads.

The commands did not change. On the shared machine, with three nodes, in seconds before and after: `append` of 200 MB 2.1 and 1.5, and of 2,000,000 short keyed lines 4.6 and 2.6, both with equal CPU time;
`read` of those 0.7 and 0.5, and 0.8 and 0.6; `verify` 0.4 and 0.4. Three nodes served 15,000 offset commits or 14,000 Metadata requests per second, at 227 and 173 µs each.

## Design

| Part | Rule |
| --- | --- |
| When | While the connections have left the core loop, and an iteration has 64 messages and ready replicas. Frames then wait for the iteration, so those of all peers share a fork. |
| What | A partition is *steady* if it has a leader and no move, transfer, catch-up, recovery or waiting read. A message is *routine* if it is an append of commands from that leader, or a response in an established session. Any other input returns the replica to the loop, with its later messages. |
| Lanes | Up to 32, by a hash of the group. They keep no state between forks, so their number can follow the batch. |
| Cores | Idle processors get a goroutine, and busy I/O loops take a lane between two tasks. The loop takes all that remain, so a late helper delays nothing. |
| Merge | Lists of buffers are joined without a copy. Outcomes, wake-ups, timers and the tail change only on the loop. |
| Tests | A quarter of the simulator's seeds fork, in reverse order, and check after each replica what the lane has assumed. A cluster of real nodes gives each lane a goroutine under the race detector. |

## What each change gained

The shared machine had a load average of 50 to 130 on 32 cores, so rates mean nothing there, and equal nodes differed by up to a fifth. The figures are µs of CPU time per record
and node under `bench/node --workloads dense --nodes 3 --tls --readers 3`. Variants in one row ran as different nodes of one cluster.

| Change | Before | After |
| --- | --- | --- |
| [Reads off the loop](reads-off-the-loop.md): the core loop; the writers, which answered more requests | 32.5, 32.5; 21.4, 20.5 | 32.1, 29.3; 32.7, 31.1 |
| Lanes, with huge pages and those reads, in separate runs: serial time; the loop's own lanes and its wait; other cores | About 19 | 4.7; 3.8; 6.4 |
| A replica's fields ordered by use, a machine prefetched only before a commit, no visit for a leader's own sync, no comparison of configurations: all lanes | 15.5 | 11.5, 12.4 |
| Client sockets out of the runtime's poller: the Go scheduler | 3.9 | 2.8, 2.4 |
| All but the last, on two cores at light load: the whole node. The first node also runs the controller | 196; 159, 159 | 188, 188; 164 |

These followed profiles of 12 real machines, and were not measured by themselves:

| Change | Share of the process before |
| --- | --- |
| A hash table for the topics of requests | 5.9% in tree searches |
| A Fetch prefetches its logs together | 2.6% in three dependent misses per partition |
| Slow logs are written before a sweep copies them | 0.4 to 1.1%, and a quarter of the allocated bytes by calculation |
| A busy loop yields only if no processor is spare | During a rebuild the loop was busy for 99% of the time, and on a core for half. Each yield waits for the wake-up of a thread, and those machines also kept runnable threads waiting beside idle cores |
| [Spaced Fetch responses](fetch-delay.md) | 26% in Fetch |

## What went wrong

- The prefetch of `&replica.field` was a miss itself, because Go loads the object to check it for nil. That was 6% of the loop.
- Two slices that were meant for the stack escaped, so each iteration allocated 1 KiB.
- A read waited its full 100 ms if its quorum lost the last group, as in a leader transfer. That set the readers' p99.9 under churn.

## Not built

| Idea | Why |
| --- | --- |
| Followers apply once per second | It would save about 2% of a node, and same-zone reads and `verify` wait for followers. |
| `GOGC=300` | Half of 12 machines ran with it, and showed no difference. |
| Eviction in the lanes | Replicas now compact at their next input, which leaves the loop two prefetched lines per entry. |
| The WAL's copy off a busy loop | It is 5% of the loop, but its goroutine would wait for a processor before and after each sync, which the present thread does not. |
| Peer sockets out of the runtime's poller | Their long transfers would wait for a loop. |
| Writing large batches once | [The reasons](node-beside-kafka.md#the-miss-on-the-disk) still hold. |
