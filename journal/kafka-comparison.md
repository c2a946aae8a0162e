# Running Apache Kafka beside churnlog

The speed targets are ratios to Kafka, but no harness could run it. This entry covers the harness. It was tried only on a saturated
machine, so it has no performance figures, and Kafka's settings are reasoned, not measured.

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
