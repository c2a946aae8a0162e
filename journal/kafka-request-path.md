# The Kafka server's request path

The reader and the writer have since [moved to the event loop](kafka-on-the-loop.md).

## Problem

Producers without linger send many small requests, so system calls and goroutine wakeups cost more than bytes. Readers of a backlog are limited by copies. The protocol requires responses in request order.

## Choice

A connection has a reader and a writer. The reader validates Produce requests and posts each to the loop once. The writer is woken only when the oldest request is ready, and writes all ready responses together. Other APIs run on the writer. A goroutine per request would not answer them earlier, and would let a Fetch miss the Produce before it.

The Fetch response has its own encoder, because kmsg's copies the records. Batches of 4 KiB or more go from the read buffer to `writev`. Tests require that kmsg decodes each response and encodes it to the same bytes.

Three alternating runs of the package's benchmarks, on two cores of a busy machine:

| Benchmark | Variant | Time per request |
| --- | --- | --- |
| Produce 1 KiB, 32 in flight | One write per response | 18.6, 19.3, 20.2 µs |
| | **Coalesced writes** | 9.3, 9.3, 8.2 µs |
| Fetch 1,000 batches of 1 KiB | Copy into a pooled response buffer | 1,527, 1,248, 1,563 µs |
| | **Vectored write** | 1,315, 1,026, 1,032 µs |

A Produce request still makes 15 allocations, and one more per further partition. Only the command, which the log retains, is necessary. Reusing the rest has not been tried.

## Long polls

Leadership is confirmed once, when the request arrives. A record that commits during the wait is returned without another round trip, since the response only has to cover appends that were acknowledged before the request. A wakeup without new records confirms again, which detects leader changes and deleted topics.

## What failed

The first test cluster advertised one address for five brokers. franz-go worked, but kcat (librdkafka 2.0.2) read nothing: it matches brokers by address, renamed its one connection to each ID in turn, and then had no broker for the leader's ID. A real cluster reaches that state when a rebuilt node takes the address of a dead one that is still a partition's last known leader. Metadata therefore lists one broker per address.

Two batches in one partition of a Produce request first failed the length check as CORRUPT_MESSAGE. That code is retriable, although the request can never succeed, so they now get INVALID_RECORD.

## A connection must end with a reset

The first test that killed all 8 processes under load failed in both of its two runs: franz-go gave up on records with
"is SASL missing?". The processes die one after another, so clients open new connections to the next leaders just
before those die too. The kernel closes an idle socket of a dead process in the orderly way, and franz-go does not
retry an end of file that precedes a connection's first response (`ErrFirstReadEOF`). A wiped node that closed
connections until it had joined would have caused the same failure in planned churn.

The client option `AlwaysRetryEOF` would have made the test pass and left users exposed. Instead the listener sets
`SO_LINGER` to zero, so the kernel sends a reset, which franz-go retries.

## Details: refusals that keep the order of batches

A batch gets a retriable refusal if it would overtake the retry of its predecessor on its connection.

| The predecessor got | Refused are the batches for its partition that |
| --- | --- |
| A retriable error, or MESSAGE_TOO_LARGE with several records | Arrive before that response is written |
| Any error, and is idempotent | Continue its sequence numbers, until the producer sends another sequence. From 250 ms after NOT_LEADER_OR_FOLLOWER, only if the partition lacks the predecessor |

After 2 s of only such refusals for a partition, the connection is closed, so that the client starts again with its oldest batch.

## Details: unknown topics

Before it reports an unknown topic or an oversized batch, a node updates its metadata from the controller. If that fails, or takes 500 ms more than twice its recent duration (4.5 s at most), it answers NOT_LEADER_OR_FOLLOWER, or LEADER_NOT_AVAILABLE in Metadata. After one such timeout, requests do not wait until the controller answers or 5 s pass. Requests for known topics do not involve the controller.

## Details: admin requests during an exit

| Request | Node | Result |
| --- | --- | --- |
| CreateTopics, DeleteTopics, CreatePartitions | Draining, being removed or stopping, while another is not | NOT_CONTROLLER. Clients repeat the request at the controller ID of Metadata. librdkafka does not, so it is served until the node is removed or exits, and is then disconnected. |
| The same, already committed | Removed or shutting down | Success, without the wait for the partitions |
| DescribeConfigs, AlterConfigs, IncrementalAlterConfigs | Removed or shutting down | A disconnect |
| Metadata for all topics or an unknown one, from a client that named itself in ApiVersions | Removed | A disconnect |
| The same for a topic that has gained partitions since the removal | Removed | A disconnect, if a member reports them within 250 ms and the connection forwards no appends |

## Details: Topic changes during an exit

A node that is draining, being removed or stopping, while another is not, answers CreateTopics, DeleteTopics and CreatePartitions with NOT_CONTROLLER, and clients repeat them elsewhere.
librdkafka does not, so it is served until the node is removed or exits, and is then disconnected. A node that is removed or shutting down answers a committed change without the wait
for its partitions, and disconnects at a request for configs. A removed one also disconnects if its Metadata may be outdated. 

## Details: Contents of Metadata

- The broker list has the live nodes and every node that the response names as a leader. It omits a node that is draining, being removed or stopping once it leads no partition.
- An [isolated node](../docs/architecture.md#handover) also lists the nodes that it suspects. It disconnects Java, librdkafka and franz-go if they ask for all topics. Otherwise a node without controller contact lists the topics that it knows.
- If two nodes have the same address, as after a rebuild, only the live one is listed, or else the newer one.
- If a leader is down, the response waits for its successor, until 1 s after the first request that found it so. Otherwise a partition reports its last leader during an election. A running node never lowers an epoch. From cluster version 3 on, a new topic's epochs exceed those of deleted topics, unless those had a disaster recovery.
- The in-sync replicas are the leader and the voters on live nodes.
- The controller ID is a live broker. Any broker that is not [departing](../docs/architecture.md#handover) accepts the requests that change topics.
