# What grows with the data on a node

## Problem

A node of a 3 TB cluster holds up to 125 GB, which is 1,863 full segments. The largest measured node had 3 GB. Reading the code
gave three costs that are linear in a partition's segments: the segment list in each checkpoint, the scan of that list for a
timestamp, and the directory listing of each retention step.

## Method

The disks had 24 GB free, so six two-core machines each ran a one-node cluster without TLS, and were measured at 1.5 GB and
again at 15 GB. A build with a smaller `MaxSegmentBytes` reached the file count of 125 GB (8 MB) and ten times that (0.8 MB).

    churnlog bench --rate 18000 --value-size 4KiB --producers 4 --readers 0 --duration 20s    # then 180s

A restart is SIGKILL, a drop of all kernel caches, and the time from the process start until ListOffsets has succeeded for every
partition. The first follows the load at once, and two more follow on the idle node. Memory and descriptors are read 7 s after the
last. A lookup is a Fetch of one batch at a random offset, or a ListOffsets for a random timestamp, in the largest partition. Each
answer was checked. The page cache was dropped before each of 200 cold lookups, but the hypervisor's cache may have been warm.

## Results

Each cell is one run at 1.5 GB, and then at 15 GB.

| Partitions, segment | Files | Resident MB | Descriptors | Idle restart, ms | Restart after load, ms |
| --- | --- | --- | --- | --- | --- |
| 1, 64 MiB | 97; 298 | 22; 22 | 14; 14 | 41-47; 36-46 | 1,113; 450 |
| 1, 8 MB | 253; 1,933 | 22; 23 | 14; 14 | 42-47; 50-54 | 410; 630 |
| 1, 0.8 MB | 1,943; 18,921 | 23; 27 | 14; 14 | 41; 42-47 | 379; 275 |
| 400, 64 MiB | 437; 527 | 28; 36 | 51; 58 | 118-209; 126-184 | **2,410; 2,278** |
| 400, 8 MB | 503; 2,099 | 29; 31 | 23; 49 | 130-179; 134-152 | **3,234; 2,533** |
| 400, 0.8 MB | 2,118; 19,098 | 28; 33 | 20; 23 | 148-168; 167-174 | **2,419; 2,790** |

| Lookups, ms | Offset, cold p50 | Cold p99 | Warm p50 | Timestamp, cold p50 | Cold p99 | Warm p50 |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 64 MiB | 1.1; 0.9 | 3.3; 11 | 0.18; 0.13 | 0.55; 0.50 | 1.1; 2.5 | 0.12; 0.15 |
| 1, 8 MB | 1.4; 2.0 | 15; 11 | 0.26; 0.26 | 0.83; 1.2 | 1.7; 2.1 | 0.15; 0.21 |
| 1, 0.8 MB | 1.1; 1.2 | 11; 12 | 0.19; 0.14 | 0.69; 0.68 | 2.0; 1.4 | 0.11; 0.20 |
| 400, 64 MiB | 0.6; 1.2 | 2.5; 5.3 | 0.13; 0.14 | 0.40; 0.46 | 2.4; 1.6 | 0.12; 0.15 |
| 400, 8 MB | 0.9; 1.5 | 3.6; 11 | 0.17; 0.14 | 0.87; 0.69 | 2.1; 1.1 | 0.13; 0.11 |
| 400, 0.8 MB | 1.9; 2.1 | 17; 18 | 0.27; 0.21 | 1.2; 1.2 | 2.7; 2.2 | 0.12; 0.15 |

Peak memory under load was 157 to 364 MB at 1.5 GB, and 163 to 249 MB at 15 GB. Random lookups fill the descriptor cache and stop
there, at 526 descriptors in all. CPU time at 2,000 appends/s differed by -3 to +6% between the sizes, and idle CPU time stayed
within 0.28 to 0.63% of a core.

## Choice

Nothing was changed. I expected the scan for a timestamp to need a binary search, but 17,000 more segments in one partition add
0.09 ms to a lookup, and 4 to 5 MB of memory. Retention at those file counts was not measured.

The restart directly after load misses 2 s with 400 partitions, at both sizes. It replays the WAL, whose size does not depend on the
stored data.
