# What segments cost the appends

## Problem

Two-core servers are short of CPU time, and the WAL shares its disk with segment writes, checkpoints and unlinks. The question was
which of those matter. All runs use six processes with TLS and `bench` on one 8-core AMD EPYC virtual machine. Its ext4 has no
journal and is mounted with `discard`. Versions alternate, and latencies are in ms.

One system-wide profile at 25,000 appends/s on 400 partitions of 5, with three readers, as a share of the machine:

| Part | % | Mostly |
| --- | --- | --- |
| Segment writes | 5.1 | Allocating and zeroing page cache, for about 12 KiB per call |
| WAL writer | 3.7 | Three device requests per commit: data, inode and flush |
| Apply | 3.7 | Presumably cache misses: 2.4 µs per batch against 0.9 µs in the microbenchmark |
| Block layer and ext4, in kernel threads and interrupts | 2.0 | |
| Encoding WAL records; reporting their commits | 0.9; 1.2 | One copy is 0.4 |
| Tailing reads; checkpoint syncs | 1.0; 0.9 | |
| Everything else in the servers | about 45 | Kafka requests, replication, sockets and the Go scheduler |

The guess was that checkpoints, which sync hundreds of files, cause the tail. They do not: a build that
[neither writes nor syncs segments](storage-layout.md#the-whole-system) had the same p99 on 32 cores. The cause was unlinks,
which no short benchmark reaches.

## Unlinks

With `discard`, unlinking a 64 MiB file took 24 to 32 ms, and a sync beside it waited almost as long. One process overwrote 16 KiB and
synced it in a loop while another removed eight such files, twice each:

| Removal | The eight slowest syncs |
| --- | --- |
| None | 1.7-2.7 and 2.0-3.1 |
| `unlink` | 5.8-24 and 6.9-27 |
| `truncate` in steps of 4 MiB, without a pause | 4.6-7.1 and 4.5-8.4 |

`vfs.PacedOS` now keeps a descriptor of a removed file, and truncates it by 1 MiB with a pause of 1 ms. The whole system, with
`bench --rate 1000 --value-size 48KiB --partitions 4 --replicas 5 --retention-time 12s --warm-up 14s --duration 12s --readers 1`,
where retention deletes 250 MB/s from the one disk:

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| At once | 2.9, 2.3, 2.0 | 99, 60, 38 | 124, 73, 45 |
| **Paced** | 2.4, 2.4, 3.1 | 9.2, 7.4, 15 | 12, 9.2, 19 |

Truncating before the unlink would need no goroutine, but a crash could leave a short file, and a checkpoint of the replica would
wait for the whole deletion. Unlinking first also shows whether a backup has a hard link, in which case the file must not change.
Volumes without `discard` were not measured.

Local clusters now wipe a node in the same way. That changes the harness and not the server: their nodes share a disk, which
the wipe of a real machine would not stall. Churn figures from before that change include such stalls.

## Larger writes

Appends waited for 250 ms, and their pages for another 250 ms in case of a tailing reader. They now wait for up to 1 s, within
12 MiB per node, and a reader that misses a page reads the page cache. Same load as the profile:

| | Segment writes, % of the machine | p99 | Peak resident MiB |
| --- | --- | --- | --- |
| 250 ms | 4.7, 4.0, 3.9 | 62, 58, 55 | 221, 221, 219 |
| **1 s** | 3.9, 2.8, 3.1 | 64, 50, 54 | 222, 218, 217 |

That saves 1% of the machine, and the latency does not show it. Other forms had one profile each, without readers. The figure sums
writes, syncs and ext4's kernel threads. Pages were still kept for a second interval, which explains the memory.

| Form | % of the machine | Device writes per second | Peak resident MiB |
| --- | --- | --- | --- |
| Buffered, 250 ms | 6.0 | 7,100 | 198 |
| Buffered, 1 s | 4.6 | 7,300 | 237 |
| `RWF_DONTCACHE`, 2 s | 4.0 | 12,900 | 286 |
| [`O_DIRECT`](page-cache.md), 2 s | about 3.5 | 8,000 | 303 |
| No writes | 0.8 | 6,300 | 196 |

So no way of writing segments has more than another 4% of the machine to gain.

## Wake-ups

Once sockets and the WAL had left Go's scheduler, the file queue was its main user. Each of a node's 167 logs woke it once a second to
schedule a flush, and it woke every 10 ms to run them. Now an active log stays scheduled, and flushes that are due within 100 ms run
together. On 12 eight-core machines, in cores per node, with one run each:

| Appends/s | Before | After | Before, with huge pages | After, with huge pages |
| --- | --- | --- | --- | --- |
| 6,000 | 0.69 | 0.66 | 0.66 | 0.65 |
| 60,000 | 1.04 | 0.99 | 0.98 | 0.98 |

That is at most 5%, and near the noise.

## Details: Node-wide resources

| Resource | Rule |
| --- | --- |
| Writes | A partition's appends are written after 1 s or at 256 KiB. Above 12 MiB of unwritten appends times the [buffer scale](../docs/deployment.md#memory), the oldest go earlier |
| Writeback | Starts for each complete 256 KiB of a file |
| Syncs | Only for a checkpoint or catch-up: one per file that grew, and the directory if a file is new |
| Buffers | References to the committed commands. For tailing readers, up to 1 MiB per file stays for 1 s after it is written. Above 64 MiB times that scale, the oldest go earlier |
| Page cache | Written pages are freed after their writeback, or after the second checkpoint if clients read the replica |
| Reads | No readahead, which would delay the WAL. A read of 256 KiB or more of checkpointed bytes bypasses the page cache, unless several consumers replay the partition. A node runs two such reads at a time |
| Unlinks | The disk space of a deleted file is freed by 1 MiB per ms at most, so that discards do not delay the WAL |
| Descriptors | Cached, up to 3/32 of the [limit on open files](../docs/deployment.md#open-files). An unused one is closed within 10 s, or 125 s if its writes are not synced. The next sync then reads those back, because Linux may forget a failed writeback of a closed file |
| Decompression | 4 batches at a time |

## Details: Measurements

`GOMAXPROCS=2 go test -run '^$' -bench . ./internal/core/data/partition ./internal/core/storage/recordbatch` on an 8-core AMD EPYC virtual
machine under other load. Ranges cover three runs, and date from commit 150d97c. A batch has one uncompressed 1 KiB record.

| Operation | Time |
| --- | --- |
| Validate (one run) | 160 ns |
| Apply, 1 partition | 260-280 ns |
| Apply, 400 partitions in turn | 790-960 ns |
| Snapshot, 16 producers | 1.4-2.2 µs |
| Snapshot, 10,000 producers | 260-470 µs |
| Tailing read of one batch | 300 ns |
| Sequential read from the page cache | 2.9-3.3 GB/s |
| Read at a random offset, from the page cache | 48-49 µs |
