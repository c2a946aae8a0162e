# Load generator: checking every record in constant memory

## Problem

An hour at 60,000 records/s is 216 million records, each read by three or four readers. All of them must be checked,
by a process that may share its cores with the servers.

## The check

| Option | Memory for that hour | Drawback |
| --- | --- | --- |
| Store each record's partition and offset | 2.6 GB at 12 bytes each (computed) | Grows with the duration. |
| Match reads and acknowledgements in a sliding window | Depends on the slowest reader | Unbounded with a backlog reader or a stalled one. A read may also precede its acknowledgement. |
| **Compare digests** | 1.5 MB for 400 partitions, 16 producers and 4 readers (computed) | A lost or misplaced record is found at the end, and is located only to a partition and producer. |

The acknowledgements and each reader keep a count and a sum of hash(checksum, offset) per partition and producer.
Damaged bytes, gaps, duplicates and reordering need no comparison, so they are reported at once with their offset.
A record's sequence number determines its due time, so no timestamp is stored either.

Generating a 1 KiB record, and recording its acknowledgement and three reads, takes 1.5 µs and no allocation
(`go test -bench Record ./internal/tool/bench`).

## What the clients cost

franz-go without linger dominates. These are single 6 s runs against franz-go's in-memory broker, kfake, in a second
process on an idle 8-core AMD EPYC VM: 6 brokers, 400 partitions, 16 producers, 3 readers. Latencies include kfake's.

| Records/s | Setting | Cores | Peak RSS, MiB | Send lag p50; p99, ms | Append p99, ms |
| --- | --- | --- | --- | --- | --- |
| 500 | | 0.6 | 42 | 0.15; 0.29 | 1.0 |
| 20,000 | | 3.6 | 50 | 0.14; 2.6 | 15 |
| 20,000 | `GOGC=400` | 3.4 | 91 | 0.12; 1.9 | 11 |
| 20,000 | `GOMAXPROCS=2` | 1.8 | 48 | 0.14; 3.2 | 42 |
| 20,000 | `GOMAXPROCS=1` | 1.0 | 48 | 2.3; 13 | 38 |
| 60,000 | | 3.5 | 69 | 0.19; 7.5 | 65 |
| 60,000 | `GOMAXPROCS=2` | 1.9 | 63 | 1.7; 14 | 57 |

The cost follows requests, not records: with less CPU the clients send larger requests and keep the rate, at a higher
latency. On one machine they therefore compete with the servers for about half of the cores. The report includes the
send lag, so that a late generator is visible.

## A false outlier

The run at 500 records/s had a 1 s warm-up and an append-to-reader maximum of 1.2 s. In eight repetitions without
warm-up, every read slower than 300 ms ended within the first 1.4 s. franz-go starts fetching while it is still
assigning partitions, and the remaining ones wait for that long poll, which lasts up to 5 s. The default warm-up is
therefore 5 s.

## Several client machines

One client machine cannot carry the reference load. Options, which were argued and not measured:

- Independent runs on one topic. Every reader reads all of it, so N processes multiply the read load by N.
- Separate producer and reader processes. Append-to-reader latency would depend on two clocks, and the check on exchanged digests.
- A subset of the partitions per process (chosen). Each process times and checks its own records. A producer then uses only
  one Nth of the partitions, so its batches are somewhat larger than in one process.

Per-second histograms would make the merged timeline exact, but encoding one holds the recorder's mutex, and 1 ms a second
would already show at p99.9. So the merged timeline had the highest percentile of any share, until encoding
[moved to another goroutine](120-machines.md).

## Garbage collection

20,000 appends/s with three readers for 9 s, 6 nodes on the same 32-core VM, three alternating runs:

| | Collections | Client CPU, s | Send lag p99, ms | Append p50, ms | Append p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| Default | 509, 556, 554 | 64, 66, 66 | 3.8, 3.1, 3.4 | 4.4, 3.7, 3.9 | 27, 18, 15 |
| `GOGC=400` | 78, 86, 83 | 53, 55, 55 | 2.4, 2.5, 2.3 | 3.7, 2.9, 3.3 | 15, 20, 20 |
| 256 MiB reserve (chosen) | 18, 20, 19 | 51, 53, 53 | 2.0, 1.4, 1.6 | 3.7, 2.9, 3.0 | 18, 24, 16 |
| Both | 5, 5, 5 | 57, 54, 55 | 2.1, 2.2, 1.4 | 3.5, 3.1, 2.9 | 20, 26, 22 |

The reserve saves a fifth of the client's CPU time. It did not change the append p99.9.
