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
