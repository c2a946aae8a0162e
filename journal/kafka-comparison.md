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
