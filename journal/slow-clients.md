# What slow default clients paid for a planned change

## Problem

With hundreds of default franz-go producers that send rarely, rebuilds took p99.9 from 16 to 280 ms, although almost nothing was copied. Consumers of several topics
waited 4.5 s, and idle admin clients dialed a removed address. One busy producer per library, as in handover.md, had shown none of this: it follows every change at once.

`test/clients/measure --producers --topics` now runs fleets of Java, franz-go and librdkafka. Their debug logs and sources gave the causes. We had expected disconnects
at the exit. The largest cause was a refusal of our own, seconds away from any exit.

## Causes

| | Cause | Change |
| --- | --- | --- |
| 1 | A connection refused the sequence after a failed batch, however much later it came. When the leadership returns, a slow producer sends exactly that one. The hint then names the same leader, which costs Java 200 ms and franz-go 250 ms. | From 250 ms after a redirection, the partition decides. |
| 2 | franz-go restarts its polls while it validates a moved partition on another connection. The new leader shortened only polls that named the topic. | An offset lookup ends the polls that start near it. |
| 3 | librdkafka pauses 100 ms after every refusal, but reads the hint of any response. | Forward, and name the leader in the success. |
| 4 | librdkafka 2.10+ detaches the partitions of a broker that Metadata omits, even those that the same response has just moved. Its scan finds them up to 1 s later. | List departed brokers to it for 6 minutes. |
| 5 | A hint moves one partition of franz-go, and the next one finds the node gone. | The hint points the departing broker ID at a staying node. |
| 6 | A closing connection discarded requests for 100 ms. | Reset idle ones at once. |
| 7 | A rebuilt node disconnected clients during the 8 to 25 ms before its join. | Hold their requests. |
| 8 | franz-go lingers 10 ms again after each hint. | Forward the batches of slow connections. |
| 9 | A new machine took the lowest free broker ID, and franz-go refreshes only for an unknown one. | An ID stays with its address. |

## Results

Five nodes on three shared cores, five rebuilds, 30 producers per client at 1.5 records/s each, about 1,500 records per cell. The machine was busy and each row is one run, so
the cells count sends of at least 80 ms / 180 ms, and a few of the former are noise. Each row adds to the one above.

| Changes | Java | franz-go | librdkafka | librdkafka, idempotent |
| --- | --- | --- | --- | --- |
| Only 9 | 9 / 1 | 3 / 2 | 12 / 12 | 225 / 7 |
| 1 | 6 / 1 | 12 / 0 | 30 / 22 | 206 / 8 |
| 2, 3 | 3 / 0 | 2 / 2 | 0 / 0 | 2 / 2 |
| 4, 5 | 6 / 0 | 3 / 2 | 1 / 0 | 0 / 0 |
| 6 | 1 / 0 | 0 / 0 | 0 / 0 | 1 / 0 |
| 7, 8 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

These runs are too small to separate 1, 4, 5 and 7. With 60 producers per client and six rebuilds, the worst delays were:

| Changes | Java | franz-go | librdkafka | librdkafka, idempotent |
| --- | --- | --- | --- | --- |
| None | 287 ms | 350 ms | 764 ms | 676 ms |
| 1 to 3, 9 | 157 ms | 445 ms | 814 ms | 415 ms |
| Also 4 to 6 | 162 ms | 178 ms | 119 ms | 152 ms |

What remained there fell on the drains, which saturated the cores. Change 2 alone, with four consumers of 30 topics at 20 records/s: the worst delay to a reader fell from 1,541 ms,
beside 33 ms for an append, to that of the slowest append.

librdkafka 2.14 gains after a crash too, which is what 3 and 4 predict. With five kills at 50 records/s, one run each, its worst send fell from 899 to 30 ms, and with
idempotence from 763 to 137 ms.

A quiet 32-core machine, three runs, with all changes but 7 and 8, in ms:

    churnlog demo --client default --topics 50 --partitions 8 --replicas 3 --producers 300 --topics-per-producer 2 \
      --readers 3 --consumers 10 --rate 1500 --rebuilds 4 --duration 15s --removal-grace 30s

| | p99 | p99.9 | Worst |
| --- | --- | --- | --- |
| Append and reader, steady | 13; 13; 13 | 18; 17; 16 | 24; 22; 20 |
| Append, rebuilds | 26; 25; 25 | 34; 32; 32 | 59; 70; 244 |
| Reader, rebuilds | 30; 28; 27 | 52; 44; 46 | 111; 81; 251 |

That is 1.9 to 2.0 times the steady state, and readers are at 1.4 to 1.5 times the appends. The p99 of 25 ms is two lingers, which led to change 8. Its effect on a quiet machine is not
measured. On the busy one, one run each gave a p99.9 of 106 and then 58 ms. The slowest appends within the nodes all ran beside a handover. The 244 ms are not explained.

## Rejected

- **Making franz-go refresh.** A refusal without a hint waits for its minimum metadata age, up to 5 s, and one with an old epoch for 250 ms, unless its last refresh is
  older than 5 s. No node can know that. A hint with an invented epoch would make it discard real metadata.
- **Redirecting broker IDs from every node.** A node with an outdated view would send a busy client away from a broker that leads again.
- **Hinting another partition to librdkafka.** It takes the names from the response without a check, but that is a defect and no protocol.
- **Shortening all polls on a new leader.** It costs 100 requests per consumer and change, and still adds up to 20 ms.
- **Keeping released broker IDs in the controller's memory.** Its leader changes during rebuilds. The first replicated list, of at least 16 IDs, exceeded the simulator's bound on metadata.

## What remains

- A franz-go producer that sends nothing to a departing node finds it gone. Its refresh asks that node again with a chance of one in the node count, which costs 250 ms. We saw
  that once in 553 sends with six producers. No response reaches such a client without a delay.
- A removal that follows its drain at once still takes about 7 s with hundreds of slow producers. Each contacts a given node only every few seconds, and
  the node waits for them. Each now comes once, instead of once per partition. With four producers, a whole rebuild takes 1.2 s.
- Change 3 first applied without idempotence too, whenever the connection had no other request. That [reordered records](bugs/drain-reorders-librdkafka-2-14.md), so it now needs
  idempotence. The figures for default librdkafka above include that hint, and were not measured again.
- Change 6 has no test of its own.
