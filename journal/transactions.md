# Transactions

## Problem

Kafka Streams with `exactly_once_v2` and Flink's exactly-once sink could not run. Kafka's own implementation has known hanging and torn
transactions, because a delayed request does not say which transaction it belongs to.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| The coordinator | A table in each of the 16 shards of consumer groups | New Raft groups: each would need placement, recovery and backup again |
| Identity | A number from the shard's counter, in every internal message | The epoch: the older protocol keeps it across transactions |
| A delayed EndTxn of the older protocol | Its connection supplies the number that it last learned. Without one it gets CONCURRENT_TRANSACTIONS, which only a waiting client retries | Ending the current transaction, as Kafka does: the simulator then finds a commit that no client requested |
| When EndTxn is answered | After every participant has applied the decision | After the decision, which saves a round: a reader could then miss an acknowledged commit, and the next transaction would wait instead |
| Registration under KIP-890 | Before the append, once for each partition and epoch | In parallel with it, which saves a round: a fenced producer could open a transaction |
| The last stable offset | `Offsets.UnstableCount`, its distance from the end | A field with the offset: its zero value, in older messages, would hide every record |
| Aborted ranges | In the segment's index. The abort marker has the first offset, so that a damaged index can be rebuilt | In the checkpoint, which would grow with each abort |
| Consumer offsets | The shard is the participant, and TxnOffsetCommit always asks the coordinator | One participant for each group, opened by AddOffsetsToTxn: a second path for the older protocol |
| Ended numbers | A table of their own, of 1,024 entries and 15 minutes. A transaction that a later command reopens is aborted once the coordinator denies it | With the producer's sequences, whose eviction has other rules |
| Markers and compaction | A marker goes in the same pass as its aborted records | Keeping it for `delete.retention.ms`: a read gets records and aborted ranges from one layout, and replicas copy the cleaned files |
| A recovery with data loss | Aborts every ongoing transaction, once | Only those of the restarted partitions: a fork or restore restarts all, and one rule serves the three |
| OffsetFetch with pending offsets | UNSTABLE_OFFSET_COMMIT at once | A wait on the server: every tested client retries |
| The longest timeout | 24 hours | Kafka's 15 minutes, which refuses Flink's default of one hour |

## The checker fails without each defense

Each row disables one line, in a simulator whose every seed has transactions.

| Disabled | First failing seed | Report |
| --- | --- | --- |
| The number in EndTxn | 4 | A commit that no client requested |
| The coordinator's epoch check | 1 | A torn transaction |
| Refusing a begin after the end | 9 | An acknowledged commit lacks its offset |
| The participant's epoch check | 13 | An unexpected error of the producer table |
| The number in a marker | 73 | The newest worker is refused |
| Waiting for markers | 1 | An acknowledged commit lacks its offset |
| Sending markers again | 4 | An acknowledged end is not applied |
| Dropping an abandoned InitProducerId | 1 | The newest worker is fenced |
| The timeout | 7 | A transaction never ends |
| Asking the coordinator before aborting an orphan | 1 | A torn transaction |
| The last stable offset | 1 | A wrong limit |
| Aborted ranges of rolled segments | 1 | An aborted read |
| Aborted records supersede none | 1 | Compaction removes a committed record |
| Compaction's plan stops at the last stable offset | None of 120 | Its reads stop there too, so nothing is lost. A unit test detects the stalled pass |

With all enabled, 1,723 seeds pass, with over 17,000 commits and 9,000 aborts. The first 700 have 931 delayed EndTxn requests.

## Stalls that only real clients showed

| Stall | Cause | Correction |
| --- | --- | --- |
| The Java client for 72 s, and Streams for 5 minutes, on a node that is isolated from its peers | A failed registration got NOT_ENOUGH_REPLICAS, which refreshes no metadata | NOT_LEADER_OR_FOLLOWER. A node without controller contact also disconnects, or five pipelined requests wait 4.5 s each |
| Java for 10 to 21 s, librdkafka and sarama for 7 to 12 s, on an isolated node. Workers lost their sessions and transactions | Each group or transaction request searched a leader for 4.5 s, and a client needs three or four before it has left the node | A node without the controller and without a majority of the shard refuses after 0.5 s. All three then wait 5 to 7 s, of which 2.5 to 3.5 s pass until the node misses the controller, and no worker restarts |
| librdkafka 2.14, without a limit, after a node leaves | It keeps the decommissioned broker as the group's coordinator, and looks for another only when a connection changes its state (`rdkafka_coord.c`) | A departing node redirects TxnOffsetCommit. An idle producer sends none, so the node closes a connection that is silent for 3 s after AddOffsetsToTxn |

## Latency beside Kafka

The target is half of durable Kafka's time, and no more than default Kafka's, at p50 and p99. It holds in every round of both protocols.
Kafka's older protocol is its faster one, so that is the comparison to quote: churnlog takes 26 to 28% of durable Kafka's p50, and 31 to 64% of default Kafka's.
Why Kafka's current protocol (KIP-890) is so much slower than its older one was not examined.

    bench/peers/run.sh --workloads transaction,old-transaction --groups 10 --duration 6s --warm-up 1s --jvm-warm-up 15s

Commit d56f3586 ran three rounds on a 32-core virtual machine that ran nothing else, but whose host was busy in the first round of each protocol. Each system has
six processes on loopback, 5 replicas and no TLS. A franz-go producer runs one transaction at a time, with 1 KiB for each of ten partitions, a pause of 10 ms between
transactions and a retry backoff of 1 ms. The time is from the transaction's start until a `read_committed` reader has all its records.

Each cell has p50 / p99 in ms, and the number of transactions. The samples are small, so p99 is near the maximum.

| Protocol | Round | churnlog | Durable Kafka | Default Kafka |
| --- | --- | --- | --- | --- |
| Older | 1 | 29.1 / 36.5 (149) | 110 / 261 (42) | 47 / 73 (101) |
| Older | 2 | 18.7 / 21.8 (205) | 67 / 92 (77) | 29 / 51 (149) |
| Older | 3 | 18.4 / 22.5 (207) | 72 / 105 (73) | 60 / 91 (85) |
| Current | 1 | 11.8 / 42.3 (207) | 150 / 181 (36) | 110 / 148 (49) |
| Current | 2 | 8.9 / 12.4 (309) | 144 / 167 (40) | 107 / 142 (50) |
| Current | 3 | 9.0 / 19.0 (300) | 148 / 162 (39) | 126 / 152 (46) |

One more round of the older protocol ran at aad6662e, with `--duration 10s --jvm-warm-up 12s` and a busy host. churnlog took about 21.5 / 30.0 ms (311), durable Kafka 90.3 / 140 (99) and default Kafka 35.3 / 59.1 (213).
That is 24 and 21% of durable Kafka's times, and 61 and 51% of default Kafka's, so the target still holds.

## Other measurements

All are from one busy machine.

- Flink 2.0.0 with connector 4.0.1 wrote 24,000 records with each of its two naming strategies, during two rebuilds, a crash and a pause of a node, and
  a crash and a pause of the job. `read_committed` returned each once, and omitted 199 and 148 aborted copies. So it did with 12,000 records
  while three nodes were isolated in turn, for 12 s each.
- Twelve rebuilds under the pipelines of five clients and Streams restarted no worker.
- A pause of a node for 3 s delays sarama by 4.0 to 4.7 s, and the other clients by 3.5 to 4.2 s. The 11 s of the pipeline test are from its step that also kills a worker, whose session and transaction must time out.
- 600,000 transactional IDs on three nodes: 257,120 remain, and the resident memory of two nodes stays at 255 MB from the 300,000th on. The third
  also lists all IDs, and has 388 MB. A producer that committed meanwhile saw no error.
- Other appends, before and after, as medians of 25 runs: `BenchmarkApply` takes 277 and 268 ns, and `BenchmarkProduce` of 1 KiB 34.9 and 33.2 µs.
- The same in user-space instructions under callgrind, with and without the branches of transactions, as the difference of two iteration counts, twice each. `BenchmarkApply`
  with 400 partitions: 3,112 and 3,106 against 3,011 and 3,022. `BenchmarkProduce` of 1 KiB at depth 32, with its client: 19,130 and 19,173 against 19,184 and 19,174.
  That is 3% of the first step and 0.4% of both, which omit Raft, the WAL and the kernel.
