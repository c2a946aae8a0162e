# Runs behind the advice on sizes and client settings

[Deployment](../docs/deployment.md#sizing) and [Clients](../docs/clients.md) give rules. These runs support those that no other entry covers.

## What fits

Each row is one run on one overloaded machine with tmpfs, so it shows what fits and no latency. [The cost of a change](cost-of-a-change.md) has the causes.

| Cluster | Result |
| --- | --- |
| 3 nodes with 100,000 idle replicas each | 1 GB per node. Healthy 16 s after a restart of all. |
| 3 nodes, 199,990 partitions of one replica | Up to 1.7 GB per node. Healthy 30 s after a restart of all. |
| 6 nodes, 15,000 connections, 400 topics, 10,000 partitions, 1,000 appends/s | A drain of 5,000 replicas takes 21 s, and the refill 15 s. No record is lost in those, a crash and a restart of all. |
| 10 nodes, 120,000 connections, 2,000 topics, 50,000 partitions, 1,000 consumer groups | 1 GB per node. A third of a core each is too little. |
| 12 nodes, 2,000 topics, 50,000 partitions, 1,000 appends/s | A drain of 13,125 replicas takes 10 s, and the refill 26 s. |
| 30 nodes, no appends | A topic of 25 partitions takes 0.1 to 0.2 s. Create many in one request. |
| 3 nodes, 90,000 topics of one partition and one replica | 500 MB and a quarter of a core per node. A creation costs three times as much as at first. |
| 3 nodes, 385,000 consumer groups of ten offsets | Up to 1 GB per node. Further groups are [refused](../docs/consumer-groups.md#limits), and ListGroups fails. |

## Default producers at a node's exit

`go run ./test/clients/measure --rate 400 --consumers 0` gave these counts. The six [configured clients](client-harness.md#details-delays) had none.

| Producer | Effect | Remedy |
| --- | --- | --- |
| kafka-python 2.0 | 44 failed sends in 28 exits | The settings of kafka-python-debian-refresh |
| kafka-python 2.3 with its own `client_id` | 2 duplicated and 2 reordered records in 28 exits | A `client_id` that starts with `kafka-python-`, or `enable_idempotence=True` |
| librdkafka | 1 reordered record in 28 exits with 2.0. With 2.14, 3 in 10 exits at 2,000 records/s and delays of up to 50 ms | `enable.idempotence=true`, which is tested with 2.14 only |
| kafkajs | 16 duplicated records in 14 exits | The settings of kafkajs-idempotent |

## The timeouts of franz-go after a silent failure

One of 6 nodes on an 8-core machine got SIGSTOP, under a producer with a plain dialer. Its partitions had new leaders after 1.2 to 1.4 s.

| `ProduceRequestTimeout` + `RequestTimeoutOverhead` | Dial timeout, TLS handshake included | Worst append delay |
| --- | --- | --- |
| 10 s + 10 s (default) | 10 s (default) | 50 s |
| 750 ms + 750 ms | 100 ms | 2.3 s |
| 250 ms + 250 ms | 50 ms | 1.7-1.8 s |
