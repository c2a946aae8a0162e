# A saturated node beside Kafka, and why large batches are still written twice

## Result

`bench/node --nodes 3 --tls --duration 4s` at 1e2075b, on a quiet 32-core AMD EPYC virtual machine, with 8 cores per node and three replicas. Each cell has three runs.
Kafka 4.4 had `acks=all`, `min.insync.replicas=2`, a heap of 6 GB and a warm-up of 15 s per workload, or 10 s on the disk. Every record was checked.

| System | Thousand requests/s | Thousand batches/s | MB/s on tmpfs | MB/s on one shared disk | Cores of 24 on tmpfs |
| --- | --- | --- | --- | --- | --- |
| churnlog | 182; 162; 163 | 538; 472; 466 | 1,457; 1,451; 1,395 | 367; 328; 300 | 7.6; 9.9; 19 |
| Kafka, 4 network threads and 2 fetchers | 51; 56; 54 | 191; 193; 190 | 848; 838; 819 | | 19; 15; 16 |
| Kafka, 8 and 4 | 53; 50; 52 | 209; 179; 205 | 908; 841; 940 | | 21; 19; 19 |
| Kafka, 6 and 1 | | | | 325; 489; 507 | |
| Durable Kafka, 6 and 16 | | | | 127; 116; 129 | |
| churnlog over the best default Kafka, and the aim | 3.0; 2 | 2.3; 2 | 1.6; 1 | **0.67**; 1 | |

churnlog has 2.6 times durable Kafka's bytes on the disk, where the aim is 2.

## The miss on the disk

Three replicas that write 328 MB/s twice send 1.97 GB/s to the device, and its roofline is 2.0 GB/s. On a noisier host the roofline was 1.0 to 2.3 GB/s, and six times the rate 1.2 to 2.3. A node's counters show no third write: 106 MB of appends
made 106 MB of WAL and, with the buffered rest, 106 MB of segments. So only writing once could close the gap. A run stores at most 8 GB, which fits Kafka's page cache, so default Kafka did not have to wait for the device.

| Way to write once | Why not |
| --- | --- |
| A large batch goes straight to its segment, which is synced before the acknowledgement | That is durable Kafka's layout: one sync per partition and commit, at 127 MB/s here. The [model](storage-layout.md) gained 14% from it. A batch's position is also known only when it is applied. |
| Payloads stay in the WAL | [Built before](storage-layout.md#the-whole-system): twice the saturation rate, but 3 to 5 times the p99.9 under churn, which is the main job. |
| The segment shares the WAL's blocks through a reflink | Not built. ext4 has none, and both offsets must be aligned to 4 KiB, which needs a new segment format. |
| Direct writes to many files share one flush of the device | Not built. No file system promises that for newly allocated blocks. |

Neither of the first two helps a large cluster, whose default clients send batches of a few records. A node with its own disk of this speed is limited to 1 GB/s of stored
bytes, and a node of 30 that take 1 GB/s with three replicas stores 100 MB/s. So the second write stays. [A later design and measurement](writing-once.md) confirmed that.

## Small nodes and replays, beside 00061e2

The two ran alternately on the shared machine, at a load average that fell from 89 to 24. Small nodes are three, with TLS and a reader.

| Measure | 00061e2 | 08b06de or later |
| --- | --- | --- |
| One core, 2,300 requests/s: µs of CPU time per request | 649; 631; 624 | 586; 570; 581 |
| p50, ms | 0.86; 0.79; 0.64 | 0.84; 0.77; 0.98 |
| Idle: % of a core for all three, over 3 s | 2.2; 2.0; 2.2 | 2.2; 3.1; 2.5 |
| Two cores: the same three | 687; 711; 657 | 598; 642; 626 |
| | 0.86; 0.86; 0.60 | 0.75; 0.82; 0.65 |
| | 2.7; 2.6; 2.6 | 2.4; 2.6; 4.1 |
| Replay of 3 GB from one node on tmpfs, MB/s | 4,180; 3,877; 3,524 | 4,309; 4,469; 4,065 |

The idle cost was higher in four of six pairs by more than 1%, and was not traced. Eight nodes on a quiet machine had taken 18 to 25% more CPU time than 00061e2. One pair of profiles under
that load at half its rate, on the shared machine, had 18,200 samples against 20,100 and no new cost. So that rise is neither explained nor shown to be gone.

## Other paths

Three nodes on a shared machine with a load average of 100 to 230, so the rates are lower bounds.

| Path | Before | After |
| --- | --- | --- |
| `append` and `read` of one record; `verify` of an empty topic | 57 ms; 80 ms; 20 ms | |
| `append` of 300 MB in lines of 1 kB, to one partition and to twelve | 2.4 s; 1.8 s | |
| `read` of those | 1.3 s; 0.7 s | |
| `append` and `read` of 2,000,000 keyed lines of 55 bytes | 3.3 s; 0.7 s | |
| `append --json` of 1,000,000 such records | 7.8; 6.9; 7.4 s | 5.0; 4.0; 3.9 s, by parsing the buffered lines on up to 8 cores |
| `read --json` of them | 1.7; 1.4; 1.7 s | 1.1; 1.0; 0.8 s, likewise |
| `verify` of 2.4 GiB | 0.74 s | |
| OffsetCommit of 8 partitions; Metadata of 96 | 166 µs; 144 µs of CPU time on all nodes | |
| One append with 1, 10 and 100 tailing readers, at 2,300/s | 570; 790; 1,130 µs of CPU time on all nodes | |

`verify` compared 8 groups at a time, which explains its 1 GB/s on 489 machines. It now compares one per node, up to 100. That has not run on such a cluster.
With TLS and a reader, the functions of transactions and ACLs have 0.6% of the samples under one-record requests that use neither, and 0.3% under `batches`.
The profile of a commit is flat: no function above 7%, and an eighth in CBOR.
