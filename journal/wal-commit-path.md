# What a WAL commit costs the process

## Problem

A node commits 600 to 900 times a second, whether the cluster takes 6,000 or 60,000 appends/s. The writer was a goroutine. Each of
its system calls woke the runtime's monitor thread, which then gave its processor to another thread, and a wake-up costs 25 to 40 µs on
our virtual machines.

## Options

A throwaway program commits 32 KiB every 2 ms to written blocks with `O_DIRECT`, from a goroutine that otherwise makes only raw
system calls. The ranges cover one run of 2 s on each of four 8-core machines, two on ext4 with a journal and two without. CPU time is
the process's, less that of a run without commits.

| Who writes and syncs | CPU time per commit, µs | Loop's time in the submission, p50, µs | Commit p50, µs |
| --- | --- | --- | --- |
| A goroutine: `pwrite`, `fdatasync` | 377-586 | 13-25 | 651-781 |
| A goroutine: `io_submit` with `RWF_DSYNC` | 266-362 | 17-24 | 638-762 |
| **A thread outside the scheduler: a synced write** | 136-167 | 13-17 | 406-570 |
| That thread: `io_submit` | 87-167 | 16-26 | 406-701 |
| The loop: `io_submit` with `RWF_NOWAIT` | 48-66 | 39-70 | 434-543 |

The plan was the last row, on the guess that `RWF_NOWAIT` keeps it from blocking. It does not. During an `fsfreeze` of 1 s, as a volume
snapshot uses, one `io_submit` took 1.06 s, while the slowest hand-off to the thread took 33 µs. A blocked loop cannot hand over its
leaderships, and a blocked raw system call stops the whole process at the next garbage collection.

AIO on the thread saves about 30 µs, because a kernel worker waits for the flush instead. It would add a system-wide limit
(`fs.aio-max-nr`) and a second way to sync. io_uring was not tried here: container runtimes often forbid it, and `strace` cannot
see its operations.

So the thread calls `pwrite` and `fdatasync`, exactly as the simulated disk sees them. It enters the runtime's system call state once, through
two functions that the runtime keeps for gVisor, and exchanges requests with the loop through two eventfds. It also times the
commit, so that a busy loop does not look like a slow disk.

Frames above 1 MiB, changes of file and a full disk still use the goroutine. Copying such a frame would delay the loop for about
as long as the goroutine costs.

On 12 eight-core machines at 60,000 appends/s, a node's CPU time fell from 1.63, 1.58 and 1.61 cores to 1.56, 1.50 and 1.54 in
alternating runs, with the same latency.

## What is left

One node of 12 at 60,000 appends/s and 900 commits/s, in cores, from one profile: the thread 0.12, waking it 0.03, encoding frames 0.02,
applying batches 0.06, writing segments 0.04, checkpoints 0.01, and marking garbage 0.01. Only fewer commits would lower the first two.

`MADV_HUGEPAGE` on the Go heap lowered a node's CPU time by 1% and 6% in two pairs of runs. It was not adopted. The runtime has no
interface for it, and the effect on an idle node's memory was not measured.

## Checking the order

A simulated power loss keeps direct writes, synced or not. `make test-syncs` therefore runs two real nodes under `strace`, with two replicas
per partition, and delays one node's syncs. Each response must follow both nodes' syncs of its record. It failed for each of three mutations:

| Mutation | Failure |
| --- | --- |
| The thread reports completion before `fdatasync` | The first record |
| A follower treats an append as durable at once | The first record, which the delayed node follows |
| A leader does | The second record, which the delayed node leads |

## Details: Measurements

Three runs on two cores of a shared AMD EPYC virtual machine with ext4, where a 4 KiB overwrite and `fdatasync` take
0.15 to 0.17 ms at p50. The figures date from commit ac820b4.

    go test -run '^$' -bench . -cpu 2 -count 3 ./internal/core/storage/wal ./internal/core/storage

| 1 KiB records per commit | p50 | p99 | Throughput |
| --- | --- | --- | --- |
| 1 | 0.18-0.20 ms | 0.41-0.49 ms | 5 MB/s |
| 16 | 0.21-0.23 ms | 0.46-0.50 ms | 66-71 MB/s |
| 256 | 0.41-0.45 ms | 0.92-0.94 ms | 547-599 MB/s |
| 4,096 | 6.4-6.8 ms | 11.7-12.6 ms | 588-633 MB/s |

| Opening 10,000 replicas from the page cache | Time |
| --- | --- |
| No entries | 0.07-0.11 s |
| 240,000 entries of 1 KiB | 0.8-1.3 s |
