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
