# Catch-up by pulling files

## Problem

A rebuilt node must copy at 167 MB/s or more while the group keeps appending and retention keeps deleting. The copy must
end at an index that the leader's short in-memory log still covers, and must not delay the WAL's fsync on the same disk.

## Decisions

The alternatives in this section were rejected by reasoning and not built.

- **The receiver pulls.** Admission, rate, memory and writeback all belong to the receiving node, and a source keeps no
  state for a transfer. A change of source then loses only the chunks in flight.
- **Checkpoints are captured on demand, in rounds.** A source's durable checkpoint can always be older than the leader's
  log. At an append rate of two thirds of the copy rate, a gap of 500 chunks ends less than 4 chunks behind.
- **Rounds that stop shrinking end the transfer.** Only the leader can slow producers, and it does so after a miss.
- **Newest file first.** Retention deletes the oldest files during the round, so those are the ones not to copy.
- **Admission is a sort order, not a semaphore.** It is recomputed whenever window space is free. An urgent group
  preempts between two chunks, and a failing transfer cannot hold a slot.
- **Files are written in place.** A staging directory would make cancellation simple. But the final rename could replace
  a file that the open machine has just created, and the machine would continue to write to an unlinked inode. In place,
  both write the same bytes. The cost is that Cancel keeps the copied files, since the machine may own any of them.
- **One source per transfer.** Striping one group over several sources would add TCP streams, but in-order writes would
  then wait for the slowest source. Transfers are spread over sources instead.

A fault test found one mistake: after a failed unlink the remaining obsolete names were forgotten, which left stray files.

## Writeback

`BenchmarkTransfer` on 2 cores for both nodes, without the rate limit, while a probe syncs 4 KiB every millisecond.
Variants ran alternately, three times each. The machine was busy (load average 4 to 11 on 8 cores), and the probe's p99
was 8-12 ms even beside empty transfers, so only large differences mean anything.

| Variant | One group, MB/s | Probe p99, ms | 32 groups, MB/s | Probe p99, ms |
| --- | --- | --- | --- | --- |
| Sync every 1 MiB | 162-216 | 4.8-5.8 | 326-512 | 8-15 |
| Start writeback every MiB, sync every 4 | 190-232 | 5.6-9.8 | 437-605 | 7-21 |
| **Start writeback every MiB, sync every 8** | 243-286 | 5.5-7.5 | 512-639 | 10-12 |
| Start writeback every MiB, sync every 64 | 133-257 | 5.4-13 | 255-699 | 9-26 |
| Sync every 8 MiB without starting writeback | 209-232 | 8.3-13 | 267-588 | 17-23 |
| As chosen, with 2 active transfers instead of 4 | 159-269 | 8.1-12 | 343-525 | 8-15 |

The one-group figures of the last row run the same code as the chosen row, so they show the noise. Syncing every MiB
missed the required rate for one group in two of three runs. Starting writeback early lowered the probe's p99 in all six
pairs of runs. The choice should be measured again on a quiet machine, against append latency.

One group is limited by the page cache: `pwrite` is 46% of all CPU samples, against 18% for socket calls and 8% for
checksums. `dd conv=fdatasync` on the same disk gave 177-192 MB/s on a first run and 1.1-1.3 GB/s on later ones, which
suggests that first use of a page is slow on this virtual machine. Direct I/O would avoid that and was not tried.

Syncing only the parent of a new replica directory, instead of every ancestor, took 400 transfers of 16 KiB from
0.96-1.31 s to 0.59-0.85 s. Those two series did not run alternately.
