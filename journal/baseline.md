# The baseline

Commit `cc70b8f383438958776e433908846c5ed1967687`, tagged `baseline`, is the first in which the main job runs from
start to finish. Nothing in it is tuned against whole-system measurements. Later speed work is compared with it.

## Method

`bench/run.sh` with its defaults: 8 processes, 400 partitions of 5 replicas, 10,000 appends/s of 1 KiB, 16 producers,
3 tailing readers and a backlog reader, 1 GB per node at the start, and each node rebuilt once.

The machine is an otherwise idle 32-core AMD EPYC VM with 128 GiB, Linux 6.18 and one ext4 volume. By `dd`, it takes
1.7 GB/s of synced bulk writes, and 0.14 ms for a synced overwrite of 4 KiB. Clients and nodes share it.

## Figures

Three runs. Latencies are in ms.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Append without churn: p50 / p99 / p99.9 / max | 4.1 / 89 / 164 / 184 | 3.8 / 20 / 32 / 45 | 3.4 / 20 / 32 / 51 |
| Append with churn | 8.5 / 299 / 435 / 686 | 7.1 / 300 / 415 / 704 | 7.2 / 70 / 101 / 213 |
| Append to reader without churn | 6.4 / 96 / 172 / 201 | 5.9 / 25 / 40 / 65 | 5.3 / 26 / 41 / 81 |
| Append to reader with churn | 12 / 277 / 411 / 697 | 9.9 / 280 / 392 / 710 | 9.9 / 73 / 108 / 220 |
| p99.9 of appends, with churn over without | 2.7 | 12.9 | 3.1 |
| Median node size, GB | 1.56 | 1.46 | 1.44 |
| Median drain / rejoin / refill, s | 2.3 / 1.6 / 3.2 | 1.5 / 1.6 / 2.5 | 1.3 / 1.6 / 3.0 |
| Share of time with an open move | 73% | 71% | 68% |
| Records acknowledged, besides the preload | 859,139 | 780,172 | 764,195 |
| Failed sends, violations, differing replicas | 0 | 0 | 0 |
| Wall time; CPU time of the whole VM, s | 109; 2,288 | 101; 2,029 | 99; 2,070 |

The goal under churn is a p99.9 within 25 ms and 1.5 times that without churn, and no delay above 250 ms. The baseline
misses the first two in every run, and the third in two of three.

## Where the time goes

One run each, with `--preload 0 --rebuilds 1`, so these are leads and not results.

| Variant | Without churn: p50 / p99 / p99.9 | With churn | Cores per node | Resident MB per node |
| --- | --- | --- | --- | --- |
| As it is | 3.9 / 18 / 27 | 5.9 / 34 / 60 | 1.7-2.0 | 181-194 |
| `GOMAXPROCS=4` | 2.7 / 15 / 30 | 3.9 / 30 / 49 | 1.6-2.0 | 167-181 |
| `GOGC=400` | 2.7 / 20 / 32 | 3.8 / 26 / 46 | 1.8-2.1 | 405-538 |

- **Copies are the first suspect for the tail under churn.** With little data to copy, p99.9 is 46 to 60 ms instead
  of 101 to 435 ms. A drain moves 1.5 GB in 1.3 to 2.3 s, because seven receivers may each write 512 MiB/s to the one disk.
- **Read confirmation outweighs replication.** A node that served about 850 Produce and 850 Fetch requests a second
  started about 18,000 ReadIndex rounds, one per partition of each Fetch, at 8 messages each. The event loop's
  iterations and message handling are a third of its CPU time. One confirmation per peer instead of per group would
  remove most of that.
- **System calls and wake-ups are another half**: 28% in calls, mostly `writev` of about 9,000 frames a second, and
  22% in the Go scheduler.
- Fewer threads and fewer collections do not shorten the tail without churn.
