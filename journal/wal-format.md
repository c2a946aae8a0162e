# WAL format and preallocation

## Problem

Every acknowledgement waits for one WAL sync, so the commit path must do one write and one `fdatasync` and nothing else.
Replay must also tell three things apart that all fail a checksum: a torn last write, stale bytes in a recycled file, and
damage to synced data.

## Preallocation

4 KiB `pwrite` and `fdatasync`, 1,000 times, three alternating runs, ext4 on a shared virtual machine:

| Blocks | p50 | p99 |
| --- | --- | --- |
| Appended | 336-438 µs | 543-716 µs |
| From `fallocate` | 328-343 µs | 492-562 µs |
| Written before | 151-170 µs | 288-443 µs |

`fallocate` gains almost nothing, so new files are filled with zeros and old ones are recycled. Zeros double the bytes written
until the log has reached its budget. To keep eight nodes that start on one disk from paying that at once, the first file has
256 KiB and the next is prepared only when a quarter is used. The writer never waits for preparation: it extends the
current file, at the cost in the first row. The fill step of 1 MiB with a sync each was not compared with other pacings.

In a burst, or on a rebuilt node, those zeros are a third write of each byte: six new nodes at 60,000 appends/s wrote 1,025 MB/s to
their disk. Above 32 MiB/s, new files now come from `fallocate`, which leaves 700 MB/s. On 32 cores with TLS, in the first seconds
of a cluster, three alternating runs gave these p50; p99 in ms. The host was busy, and less so in each second run of a pair.

| Appends/s | Zeros | **`fallocate`** |
| --- | --- | --- |
| 60,000 | 29, 22, 17; 73, 60, 52 | 14, 12, 8.3; 60, 40, 28 |
| 120,000 | 72, 62, 57; 126, 145, 116 | 41, 39, 27; 87, 305, 91 |

Eight cores are the limit before the disk. There, 60,000/s gave 71, 73, 56; 160, 169, 131 with zeros and 71, 55, 57; 167, 132, 170 without.

## Frames

| Option | Verdict |
| --- | --- |
| A checksum and synced offset per record | Works, but costs a header per record, and the event loop would need each record's size first. |
| **A checksum per group commit** | Chosen. A frame is synced before the next begins, so any later intact header proves that a bad frame is damage. |
| File number in each frame, against stale bytes | A client could embed a valid header in a payload and make a clean tail look damaged. |
| Random salt in a file header | Recycling needs a header write, a sync and a rename, with a crash state between each. |
| **Random salt in the file name** | Chosen. One rename invalidates all frames. |

The price of a checksum per commit: damage cannot be attributed to one replica, so all replicas of the node reset. Per-record
checksums would not fix that, since the damaged bytes can be the `ReplicaID`. The damaged directory is kept, because a group
with one replica has no other copy.

A torn frame at the start of a file can leave an intact header, whose position the log then reuses. That would send a later
replay to the wrong file, so a start gives every file after the last frame a new salt.

## Append buffer

The first version allocated 128 KiB after a flush and let `append` grow it. The second encodes into 256 KiB chunks and reuses
them when they are durable. One run of the first and three of the second, not alternated, 1 KiB records:

| Records per commit | Growing: p50, garbage | Reused chunks: p50, garbage |
| --- | --- | --- |
| 16 | 180 µs, 16 kB | 211-231 µs, 0.14 kB |
| 256 | 890 µs, 1.1 MB | 406-453 µs, 0.4 kB |
| 4,096 | 23.8 ms, 21 MB | 6.4-6.8 ms, 2.7 MB |

Large commits gain 2x to 3.5x. The first row is slower, by about as much as this machine's sync time varies between runs.

## One sync in flight or several

Commit 49f90e3 with `X_PIPE=3` writes and syncs up to three frames at a time, and reports them in order. Each starts on a new page,
because direct writes cannot share one. Its replay was not adapted: frames would also have to store the synced position, since
more than the last one can be torn. `X_DSYNC=1` keeps one frame in flight, and replaces the two system calls by one with `RWF_DSYNC`.

Append latency in ms as p50; p99, with TLS and 400 partitions of 5 on six processes, in three alternating runs:

| Load | **One in flight** | Three in flight | `RWF_DSYNC` |
| --- | --- | --- | --- |
| 500/s, 8 cores | 1.6, 1.7, 1.5; 3.8, 3.6, 2.7 | 1.6, 1.6, 1.6; 3.8, 3.0, 3.6 | 1.4, 1.5, 1.8; 2.3, 4.1, 4.0 |
| 10,000/s with readers, 8 cores | 8.7, 8.9, 8.5; 22, 23, 25 | 9.3, 9.1, 9.7; 24, 26, 25 | 8.9, 11.4, 9.0; 23, 33, 25 |
| 60,000/s, 32 cores | 8.7, 7.0, 6.6; 27, 24, 31 | 15, 7.3, 7.4; 41, 29, 27 | |
| 50,000/s, one node on 2 cores | 9.3, 5.4, 4.8; 33, 26, 23 | 5.6, 7.2, 5.3; 26, 32, 23 | 8.5, 4.5, 3.8; 32, 27, 20 |

Several syncs gain nothing, because a sync takes 0.2 ms and appends wait for cores, not for the previous sync. A disk with syncs of
several ms might differ, and was not measured. `RWF_DSYNC` seemed to win the last row, but the host stole less time in its runs. In five more pairs in the
opposite order it lost four, with a p50 of 2.8-4.0 ms against 2.2-3.4 ms.

## Details: WAL

The writer takes everything that is queued, writes it as one frame and syncs it, with no fixed delay. A frame is a
52-byte little-endian header and a payload of any size. On Linux the writes bypass the page cache, if the file system allows it.

The event loop encodes each frame and handles its completion, but never waits for the disk. On Linux a dedicated thread calls
`pwrite` and `fdatasync`. A goroutine writes frames above 1 MiB, the first frame of a file, and all frames on other systems.

Files have 256 KiB to 16 MiB. The next is four times larger if the current one is on course to fill within 4 s, and four
times smaller if that takes over 32 s. A background queue prepares the next file, by recycling a released
one or by writing zeros in synced steps of 1 MiB, or with `fallocate` above 32 MiB/s of appends. If it is not ready, the writer extends the current file. Recycling renames
a file to a new salt, which invalidates its old frames.

## Details: Salvage

A node reads all intact frames of a damaged WAL, also released ones. Each replica keeps its last intact checkpoint, and the entries that
provably follow it. It recovers the rest from its peers.

If a copy of those entries does not fit, or exceeds both 16 MiB and half of the free space, the node moves them, and deletes each damaged file once its entries are durable. That needs space for the
checkpoints and the largest WAL file, and resumes after a crash. Intact entries that follow a lost one stay in `wal.damaged/*.unsalvaged`.
