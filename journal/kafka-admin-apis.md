# Kafka's admin APIs

## Problem

Provisioning scripts and admin tools describe and alter settings, add partitions and delete records. churnlog closed the
connection on each of these requests, and refused a topic with `min.insync.replicas=2`.

## Settings that churnlog does not have

| Option | Consequence |
| --- | --- |
| Store and echo any setting | Every script passes, but `cleanup.policy=compact` or `min.insync.replicas=3` would promise what does not hold. |
| Refuse all but the three stored settings | Correct, but scripts fail on settings that ask for nothing new. |
| Accept a value if the topic satisfies it anyway (chosen) | Each setting needs a rule. |

There are three kinds of rule: one fixed value, a lower bound that the majority meets (`min.insync.replicas`), and an upper
bound that churnlog stays under (`flush.*`, `segment.*`). One table drives creation, both alter APIs and description. Older
clients change one setting by sending back everything that they described, so a test requires that this is accepted.

The cost: such a value is not stored. A tool that sets `min.insync.replicas=1` reads back 2, and a later change of the replica
count or retention time is not checked against it. `delete.retention.ms` has no effect in Kafka either without compaction,
but accepting it would be ignoring it, so it is refused.

## Added partitions

A separate metadata operation was the first plan. Then `topic alter --partitions 8 --replicas 2` is two commits, of which the
second can fail. The count became a field of `AlterTopic` instead. It is the new total, so a retry adds nothing. Kafka refuses
an unchanged count, so the handler checks that once, before it starts to retry.

## Trims

Retention's command already carries a start offset, but clamps it to the end offset. For an operator's offset that turns a
typing error into the loss of the whole partition. Checking before the proposal would need a linearizable read first. A command
of its own checks at apply instead. The segment layer needed no change for an offset inside a batch.

The admin route refuses Kafka's -1 (the end offset), because its client retries, and a retry would delete newer records.

With trims and added partitions in the simulator's operator, seeds 1 to 3,000 passed, with 8,508 trims and 3,315 additions.
A trim that was made to delete one record too many failed seed 9.

## What the clients' suites found

The counts are in docs/kafka-compatibility.md. Two failures were faults of churnlog:

- librdkafka 0057: Metadata reported an illegal topic name as unknown, so the producer kept its records and waited.
- kafka-go gives DeleteTopics 750 ms, and a leader noticed a deletion only at its next check, up to 1 s later. It now seals when
  the metadata arrives. `TestClientCreatePartitions`, which creates and deletes one topic, went from 0.92 s to 0.04 s (one run each).

kafka-go's rebalance test looked like a third. It spreads 24 records over three partitions and expects 12 for each of two
readers. It passes with the two partitions that its own constant names.

The largest gap is automatic topic creation: 49 librdkafka files and 42 kafka-go subtests pass only with it. Running only the
regular build would have hidden both faults above, so the suites also ran against a patched one. The patch is not in the
product, where a mistyped name would create a topic that keeps its records forever.
