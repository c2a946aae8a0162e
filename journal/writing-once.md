# Writing large batches once

## Problem

Three nodes on one disk take 330 MB/s in batches of 64 KiB, and default Kafka 490. [The device is full](node-beside-kafka.md#the-miss-on-the-disk), because each byte
goes to the WAL and then to its segment. Closing the gap needs 48% more.

## The smallest safe design

A batch of 32 KiB or more is *staged*: it goes to its segment when it enters the Raft log, and the WAL gets only a reference.

| Question | Answer |
| --- | --- |
| Where does the batch go? | Its position and offset are known only when it is applied. The replica predicts them, assuming that all earlier entries succeed and none rolls the segment. |
| What does the WAL hold? | The command's prefix, the batch's own header, and the file, position and checksum of its records. |
| A torn write | With both syncs side by side, a durable reference may lack its records, which replay cannot tell from damage. So the segment's sync comes first. |
| A wrong prediction | A duplicate, a refused sequence, a roll or a new leader's entries put other bytes where acknowledged entries have their only copy. The replica must first log those entries whole, and hold the segment's writes until that is durable. |
| Catch-up and repair | They write to the same files, on the rule that [a name never gets different bytes](segment-list.md). Staged bytes break it, so both must wait for that logging too. |
| Retention on a full disk | It unlinks segments without a checkpoint, because replay needs none of them. With references it would have to write a WAL that has no space. |
| Replay | It reads the references after the last checkpoint from the segments. Damage in a segment then truncates a Raft log, where today it only starts a repair. A sole replica would lose acknowledged records that the WAL now restores. |
| Salvage and the offline tools | They read the WAL alone, and would have to open segments. |
| Light load | A growing file's sync precedes the WAL's. So only a node with a backlog should stage, and both paths stay in use. |

## What it could gain

`go run ./bench/writeonce` at 37dc3f6e, which the next commit removes, has only the disk traffic: three writers, and batches of 68 KiB for random partitions.
Its WAL page is synced beside the segments, so it overstates the design above.

A first version ran three times on the shared machine, at a load average of up to 70. Figures are MB/s of each writer.

| Partitions, with 120 batches per commit | Twice | Once: write and sync each file | Once: start all writebacks, then sync | Once: `O_DIRECT` and `fallocate` |
| --- | --- | --- | --- | --- |
| 96 | 151; 124; 156 | 175; 144; 180 | 161; 226; 249 | 192; 287; 244 |
| 4 | 170; 183; 173 | 253; 428; 330 | | 162; 262; 169 |

With 16 batches per commit, in one short run, the four took 64, 56, 65 and 45 MB/s, and a commit 8.5, 19, 14 and 18 ms.

## Choice

**Not built.** With 96 partitions a commit touches about 68 files, and each needs its own sync. Buffered writes, the form that fits the segments, then gained 15%, or 7 to 82% in two phases,
and small commits became slower. Those runs are noisy, and do not exclude that the second form would reach Kafka. The risk decided. Direct writes need whole pages, and [must not mix](page-cache.md) with the buffered ones of appends and repairs.

The first hope was that it would also shorten the tail under churn. It cannot: the main job's batches have a few records, and would never be staged. The design pays
only for a few partitions that saturate a disk, and for those it turns a segment from a copy of the WAL's data into the only one.
