# Bulk work and the queue of the disk

## Problem

On one machine, rebuilds raised the append p99.9 from 16-42 ms to 300-530 ms. Four rate limits bounded how much bulk work a node does
per second, but nothing bounded how much it had at the device at one instant.

## What a commit waits for

`perf record -e block:block_rq_issue -e block:block_rq_complete` traced the virtual disk (ext4 without a journal, mounted with `discard`).

- The device serves one request at a time, in order. A new MiB takes 0.4 to 1 ms, a read one 0.5 ms, a discarded one 0.2 ms.
- A commit is three requests in sequence: its data, its inode and a flush. Each waits behind whatever is queued.
- So rates do not explain the tail; queued bytes do. A node could have 8 MiB of direct writes, 2 MiB of reads, four checkpoint
  syncs and a truncation in flight. Eight nodes together had peaks of 3 to 9 MB at the device.
- A node that exited freed all its remaining removed files at once. After a drain, that is most of its data.

## The window

All bulk work of a process now passes one window, in steps: direct reads and writes, syncs of segment files and directories, unlinks and truncations.
It holds 256 KiB, and grows only while it stays full. The rate limits still decide how much is demanded.

| Alternative | Why not |
| --- | --- |
| I/O priorities | They order the kernel's queue, which is empty: the requests wait in the device. |
| Pause bulk work during the node's own commits | A busy node always commits, and other processes on the disk would gain nothing. |
| A fixed window | 256 KiB at the 2 ms of a network disk is 128 MB/s, below the promised refill rate. |
| A window of the reserved rate times the latency | Nodes on one disk would enlarge each other's windows without bound. |
| Wait for segment writeback inside the window | `sync_file_range` with a wait consumes the error that the next `fdatasync` has to report. |
