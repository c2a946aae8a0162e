# Running Apache Kafka beside churnlog

The speed targets are ratios to Kafka, but no harness could run it. This entry covers the harness, its first
run and the tuning of Kafka.

| Question | Choice | Rejected |
| --- | --- | --- |
| Security | Kafka's certificate and `PLAIN` login derive from the churnlog secret, so every client command works unchanged. | A second authority from OpenSSL: more files to distribute, and other client flags per system. |
| Administration | A Go package on kadm, shared by `bench/cluster` and `bench/peers`. It writes a wiped broker's `meta.properties` itself. | Kafka's tools: each call would add the start of a JVM to the rebuild time. |
| Order of rebuilds | Each server appends a record to the topic `milestones`, which the others tail. | Fixed times leave idle gaps that differ by system. Polling the membership loads the cluster, and needs one rule per system. |
| Position of the new replica in a drain | Last, so leadership passes to a follower that is already in sync. An empty broker takes the drained one's position instead. | Always last: after a campaign the rebuilt brokers would lead almost nothing. |
| Test in CI | Unit tests only. `make test-peers-kafka` runs real brokers. | That test used 235 s of CPU time, for two clusters of six brokers. |

The first setup fenced a broker after 2 s, with heartbeats every 250 ms. At a load average above 100 on 8 cores, the controller
expired heartbeats, in-sync sets shrank and appends failed with `NOT_ENOUGH_REPLICAS`. That run also had 3 replicas with
`min.insync.replicas=3`, so one missing replica was enough. The values are now 3 s and 500 ms.

## First run

Twelve 8-core servers and four 8-core clients, with TLS and a round trip of 3 ms or more. Each system ran once, in the order Kafka default,
churnlog, cb59ee5, Kafka durable. Kafka ran on Temurin 25 without a reassignment throttle. Steal time was 3 to 8%. The floor was not run.

    LOAD_FLAGS="--request-timeout 10s --dial-timeout 5s" bench/cluster/compare.sh ... 60000:warm-up=60,steady=30,churn=75

| System | Steady p50; p99; p99.9, ms | Churn p50; p99; p99.9; maximum, ms | Reader p99.9 under churn, ms | Cores per node | Rebuilds |
| --- | --- | --- | --- | --- | --- |
| churnlog at ce5b8a6 | 10; 61; 94 | 12; 48; 79; 160 | 205 | 1.84 | 20 to 24 s for 2.8 to 5.0 GB |
| cb59ee5 | 12; 40; 84 | 15; 131; 248; 434 | 22,676 | 1.79 | 23 to 32 s for 2.8 to 4.6 GB |
| Kafka, default | 161; 338; 422 | 174; 1,491; 2,703; 4,170 | 2,834 | 2.67 | 76 s for 3.3 GB |
| Kafka, durable | 909; 2,343; 2,589 | 971; 5,046; 7,209; 13,487 | 7,897 | 3.14 | 26 s for 1.7 GB; a drain of 3.4 GB took 54 s |

No send failed, and every check passed. Each system's last rebuild outlasted the load.

A median of 161 ms without any fsync suggested a bottleneck in Kafka's settings.

## Why default Kafka's median is about 100 ms

The trials below ran once each, on another set of such machines at 60,000 appends/s, for 10 to 15 s after a warm-up of 35 s or more.
The rows of one group share a cluster, whose thread counts were changed while it ran. Compare rows only within a group,
because latency follows steal time.

| Group | Change | p50; p99; p99.9, ms | Cores per broker | Steal, % |
| --- | --- | --- | --- | --- |
| 1 | 4 network threads, 8 I/O threads, 1 fetcher instead of 2 | 110; 174; 203 | 2.64 | 7.4 |
| 2 | The same with a heap of huge pages, touched at the start | 91; 152; 169 | 2.62 | 4.8 |
| 2 | Client: linger of 5 ms | 118; 202; 236 | 2.49 | 6.6 |
| 2 | Client: linger of 10 ms | 92; 160; 197 | 2.58 | 4.9 |
| 2 | Client: linger of 20 ms | 39; 152; 178 | 2.57 | 5.1 |
| 2 | Client: one request in flight, for which franz-go must disable idempotence | 41; 102; 143 | 2.40 | 7.2 |
| 3 | 4 network threads, 8 I/O threads, 1 fetcher | 80; 139; 170 | 2.71 | 2.4 |
| 3 | 2, 4 and 1 | 79; 132; 295 | 2.66 | 2.3 |
| 3 | 1, 2 and 1 | 76; 124; 146 | 2.38 | 2.3 |
| 3 | 2, 4 and 2 | 84; 135; 220 | 2.79 | 2.2 |
| 4 | Durable, 24 I/O threads, 4 fetchers | 836; 1,704; 1,810 | 3.24 | 2.6 |
| 4 | 32 and 8 | 668; 1,303; 1,384 | 3.61 | 3.1 |
| 4 | 32 and 16 (chosen) | 573; 1,229; 1,475 | 3.79 | 1.7 |
| 4 | 32 and 32 | 590; 1,286; 1,425 | 3.76 | 2.3 |

No thread is saturated: on the broker that was sampled, the busiest used 13% of a core. The cause is a queue on each connection. Kafka serves one of
its requests at a time, a request waits for the fetches of all four followers, and an idempotent producer keeps five in flight.
The medians fit about 15 ms per request, times six. Latency therefore falls when the client sends *less* often, and no broker
setting changes it much. With a round trip of 0.1 ms instead of 3 ms this queue would be far shorter, so the ratio of steady
latencies is specific to slow networks. The guess that the hottest partition's leader causes it was wrong: all four shares had the same latency.

Durable Kafka is limited by its syncs, at 35,000 to 41,000 disk writes per second and broker.

The committed settings are Kafka's default thread counts and one fetcher. One run with 2 and 4 threads and without the touched heap
had a p99 of 721 ms at 50 to 65 s and 153 ms later; which of the two caused that was not separated. Socket buffers stay with the kernel's
autotuning, and the heap size and fetch waits were not varied.

## Throttles

Each row is one rebuild, from the start of the drain until the broker is live again. The JVM's stop and start take 4 to 5.5 s of it.

| System | Throttle, MB/s | Target of the drain | GB | Seconds | Append p99; p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| Default, 2 and 4 threads | None | All brokers | 3.4 | 12 | 2,998; 3,932 |
| The same | None | The empty broker | 5.9 | 49 | 2,720; 3,293 |
| The same | 200 | The empty broker | 5.7 | 49 | 1,524; 1,835 |
| Default | 200 | All brokers, and a refill | 3.3 | 78 | 3,211; 4,620 |
| Default | 100 | All brokers | 3.2 | 14 | 4,145; 5,276 |
| Default | 100 | The empty broker | 4.0 | 63 | 3,047; 3,736 |
| Default | None, but 12 partitions at a time | All brokers | 1.9 | 22 | 1,008; 1,524 |
| Default | The same | The empty broker | 2.7 | 38 | 1,376; 1,909 |
| Durable | 200 | All brokers | 3.1 | 26 | 3,015; 3,981 |
| Durable | 200 | The empty broker | 3.7 | 46 | 6,947; 8,716 |
| Durable | 200 | The empty broker | 3.1 | 27 | 5,014; 6,357 |

A rate ladder must come last in a schedule. In one run, Kafka needed almost a minute to deliver the backlog of 13 s at 200,000 and 400,000/s,
which invalidated the fault phases after it.

## Runs on twelve machines, with clients that do not linger

Unless a section says otherwise, runs use 400 partitions of 5 replicas, 1 KiB records with Zipf keys and 16 tuned producers, on AMD EPYC virtual machines
whose speed varies between runs. [Benchmarks](../docs/benchmark.md) describes the commands. Latencies are in ms.

The cluster figures are of commit 2c089f9 on 8-core machines and b310e2d on 2-core machines. The first release is cb59ee5.
Those commits precede the current bug fixes, which [cost some speed](cost-of-the-bug-fixes.md).

### Beside Apache Kafka

Twelve 8-core servers and four 8-core client machines run with TLS, three tailing readers, a backlog reader and 2 minutes of retention.
Under load a round trip between servers takes 2 ms, and an fsync 0.5 ms. Steal time is 1 to 9%, and tail latency follows it. The network
is a tunnel that uses the machines' cores. [Kafka 4.4](../docs/benchmark.md#the-setup-of-kafka) runs with its default of no fsync, and with an fsync
before each acknowledgement, as churnlog does.

    export LOAD_FLAGS="--request-timeout 10s --dial-timeout 5s --reread=false"
    bench/cluster/compare.sh SYSTEM ... 60000:warm-up=70,steady=20,churn=100,end=18

That is churnlog's schedule, with ten rebuilds. The other systems ran earlier on the same machines, with 45 s or more of warm-up and about
three rebuilds. Semicolons separate runs. No send failed, and every reader got every record.

| At 60,000 appends/s | churnlog | First release | Kafka, default | Kafka, durable |
| --- | --- | --- | --- | --- |
| Without churn: p50 | 11; 11; 11 | 10 | 94; 130 | 557 |
| p99 | 28; 33; 33 | 38 | 186; 236 | 975 |
| p99.9 | 36; 49; 42 | 58 | 209; 260 | 1,163 |
| During rebuilds: p50 | 14; 15; 13 | 12 | 110; 157 | 819 |
| p99 | 39; 43; 47 | 112 | 1,270; 3,506 | 6,193 |
| **p99.9** | **57; 69; 86** | 235 | 1,770; 4,489 | 8,454 |
| Maximum | 126; 164; 293 | 647 | 2,538; 9,724 | 11,914 |
| Append to reader, p99.9 | 124; 131; 164 | 971 | 1,753; 4,489 | 8,192 |
| Cores per node, without churn | 0.96; 0.94; 0.97 | 1.77 | 2.46; 2.31 | 3.83 |
| The same at 6,000/s | 0.61; 0.61; 0.60 | 1.41; 1.42; 1.31 | 1.53 | 2.36 |
| Worst delay after SIGKILL | 138; 153; 196 | not run | 4,310 | 6,445 |
| Worst delay after SIGSTOP, with client timeouts of 1 s | 1,720; 1,649; 1,645 | not run | 4,099 | 6,522 |

Default Kafka's first run reassigns 12 partitions at a time, and its second is throttled to 100 MB/s. Durable Kafka is throttled to
200 MB/s. Both fence a failed broker after 3 s. The [journal](kafka-comparison.md) has the other settings that were tried.

[The floor](../docs/benchmark.md#the-floor-of-a-cluster) with 2 ms batches has a p50 of 6, a p99 of 14 and a p99.9 of 19 on these machines. Those
are medians of four clients in three runs, whose p99.9 ranges from 10 to 192.

#### Where Kafka wins

- Its readers get a record within 2 ms of the acknowledgement. churnlog's need 5 to 6 ms more, which includes confirming each read with a majority.
- Default Kafka makes 100 to 250 disk writes per second and server, and churnlog about 2,300. churnlog also writes each byte twice.
- Its steady latency here is mostly a queue that a faster network would shorten: it serves one request per connection at a time, and
  a producer sends five. With one, for which franz-go must give up idempotence, its p50 is 41 and its p99.9 is 143.

#### Rebuilds

Each drain starts when the previous node has joined, with cold page caches. The table omits each campaign's first rebuild, which
has no empty node to drain to, and its last, which adds a refill.

| System | Rebuilds | Disk usage of the node, GB | Seconds from the drain until it has joined again |
| --- | --- | --- | --- |
| churnlog | 7 | 2.9 to 3.8 | 6.5 to 9.1 |
| churnlog | 17 | 4.1 to 4.8 | 9.2 to 15, median 11.5 |
| First release | 1 | 4.1 | 20 |
| Kafka, default | 2 | 2.7; 4.0 | 38; 63 |
| Kafka, default, without any limit | 1 | 5.9 | 49 |
| Kafka, durable | 2 | 3.7; 3.1 | 46; 27 |

A whole campaign of ten copies 0.98 to 0.99 times the rebuilt nodes' disk usage, of which about a tenth is not partition data. Its first drain runs at
495 to 580 MB/s, and that of default Kafka without a limit at 516. Beside the same load, plain TCP between all servers carries 1,470 MB/s.

#### Higher rates

Each rate ran three times without churn, for only 3 to 8 s.

| Appends/s | churnlog p50 | p99 | Reader p99 | Cores per node | First release, p99 |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 6.6; 6.4; 8.7 | 16; 18; 20 | 25; 26; 30 | 0.6 | 14; 19; 20 |
| 60,000 | 11; 11; 14 | 31; 27; 49 | 47; 40; 90 | 0.9 | 25; 28; 35 |
| 120,000 | 17; 17; 21 | 59; 64; 57 | 342; 130; 98 | 1.3 | 176; 50; 72 |
| 200,000 | 23; 23; 28 | 80; 71; 89 | 594; 251; 1,180 | 1.5 | 303; 75; 74 |
| 300,000 | 34; 35; 42 | 153; 116; 159 | 2,621; 2,048; 2,818 | 1.7 | 1,786; 149; 447 |

In one run per rate, default Kafka keeps p99 within 50 ms at 2,000/s but not at 3,000/s, and durable Kafka at 500/s but not at 2,000/s.

### Catch-up

The [guarantee](../docs/guarantees.md#4-isolated-incarnations) is 60 s per 10 GB, or 167 MB/s. These are all refills of the campaigns above, of 2.5 to 4.5 GB each, as the nodes
[report](../docs/metrics.md#catch-up) them. Times run from the process start.

| Campaign | MB/s |
| --- | --- |
| 1 | 421; 427; 405; 451; 460; 262; 403; 359; 418; 371 |
| 2 | 434; 412; 272; 355; 456; 417; 386; 388; 434; 395 |
| 3 | 379; 380; 317; 436; 363; 439; 364; 383; 387; 459 |

The receiver's network limits them: in one measurement beside the same load, plain TCP from eight servers to one carried 311 MB/s.
With a round trip of 80 ms and 2,000 appends/s, twelve refills of about 1.8 GB [ran at 185 to 214 MB/s](background-transfers.md).

### Twelve small machines

The same workload ran once per system on twelve 2-core servers, with a round trip of 1.8 ms and an fsync of 0.6 ms. Copies saturate
these machines. churnlog made ten rebuilds in 11 to 41 s each, and the first release three. No send failed, and every check passed.

| At 60,000 appends/s | p50 | p99 | p99.9 | Maximum | Reader p99.9 | Cores per node |
| --- | --- | --- | --- | --- | --- | --- |
| The floor, median of four clients | 6 | 22 | 30 | 37 | | |
| churnlog, without churn | 21 | 70 | 104 | 153 | 141 | 0.67 |
| **churnlog, during rebuilds** | 50 | 240 | **487** | 964 | 786 | 0.66 |
| First release, without churn | 24 | 68 | 105 | 180 | 138 | 0.65 |
| First release, during rebuilds | 40 | 234 | 379 | 537 | 537 | 0.67 |

The refills, of 3.0 to 4.7 GB, ran at 228, 256, 210, 247, 197, 192, 232, 193, **155** and 231 MB/s. During the one that missed the guarantee,
the receiver was idle for about 10% of the time, and its host withheld about 15%. The first release refilled one partition of 10 to 11.7 GB on such machines at
172 to 207 MB/s.

### The roofline of one machine

Six processes of the first release and the producers of `bench/peers/run.sh --tls --workloads ladder` share 32 cores and one disk,
without readers. Figures are medians of three rounds of 4 s. The limits are from `go run ./bench/roofline -duration 1s`.

| Measure | Limit | churnlog | Fraction |
| --- | --- | --- | --- |
| Saturation | 198,000/s: a disk of 2.0 GB/s, and 5 replicas that write twice | 164,000/s | 83% |
| Highest rate with p99 within 25 ms | The same | 80,000/s | 40% |
| p50 at 200/s | 0.15: two round trips and one fsync, on cores that never sleep | 1.8 | 8% |
