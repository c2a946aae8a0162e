# Running Apache Kafka beside churnlog

The speed targets are ratios to Kafka, but no harness could run it. This entry covers the harness and its first
run. Kafka's settings are reasoned, not measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| Security | Kafka's certificate and `PLAIN` login derive from the churnlog secret, so every client command works unchanged. | A second authority from OpenSSL: more files to distribute, and other client flags per system. |
| Administration | A Go package on kadm, shared by `bench/cluster` and `bench/peers`. It writes a wiped broker's `meta.properties` itself. | Kafka's tools: each call would add the start of a JVM to the rebuild time. |
| Order of rebuilds | Each server appends a record to the topic `milestones`, which the others tail. | Fixed times leave idle gaps that differ by system. Polling the membership loads the cluster, and needs one rule per system. |
| Position of the new replica in a drain | Last, so leadership passes to a follower that is already in sync. | The drained broker's position. |
| Test in CI | Unit tests only. `make test-peers-kafka` runs real brokers. | That test used 235 s of CPU time, for two clusters of six brokers. |

The first setup fenced a broker after 2 s, with heartbeats every 250 ms. At a load average above 100 on 8 cores, the controller
expired heartbeats, in-sync sets shrank and appends failed with `NOT_ENOUGH_REPLICAS`. That run also had 3 replicas with
`min.insync.replicas=3`, so one missing replica was enough. The values are now 3 s and 500 ms. Before publishing a figure, check
that no busy broker was fenced, and try other fetcher counts and throttles.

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

These are not figures to publish. A median of 161 ms without any fsync suggests a bottleneck in Kafka's settings that was not found.
Two guesses, both untested: responses on a connection are ordered and Kafka serves one of its requests at a time, so the hottest partition's
leader queues them; or the followers' fetches saturate the machines' network tunnel. The two churnlog rows have the same append path, so
their difference probably shows the variation between runs. The readers that fell 23 s behind were not traced.

The worst ratio is CPU time: 0.69 of default Kafka's, against a target of 0.5.
