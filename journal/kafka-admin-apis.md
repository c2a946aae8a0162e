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

## Manual assignments

| Option | Consequence |
| --- | --- |
| Refuse them, the first design | Provisioning scripts fail, and Kafka's only way to change a replica count is missing |
| Move once, and forget | Balancing undoes the move within seconds, and the tool's `--verify` fails |
| Keep them for good, as Kafka does | A drain or repair would wait for an operator |
| Keep them until safety needs a replica elsewhere (chosen) | One more field in the group's row, and one pass of the planner |

The field is part of `AlterTopic`, so one commit changes the replica count, adds partitions and assigns them, under the tickets of that topic. The moves use the existing reasons
and limits. The simulator assigns random partitions in 15% of its seeds, and requires each remaining assignment to hold at the end. 250 seeds passed, with 887 assignments.

## SCRAM credentials

The request has a salted password, so the server must store the client's salt and reveal it at a login. That shows that the user exists, as Kafka does. Users of `user create` keep
the derived salt. A node with an outdated salt resets the connection instead of refusing the password, because clients take a refusal as final.

A change gives the user a new version, so it has the bounds of a deletion on every node, also a removed or restarted one. Kafka keeps the old connections, which would need
a second revocation path and leave a leaked password in use. Kafka requires only Alter on the cluster, but here that must not yield an admin's password.

## What the clients' suites found

[The counts](client-suites.md) have their own entry. kafka-go 0.4.51 ran only before transactions, ACLs, compaction and these APIs: 118 subtests passed, 17 failed
and 7 skipped themselves. In that first run, two failures were faults of churnlog:

- librdkafka 0057: Metadata reported an illegal topic name as unknown, so the producer kept its records and waited.
- kafka-go gives DeleteTopics 750 ms, and a leader noticed a deletion only at its next check, up to 1 s later. It now seals when
  the metadata arrives. `TestClientCreatePartitions`, which creates and deletes one topic, went from 0.92 s to 0.04 s (one run each).

kafka-go's rebalance test looked like a third. It spreads 24 records over three partitions and expects 12 for each of two
readers. It passes with the two partitions that its own constant names.

Automatic topic creation was then the largest gap: 49 librdkafka files and 42 kafka-go subtests needed it. The whole suites, once it existed, found three more faults:

- librdkafka 0045 deletes over 128 topics, which paused all automatic creation for a minute and failed seven other files. The excess names now go to a Bloom filter of 2 KiB.
- librdkafka 0011 expects the indexes of the records without a key in the refusal of a compacted topic.
- `kafka-reassign-partitions.sh --verify` deletes the throttles of each broker, and failed on the refusal.

An earlier run counted file 0098 as passed, although it skips itself without RapidJSON.

## A schema registry

Karapace 6.2.4 ran from its source, with Apache's `avro` package instead of its own fork and without its Go library for formatting Protobuf. So only Avro is tested.
Its reader uses a group named `karapace-autogenerated-*`. Without an ACL for that prefix it logs no error, and each registration waits forever.
