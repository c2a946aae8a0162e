# The page cache and direct I/O

## Problem

A system-wide profile of a 2-core node at 30,000 appends/s in a cluster of 12 showed 11% of the machine in the kernel's
allocation of pages, under `pwrite`. The virtual machine returns free memory to its host, so the first touch of a page is a
fault in the host. A log that only grows touches new pages all the time.

## Microbenchmark

One thread appends 256 KiB at a time to 100 files at 200 MB/s, and syncs each every MiB. Another overwrites 16 KiB and
syncs it, as the WAL does. One run of 3 s each on an idle 8-core virtual machine with ext4.

| Bulk writes | Their CPU time, µs per KiB | WAL sync p50 / p99 / p99.9, ms |
| --- | --- | --- |
| None | | 0.18 / 0.41 / 1.0 |
| Buffered | 4.6 | 0.26 / 0.60 / 7.9 |
| Buffered, then `POSIX_FADV_DONTNEED` | 1.1 | 0.22 / 0.59 / 1.2 |
| `O_DIRECT` | 0.46 | 0.17 / 0.44 / 0.59 |

## Segments and copies: buffered, and freed behind

Freeing gets 85% of the gain of direct I/O. The rest has a price: a catch-up and the open replica may write the same range of
a file, and their partial pages would need buffered writes. Linux can fail a later fsync if a direct write meets a page that was
dirtied meanwhile. The file queue would also wait for the device.

In one run each at 20,000 appends/s on six processes and 8 cores, p50 / p99 fell from 18.5 / 69 ms to 11.3 / 33 ms. That
version also freed the WAL's pages.

The cost is that copies and lagging consumers read from the disk. On a machine that owns its memory, the gain is probably small,
and that was not measured.

The whole system later confirmed the choice. Commit 49f90e3 with `X_SEG=1 X_FLUSH=1000` writes the whole pages of segments directly, once
a second. Six processes with TLS, no readers, three alternating runs:

| | Buffered | Direct |
| --- | --- | --- |
| 32 cores, p99 at 60,000/s, ms | 27, 24, 31 | 28, 30, 23 |
| 32 cores, saturation, 1,000/s | 113, 105, 149 | 116, 127, 105 |
| 8 cores, p99 at 25,000/s, ms | 51, 45, 48 | 53, 26, 45 |
| 8 cores, saturation, 1,000/s | 125, 135, 123 | 134, 110, 117 |
| Its peak resident MiB | 345, 414, 464 | 736, 745, 741 |

## WAL: direct

The WAL has one writer and is read only at a start. The buffered side keeps its recycled files cached, and both call `fdatasync`. Six
processes on 8 cores, three alternating runs, append latency in ms.

| Appends/s | Buffered: p50; p99 | Direct: p50; p99 |
| --- | --- | --- |
| 10,000 | 10.2, 9.4, 9.0; 36, 34, 35 | 7.8, 7.9, 6.2; 26, 25, 20 |
| 40,000 | 39, 45, 46; 106, 128, 144 | 31, 35, 38; 91, 102, 107 |

Direct I/O won every pair, with 3 to 13% less server CPU time. The commit "Write the WAL with direct I/O" replaces the buffered
side. `O_DSYNC` in place of `fdatasync` saved 2 of 73 µs in the microbenchmark, and was not adopted.

With free cores the two are equal. On 32 cores at 60,000/s, p50 was 8.7, 7.0 and 6.6 ms direct and 12.4, 6.7 and 5.2 ms buffered
(49f90e3 with `X_WALBUF=1`), and p99 was 27, 24 and 31 ms against 32, 22 and 25 ms.
