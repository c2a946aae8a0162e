# Automatic creation, cluster defaults and the settings of records

## Problem

Deployments that come from Kafka create topics by using them, carry topic settings that were refused, and run Kafka's tools.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| When a default applies | The controller copies it at the creation | At each use, as in Kafka: a new `log.retention.ms` would delete the records of existing topics |
| A name that was just deleted | Its hash stays in the cluster's settings for a minute. Beyond 128, one entry stands for all names | The controller leader's memory: churn empties it. A table: it would grow with a mass deletion |
| A user who may describe a missing topic, but not create it | UNKNOWN_TOPIC_OR_PARTITION | Kafka's denial: it is fatal for a Java consumer that starts before its topic exists, which worked before |
| Who recompresses and stamps a batch | The node that receives it, before the proposal | The state machine: replicas would depend on the release of a codec, and checksum each batch on their loops |
| The append time of a deduplicated retry | -1 | That of the retry: no record has it. That of the original: it needs 40 more bytes per producer, or a read |
| When an unsubscribed offset expires | 7 days after the scan that first finds it | 7 days after its commit, as in Kafka: a time per offset would change the format of every commit |
| Reassignments | Listed, and refused with the command to use | Executing them: placement would undo each at the next rebuild |
| Changes of SCRAM credentials | Refused | The request has the client's salt, so a login would reveal that its user exists |
| `metadata.version` | Not announced. The cluster version is a feature of its own | A constant: tools would offer an upgrade that means nothing here |

## Results

Kafka 4.4's tools on three nodes: topics, configurations, groups, offsets, log directories, transactions, the quorum and elections work. Changes of
quotas, SCRAM credentials and assignments fail. Of 27 common topic settings, 3 are refused: unclean elections, batches of 20 MiB, and a
`segment.ms` below 1/1,024 of the retention time. kafka-python 3.0.13 produces, consumes and commits when pinned to Kafka 2.8, 3.0, 3.5, 3.9, 4.0 and 4.1.
