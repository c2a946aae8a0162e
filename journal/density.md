# Idle cost, density, restarts and failure delays

The targets for idle nodes, 10,000 replicas, restarts and failures had few measurements on real processes. Two misses were
known: an idle node took 1.8% of a core, and a rejoined node twice waited 1.1 to 1.4 s for a leader.

Setup: `churnlog serve --secret-file` processes on loopback, on one 8-core virtual machine with one disk. Its speed varies
by up to 2x over minutes, so versions ran alternately or side by side. CPU time is the sum of `/proc/PID/task/*/schedstat` over
10 or 15 s, and ranges cover all nodes. A restart lasts from the process start until `status --wait-for healthy` returns.
A figure without a count is from one run.

## Results

| Row | Command | Figure | Target | Change, and its gain alone |
| --- | --- | --- | --- | --- |
| Idle, 400 replicas | 5 nodes, `topic create --partitions 400 --replicas 5` | 0.75-1.00%, 33 MB (3 runs) | 1%, 100 MB | Aligned timers: from 1.23-1.97% |
| The same, 15-30 s after load | `bench --rate 40000 --duration 10s` | **1.1-1.35%**, 55-65 MB | 1%, 100 MB | Repeated release: from 209-260 MB |
| The same, 30-45 s after load, during the scrub | | **1.6-1.75%**, 57-65 MB | 1%, 100 MB | The same: from 215-262 MB |
| Idle, 10,000 replicas | 5 nodes, `--partitions 10000 --replicas 5` | 1.9-2.7%, 100-130 MB | 5%, 500 MB | 3.2-4.2% before all changes |
| Its restart | SIGKILL; SIGTERM | 0.80 s; 0.81 s | 5 s | None; 0.44 and 0.77 s in the first run |
| Create; delete that topic | `topic create`, `topic delete` | 2.6 s with a peak of 217 MB; 1.0 s | | None |
| Drain; refill such a node | `node drain --wait`, with one spare node | 16.2 s; 16.5 s | | Reconciliation: 9% more moves per second |
| `status`; `topic describe` | | 41 ms; 166 ms | | None |
| Metadata; `/metrics`; `/v1/local/replicas` | | 12-20 ms, 580 kB; 9 ms, 24 kB; 138 ms, 5.4 MB | | None |
| Cold restart, 1 GB in 59 files | 3 nodes, 17 partitions | 48-56 ms (3 runs) | 2 s | None |
| The same in 2,090 files | a build with `MaxSegmentBytes` of 512 KiB | 45-47 ms (3 runs) | 2 s | None |
| 1.3 GB in 2,860 files | `--partitions 400 --retention-bytes 4MiB` | 65-117 ms (3 runs) | 2 s | None |
| Cold restart with 532-561 MiB of WAL | SIGKILL after `bench` at 50,000-60,000/s | 0.9-1.6 s, peak 291-521 MB (5 runs) | 2 s, 1 GB | None |
| SIGKILL of the hottest leader | 6 nodes, 400 x 5, `bench --rate 5000` | 76, 84, 92 ms | 500 ms | None |
| SIGKILL of the controller leader | | 69, 109, 149 ms | 500 ms | None |
| Either, default client | `--client default` | **1.0-5.3 s** (6 runs) | 500 ms | None |
| SIGSTOP: new leader | polling `/v1/local/replicas` | 1.16-1.38 s (9 runs) | | None |
| SIGSTOP: worst append | tuned client | **50 s** (2 runs) | 2 s | None |
| The same with short timeouts | `--request-timeout 500ms --dial-timeout 50ms` | 1.68, 1.70, 1.84 s | 2 s | Client settings |
| First leader of a rejoined node | 6 nodes, 400 x 5; `node remove`, wipe, start | 0.10-0.13 s (18 rejoins) | 1 s | Immediate yield: from up to 1.11 s |

125 GB is 1,863 segments of 64 MiB. Cold restarts follow a drop of the page cache; the hypervisor's cache may still be warm.

## Idle CPU time is wake-ups

`perf` put 68% of an idle node's time in system calls, mostly context switches, and 8% in the task queues. Four peers'
heartbeats and several timers woke the process at unrelated times, and each wake-up involved several threads.

| Option | CPU, % | Unchanged version beside it, % | Context switches per second, from 270-280 |
| --- | --- | --- | --- |
| Align only the heartbeats to the wall clock | 1.75-1.82 | not run | 200 |
| Socket I/O with `RawSyscall`, which does not wake Go's monitor thread | 1.15-1.35 | 1.52-1.70 | 183 |
| Align the heartbeats and the local timers | 0.91-1.03 | 1.78-1.98 | 154 |
| Both | 1.04-1.28 | 2.20-2.37 | 140 |

We chose alignment, and added the metadata heartbeat to it. Raw system calls add little on top, and need `unsafe`. Three
alternating runs gave means of 1.33, 1.47 and 1.84% before, and 0.95, 0.90 and 0.84% after. Failure detection keeps its intervals.

The first version aligned each timer to its own interval. All replicas of a group would then start their maintenance
checkpoints together, so timers now align to 200 ms and keep one of five phases. That risk was not measured.

The margin is small, and the figure is for four peers on one clock. More peers, or clocks that differ by more than a wake-up
lasts, cost more. In the first 15 s after load a node takes 3 to 4%, and it stays above 1% while the scrub reads 4 MiB/s.

## Idle CPU time after load

Profiles in intervals of 10 s after a load found three parts:

| Time after load | % of a core | Cause |
| --- | --- | --- |
| Until 20 s | 2.9-4.8 | By their timing, the checkpoints of all replicas, 32 per second, and two releases of memory |
| Then | 0.9-1.6 | Wake-ups for heartbeats: Go's scheduler is 28% of that, and its monitor thread 15% |
| From a minute after the start | 1.5-2.3 | The scrub, with 45% of the samples |

The scrub read every node at the 4 MiB/s that 125 GB need. It now spreads a pass over half of its interval, at 256 KiB/s or
more. In three runs, nodes then took 0.6-1.0% during the scrub, and 0.7-1.2% before it. Those runs did not alternate with the
two earlier ones, so the comparison is that within a run: the scrub added 0.3 to 0.6 points, and now nothing visible. A node with 125 GB
still reads about 3 MB/s for half of the day.

Side by side, `GOMAXPROCS` of 8, 2 and 1 gave 0.90-1.02, 0.72-1.01 and 0.59-0.76%. Lowering it while idle would make the first second
of every burst run on one core, so we did not build that.

A cold restart with 535 MiB of WAL on two cores took 1.4-1.5 s in three runs, of which the replay was about 1 s. Reading the WAL with direct I/O
(1.3-1.6 s) or freeing its pages behind the replay (1.5-1.8 s) did not help.

## Memory after load

A minute after load, nodes held 170 to 185 MB and grew, but a heap profile showed 25 MB. We suspected the buffer pools. In fact
no collection ran at all. The first release of memory comes while the Raft logs still hold their entries, so it is repeated
11 idle seconds later. Any second with more than 512 KiB of allocations canceled that repetition. It is now a countdown that a burst only pauses.
The table has one side-by-side run; two later runs had 37 to 56 MB, 30 s after load.

## Leaders for a rejoined node

A leader served for `minLeadershipTime` before it yielded, and only the next maintenance pass noticed the end of that second.
The rule stops two nodes with different metadata from passing a group back and forth. A change of the assignment now waives
it, which allows one transfer per change, and a timer marks its end.

| Three alternating runs of 6 rejoins | Before | After |
| --- | --- | --- |
| Slowest first leader | 0.99, 1.08, 1.11 s | 0.13, 0.13, 0.13 s |
| Slowest time until balanced | 1.94, 1.10, 1.91 s | 0.49, 0.49, 0.49 s |

## Draining 10,000 replicas

The first drain took 48 s. For each metadata change, every node listed all its groups twice with a B-tree search for each,
and rebuilt a map of its replicas. The index by node now points to the rows, and the host merges two sorted lists. That
alone raised 175 moves per second to 230, in one run.

Closing moves in batches (c9262b1) arrived meanwhile, and main then did 528, 560 and 592. With this change it did 608, 608 and 616,
and an uninvolved member's CPU time per move fell from 1.01-1.18 ms to 0.84-0.87 ms. A reconciliation is still linear in the
node's replicas. We did not build an incremental one.

## Failures, as franz-go sees them

**SIGSTOP.** franz-go v1.22.3 sends no batch of a partition to a new leader while one is in flight to the old one
(`inflightOnSink` in `sink.go`). Only a response, a closed socket or its read deadline of 20 s ends that request, and a surviving
node can cause none of them. We expected 20 s and measured 50 s: the retry reaches the old node's queue before the new metadata
arrives, and each dial takes 10 s. A debug log showed 3 dials for most producers, and 11 to 13 for those whose Metadata request
also went to the stopped node.

| Request timeout | Dial timeout | Worst append |
| --- | --- | --- |
| 1 s | 1 s | 14.1 s |
| 500 ms | 500 ms | 7.1 s |
| 500 ms | 100 ms | 2.8 s |
| 1.5 s | 100 ms | 2.3 s |
| 500 ms | 50 ms | 1.7-1.8 s |

Readers took 5.5 to 5.6 s in the last row, because their deadline includes `FetchMaxWait`. Survivors could provoke an early metadata
refresh by closing their connections. That might save the dials but not the 20 s, and would disturb every client, so we did not build it.

The first SIGSTOP run failed its check with missing records. Its topic kept records for 20 s, less than the readers' stall.
With 2 minutes of retention the same run passed.

**SIGKILL with the default client.** The worst delay depended on the client's age at the crash: 1.0-1.2 s at 4 s, 2.2 s at 8 s and
5.3 s at 14 s, where a first group of appends completed after 0.3 s. That fits `MetadataMinAge`: after a refresh that still names
the dead leader, the next one waits 5 s. We did not trace it. A pause before every Metadata response might avoid that answer,
but would delay planned leader changes.
