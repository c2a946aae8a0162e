# Stalls on one machine, and cold reads

## Problem

About one run in three of `bench/run.sh` had a moment in which all appends took 100 to 250 ms. The suspects were the file system, unlinks,
garbage collection and a page fault on the marker.

## Tracing

A temporary build logged each slow append, WAL commit, marker store, loop task and timer. A separate process overwrote and synced 4 KiB of
its own file, slept on every core, and sampled the device's counters. All runs had 32 virtual cores, one or two rebuilds and phases of 10 or 15 s.

No marker store took 5 ms. In a steady stall of 411 ms, no loop, process or core was late. The WAL commits took up to 312 ms, and the
separate process's write 190 ms, while the device kept completing requests. So the commits waited in the device's queue. That run's stalls began
0.9, 2.4 and 5.5 s after the warm-up, in the phase with a backlog reader.

## Readahead

The device's `read_ahead_kb` is 8,192. A reader that takes 1 MiB from each of many files makes the kernel queue several MiB of each, and
pacing the reader does not pace that. A throwaway program read 48 cold files of 16 MiB in this way, beside a synced write every 10 ms. Two runs each
on a busy 8-core machine:

| Reads | Readers | MB/s | CPU time, µs per MiB | Slowest sync, ms |
| --- | --- | --- | --- | --- |
| Buffered | 1 | 1,324; 1,302 | 475; 485 | 186; 213 |
| `POSIX_FADV_RANDOM` | 1 | 683; 531 | 845; 1,076 | 11; 10 |
| **`O_DIRECT`** | 1 | 1,332; 1,639 | 198; 229 | 6.8; 6.1 |
| Buffered | 8 | 1,900; 1,931 | 501; 401 | 148; 184 |
| `POSIX_FADV_RANDOM` | 8 | 1,064; 1,272 | 1,088; 911 | 42; 42 |
| `O_DIRECT` | 8 | 1,260; 1,192 | 253; 270 | 30; 41 |

Bulk reads of synced bytes are now direct, two at a time per node. Other reads have no readahead. That includes those of
several consumers of one backlog, who still share the page cache, at the cost in the second row.

## Result

The worst append in ms, in alternating runs. The host was *quiet* if the virtual cores waited under 3 s for it per run, and *busy* at 50 to 400 s.

| Host | Phase | Readahead | None |
| --- | --- | --- | --- |
| Quiet | Steady | 47, 17, 24 | 21, 20, 29 |
| Quiet | Churn | 108, 274, 116 | 157, 107, 107 |
| Busy | Steady | 236, 43, 41 | 137, 40, 396 |
| Busy | Churn | 568, 447, 107 | 98, 1,807, 498 |

On the quiet host the churn p99.9 went from 47, 184 and 67 ms to 106, 27 and 28 ms. The steady stall did not recur there on either side, so
these runs do not prove that readahead caused it. Only the small program shows that it can.

Three causes remain:

- **The host.** During the stalls of 396 and 498 ms, the separate process woke up to 58 ms late on several cores. In the second, the device wrote 20 to 55 MB/s with
  14 to 39 requests queued. The run with 1,807 ms timed out before it printed its trace, and the one with 137 ms showed no cause.
- **A saturated disk.** At times it writes only about 400 MB/s for all eight nodes. A copy at its reserved rate and the appends then queue 25 to 70
  requests, and commits take 50 to 100 ms.
- **A removal.** In five of the six quiet runs, one to six partitions had an append of about 100 ms, 0.4 to 0.7 s after a removal began, with no slow commit or loop.
