# Moving clients without their noticing

## Problem

With refusals and leader hints alone, a rolling restart made default kafka-go lose a fifth of its records, failed sends of
kafka-python, and stalled other clients for seconds.

## Refuse or forward

`test/clients/measure --scenarios restart`: 4 nodes and all clients on one idle 8-core machine, 8 partitions, 50 records/s and two group
members per client. One run of 4 or 5 restarts per column. Worst delay in ms to the acknowledgement / to the consumer.

| Client | Refuse all | Forward all | Chosen |
| --- | --- | --- | --- |
| franz-go | 39 / 44 | 284 / 284 | 51 / 51 |
| sarama | 111 / 5,470 | 113 / 2,236 | 128 / 349 |
| kafka-go, which batches for 1 s | 1,106 / 3,368; 462 of 2,297 lost | 1,011 / 2,255 | 1,014 / 1,246 |
| kafka-go with acknowledgements | 9,679 / 9,679; 2 failed | 36 / 178 | 43 / 185 |
| librdkafka 2.0.2 | 324 / 527 | 84 / 82 | 61 / 78 |
| librdkafka 2.14 | 133 / 132 | 936 / 968 | 139 / 138 |
| kafka-python 2.0.2 | 85 / 247; 11 failed | 88 / 252; 1 failed | 67 / 226 |
| kafka-python 2.3 | 122 / 136 | 89 / 251 | 75 / 296 |
| kafkajs | 371 / 9,946 | 378 / 8,814 | 374 / 8,473 |

Forwarding only postpones the move until the node exits, and a disconnect costs more than a hint. So clients that handle a refusal get one.
kafkajs gains no time: it sleeps 300 ms after any failure, and its idle fetchers sleep 5 s. It is forwarded because refusals made it lose records.

Fetch below version 11 was first forwarded for 5 s, to pay one backoff for several moves. kafka-python then had the same offset in flight on
two nodes and delivered both answers. Those versions are now refused at once, and no forwarded poll returns a record that it waited for.

## Consumers wait for their own long polls

Each row adds to the one above. Worst delay to the consumer in ms, as the higher of a restart run and a rebuild run.

| Change | franz-go | sarama | librdkafka 2.0.2 | librdkafka 2.14 |
| --- | --- | --- | --- | --- |
| Redirect sarama with the preferred read replica | 496 | 1,666 | 270 | 373 |
| End a poll that another request follows. Shorten polls on the new leader, except a connection's first. | 560 | 1,885 | 141 | 135 |
| Shorten first polls too, and sarama's on all nodes. Omit the departing node from Metadata at once. | 63 | 349 | 78 | 153 |

Three guesses were wrong. franz-go reconnects when it moves a partition, so the poll in its way is a first one. sarama's Metadata request does
not queue behind a poll: it is not even sent, because choosing a broker locks each connection. And delaying the omission by 250 ms, to protect
sarama's remaining subscriptions, left it with a dead connection that cost 2 s after the restart. sarama still misses 250 ms: it batches
subscriptions for 100 ms and may refresh twice.

## The last disconnect

kafka-python, kafkajs and librdkafka 2.0 refresh only after an error or a disconnect. We found no response that makes the first two refresh without
failing or delaying a send. Listing a partition twice, with a success and an error, would raise an exception in kafka-python before it refreshes.
So they are forwarded until the node exits, and a request can always cross the close.

| Observation | Change |
| --- | --- |
| kafka-go with `acks=0` lost 7 records that it wrote after an orderly close. It had not refreshed within 6.5 s. | A reset, and a second refresh interval |
| kafkajs at 1,500 records/s never pauses. In 22 restarts it lost 130 acknowledged records and duplicated 75. | The node closes only its output, and appends the crossing request: none lost and 164 duplicated in 21 restarts |

A node with such producers exits after 6.8 s. The wait moves kafka-go, and any client whose refresh interval is set below it.
With franz-go only, the demo's median rebuild takes 3.6 s, against 1.2 s when `--removal-grace 1s` cut its clients off.

## After a crash

With kills 3 s apart, franz-go stalled for 5 s and librdkafka 2.0 for 10 s. We blamed Metadata responses that named the dead leader, but
waiting for the election changed neither figure: the stalls ended at multiples of their own limits on refreshes and reconnects. With 11 kills,
11 s apart, the worst producer delays in ms were:

| Metadata | franz-go | sarama | librdkafka 2.0.2 | librdkafka 2.14 | kafkajs |
| --- | --- | --- | --- | --- | --- |
| Names the dead leader | 312 | 214 | 1,014 | 1,774 | 789 |
| Waits for the election | 294 | 148 | 949 | 1,073 | 406 |
| Also pauses 10 ms first, in case the client saw the crash before the node did; two runs | 293, 258 | 145, 148 | 111, 120 | 965, 933 | 393, 362 |

slow-clients.md has the probable cause of what librdkafka 2.14 still waited for.
franz-go asks on a separate connection, which gets no pause, so its consumers can still be told the dead leader and then wait 5 s.
It follows a hint only after a running refresh, so a pause there would delay planned moves, which are far more frequent.

## Details: Who is refused and who is forwarded

The client's [profile](../docs/architecture.md#handover) and the protocol version of a request tell what a refusal would cost.

| Request | Typical clients | Answer | The client moves |
| --- | --- | --- | --- |
| Produce 10-11 | Java, franz-go | NOT_LEADER_OR_FOLLOWER with the new leader | at once; franz-go lingers 10 ms again |
| Produce 11, idempotent, after 50 ms without a request | franz-go | forwarded, unless the node [departs](../docs/architecture.md#handover) | at its next metadata refresh |
| Produce 10 | librdkafka 2.5+ | forwarded; the success names the leader | at once; without idempotence, once it has no later batch in flight |
| Produce 9 | sarama | NOT_LEADER_OR_FOLLOWER | after 100 ms |
| Produce 3-8 or `acks=0` | kafka-go, kafka-python, kafkajs, librdkafka 2.0 | forwarded | at its next metadata refresh, or when the node exits |
| Fetch 16 | Java, librdkafka 2.5+ | NOT_LEADER_OR_FOLLOWER with the new leader | at once |
| Fetch 16 with an outdated leader epoch | franz-go | within 1 s of the election, the leader as the preferred read replica | at once |
| The same, later | franz-go | forwarded; every 100 ms, one partition is refused without its leader | at the metadata refresh that this causes |
| Fetch 12-15 | sarama | forwarded, with the leader as the preferred read replica | after 100 ms |
| Fetch 11 | kafkajs, librdkafka 2.0 | forwarded | at its next metadata refresh, or when the node exits |
| Fetch 4-10; 12-15 with another software name than sarama's | kafka-go, kafka-python; older Java | NOT_LEADER_OR_FOLLOWER | within 100 ms |
| ListOffsets, OffsetForLeaderEpoch, DeleteRecords | all | forwarded | |

A franz-go consumer reconnects to every node when a hint or a refresh moves a partition, but not for a preferred read replica. For 2 s after an
election, the new leader therefore ends its polls after half the time since then.

A request is authorized by the node that receives it, before it is forwarded.

librdkafka 2.10+ loses the leaders of its partitions for up to 1 s if one Metadata response both moves them and omits their old broker.
So its producers and consumers still see a departed or dead broker for 6 minutes.

## Details: Long polls

A consumer can add a partition to its requests only when the poll in progress ends. It first looks up its offset there. So a poll that starts
between 250 ms before and 50 ms after a ListOffsets or OffsetForLeaderEpoch response ends after 1 ms. That doubles for up to 8 polls in a row.
The response must be on the same connection, or for franz-go on any connection of that library.

For the other clients, these polls also last only 20 ms after a leader change:

| Polls | On | For |
| --- | --- | --- |
| That name the topic without the partition | the new leader | 2 s; 8.25 s in Fetch 11 |
| Of sarama, that name the topic | every node, because its metadata refresh waits for all of them | 2 s |

Above 100 connections they last 0.2 ms per connection, which limits the added load to 5,000 requests per second.

## Details: Exit

A node does the same after SIGTERM, within `--shutdown-timeout`, and after its removal, within `--removal-grace`. After both, the earlier limit applies.

1. It announces its departure and hands over its leadership. Once it leads no partition, all nodes omit it from Metadata. From then on, as
   during a drain, its hint to an idempotent franz-go producer also gives its broker ID the address of a staying node, which moves all partitions.
2. It serves for at least 250 ms, and until every connection is closed or idle, but at most 6.25 s longer. Idle means 750 ms without a
   Produce or Fetch request. It also waits for [group members](../docs/consumer-groups.md), and for redirected producers that keep arriving, but not for librdkafka producers or Fetch 11.
3. It waits up to 6.25 s more for kafka-go producers. Only their own timer of up to 6 s moves them, and one refresh may fail.
4. It closes its listener, and then each producer's connection in a pause between requests. A throttle time creates that pause in
   kafka-python 2.1+. Forwarded long polls end with the connection.

Slow producers therefore delay the exit only if it follows the handover within seconds. One that never reaches the node meanwhile finds it gone,
and refreshes its metadata. That costs franz-go 250 ms if it asks the same node, and up to 5 s if it has just refreshed.
A node that starts at the same address holds their requests for up to 500 ms, until it has joined.

A removed node still reaches the leaders, on [connections](../docs/formats.md#the-peer-protocol) that need no membership. It learns of
leader changes and new nodes from their answers. It receives no more metadata, so it does not see new topics or users.
It asks a member for added partitions before each Metadata response and for deleted users every 100 ms, and accepts no user after a restart.

[Admin requests](../docs/architecture.md#handover) move to other nodes too.

## Details: Broker IDs

Before cluster version 4, a joining node takes the ID of the member that it replaces, or else the lowest one whose process has exited.
The Java client keeps its connection to an ID whose address has changed. After its first 250 ms, a removed node therefore closes a connection
once it has refused a Produce or Fetch request, unless the client is franz-go.

## Details: Stranded clients

Clients ask for metadata on the connections that they have. A node therefore closes a connection, after the requests in progress,
once it has refused one partition for 2 s and another node may help:

| Condition | Connections |
| --- | --- |
| Another live node leads the partition, so the client may have the old address of a broker ID | All, except those of franz-go and of forwarded producers |
| The node has no controller contact. A Metadata response without a live leader then counts as a refusal. | All |

A node is *isolated* if it reaches neither the controller nor a majority of the nodes. Its Metadata then omits no node for being unreachable.
Without controller contact, a leader that has lost its quorum reports LEADER_NOT_AVAILABLE to clients that name their software.
The other clients would keep asking that node. A node that reaches neither the controller nor a quorum of a group therefore gives them a random
replica that it cannot reach as the leader. It answers FindCoordinator in the same way, for all clients.
