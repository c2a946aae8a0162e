# The cost of a byte

## Problem

One node on 8 cores and a tmpfs took 2,300 MB/s in batches of 64 KiB, on 6.2 cores. The aim is 2,720. At 2.7 ns of CPU time per byte, the cores allow 2,960.

## Where the time goes

One profile of `bench/node --workloads bytes`, on a shared 32-core AMD EPYC virtual machine where a byte took 4.5 ns. A byte is copied six times, and read four more.

| Step | % of the CPU time | Needed because |
| --- | --- | --- |
| Copy from the socket | 8 | |
| The batch's checksum, its records and their digest | 5.5 | Invalid batches are refused, and retries recognized |
| Copy into the command, with its allocation | 6 | The command has a prefix, and outlives the request |
| Copy into the WAL's buffer; its checksum | 5; 2 | Direct writes need aligned memory |
| The WAL's write | 10 | A tmpfs copies. A disk would not |
| Copy into a segment's buffer; its checksum | 4; 2.7 | A read-back detects a lost writeback |
| The segment's write | 17 | Most of it allocates and zeroes pages |
| The event loops | 10 | |
| Go's scheduler and collector | 12 | A request of 64 KiB gets a goroutine |
| Decoding, responses, checkpoints and the rest | 18 | |

## Options

On the shared machine, equal runs differ by 10% in CPU time. So two nodes ran at the same time on the same 8 cores, one with each build. Equal builds then differ by up to 4%, and in rate by 7%.

| Change, alone | ns per byte, without and with | MB/s, without and with | Verdict |
| --- | --- | --- | --- |
| None | 4.32, 4.17; 4.82, 4.84 | 363, 389; 322, 305 | |
| Segments are written from the commands, with `pwritev` | 5.11, 5.14; 4.44, 4.32 | 366, 366; 564, 564 | Dropped |
| A request is read into its command | 4.17, 4.17; 4.21, 4.02 | 444, 485; 532, 531 | Dropped. It fits only a request's first batch |
| An I/O loop reads such a request itself | 4.01, 3.80; 4.14, 4.11 | 467, 530; 527, 506 | Dropped again |
| The WAL copies and writes 256 KiB at a time, on one thread | 4.48, 4.13; 4.47, 4.21 | 605, 680; 490, 551 | A disk would idle during each copy |
| **Two threads each copy, checksum and write 512 KiB at a time** | 4.18, 4.03; 4.59, 4.60; 4.78, 4.48 | 660, 765; 438, 529; 407, 509 | Chosen |
| The same with 256 KiB | 4.51, 4.26; 4.48, 4.26; 4.26, 4.01 | 366, 424; 365, 430; 420, 489 | It would halve a disk's requests in size |

The guess was that each removed copy would save its share. It does not, because the cost is the first access to memory that no cache holds, and that only moves to the next step: without the
segment's buffer, the kernel's copy rose from 1.5 to 5.7%. The WAL's change removes no copy. Before, one thread filled each buffer and a new goroutine wrote it from another core, so the bytes left
their cache, and each 512 KiB waited for two wake-ups. The frame's checksum is now combined from those of its chunks, and the format is the same.

On the disk, which limits the rate, three alternating runs gave 392, 376 and 320 MB/s before, and 405, 367 and 324 after.

CRC-32 with AVX-512 runs at 31 GB/s here against 22 for CRC-32C, so it would save under 1% in the one checksum that is not stored.

## On a dedicated machine

One node on 8 cores and a tmpfs, in three alternating runs of 2 s. All changes between the commits are measured together.

| | e9cba185 | 00ab8ab1 |
| --- | --- | --- |
| One-record requests, thousands per second | 207; 270; 293 | 253; 280; 269 |
| One-record batches, thousands per second | 594; 805; 813 | 825; 769; 773 |
| MB/s in batches of 64 KiB | 1,444; 2,335; 2,340 | 1,783; 2,443; 2,675 |

The bytes rose in every pair, by 5 to 23%. Three runs of `bench/node/targets.sh` at aad6662e met a busy host, for which the cores waited 242 s in 245 s. One node then took only 97,000 to 144,000 requests/s
and 1,138 to 2,336 MB/s. Three took 403 to 1,112 MB/s on the tmpfs and 258 to 283 on the disk, and one leader at a round trip of 30 ms took 442, 481 and 624.

## What stands in the way

The WAL's change has not been timed on a quiet machine, so 2,720 MB/s is not shown. `bench/node/targets.sh` measures it. The aim needs nine tenths of what the cores allow, and the kernel's three copies and its
page allocation are a third of the CPU time.

One leader at a round trip of 30 ms took 263 and 296 MB/s on the shared machine, where all processes had 8 contended cores. At 150 ms it took 158 MB/s with a median of 189 ms, so about 30 MB were in flight. That window
would allow over 800 MB/s at 30 ms, and the earlier quiet runs had 440 to 600. A real link also needs a larger `net.ipv4.tcp_wmem`.

## Other paths

Three nodes on tmpfs shared 8 cores with the client, at a load average of 60 to 100. One run each, unless a cell has several.

| Path | Small | Large |
| --- | --- | --- |
| An append with 1, 10 and 100 tailing readers, at 2,300/s: µs of CPU time on all nodes | 580; 720 | 1,370 |
| One node, batches of 64 KiB, with 1 and 10 tailing readers: ns per appended byte | 5.8 | 12.1 |
| Its replay on 12 connections | | 1,700 to 2,600 MB/s |
| OffsetCommit of 8 partitions, in a topic of 96 and of 10,000 | 193 µs | 220 µs |
| Metadata of those topics | 126 µs | 3.3 ms |
| `append` and `read` of one record, and of 200 MB | 31 and 39 ms | 0.8 and 0.6 s |
| `append` of 2,000,000 short keyed lines to 12 partitions, and to 10,000 | 2.3 s | 12.8 s |
| `verify` of about 1.6 GB in few groups, and of 10,000 small groups | 0.9 s | 7.7 s |
| `read --tail 1` of one partition, and of 10,000 | 37 ms | 5.3 and 7.5 s; **now 0.85 and 0.88** |
| `read` of 10,000 partitions with up to 4,000,000 records | | 6.2 and 8.6 s; **now 1.8 and 2.8** |

`read` was the worst gap. It paused each finished partition by itself, and franz-go copies the set of paused partitions in each such call. It now pauses them once per poll.

| What is left | Cause |
| --- | --- |
| `append` to 10,000 partitions | franz-go takes 3 µs to buffer a record there, and sends whenever one partition's linger ends, so batches stay tiny. Four times the window gained nothing: 5.8 and 9.4 s for 1,000,000 lines became 6.8 and 8.2. A linger of 250 ms took 5.3-6.6 s to 3.9-4.1, but 12 partitions from 1.0-1.1 s to 1.1-1.4, in three runs. |
| Metadata of a large topic | Even a cached response first looks up each group and its leader, which is 85% of its time. |
| `verify` of small groups | Each takes several calls between nodes, and 1.8 ms of CPU time. |
| A reader of one partition whose replicas are 30 ms apart | Each Fetch waits for a majority, so a consumer's default of 1 MiB per partition allows about 30 MB/s. It got 26, and 83 to 100 with a limit of 50 MB. Skipping the wait would return a stale high watermark. |
