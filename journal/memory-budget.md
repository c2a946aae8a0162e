# One memory budget

## Problem

Only queues were bounded by the machine's memory. 10,000 short-lived producers on 400 partitions left a heap of 940 MB, and a node accepted
replicas until it collected garbage all the time. Beyond 10,000 producers, a partition silently stopped deduplicating the oldest.

## Shares or a pool

| Option | Verdict |
| --- | --- |
| One pool for all uses | It fits more of any one. But a day of short-lived producers would then refuse repairs and connections, and placement could not know a node's limit. |
| Refuse by the measured heap | The heap includes garbage and full queues, so refusals would come and go with the load. |
| **A fixed share for each use** | Chosen. Each limit is a number that the start logs and a metric shows. |

A replica with its part of the view took 8.1 kB of live heap at 40,000 replicas, and is counted as 10 KiB. A TLS connection took 26 kB of heap and 14 kB of stacks at 12,000
connections, and is counted as 50 KiB. The shares add up to 5/8, so the soft limit of the heap rose from half of the memory to three quarters.

## Producers

An evicted producer may still repeat a batch, and nothing then tells that from a new one.

| Option | Verdict |
| --- | --- |
| Evict producers that have been idle for longer than a delivery timeout | franz-go has no such timeout by default. |
| Remember the highest timestamp of an evicted batch | It would refuse producers that replay old events, and one wrong clock would refuse all. |
| Refuse new producers, and evict none | Safe, but it starts at 235 bytes per producer and partition. |
| Pack the same state as varints | About 35 bytes, with no new command. The order of use and the index by ID would cost as much again. |
| **Demote to ID, epoch, next sequence and time; refuse when those fill the share** | Chosen: 24 bytes in a sorted array. Only the offset of a duplicate is lost, for which the protocol has `DUPLICATE_SEQUENCE_NUMBER`. |

Demotion by age alone would need no budget. But a slow producer would change its form at every batch, and each change copies the array.

The fingerprints of expired producers never expired, and could have filled the share for good. A demotion near the limit now cuts their list, which then acts as a full one.

A follower has no way to ask its leaders for a demotion. A node with much less memory than the others can therefore exceed its share.

## Connections

At 20,000 descriptors a node took 9,968 connections, and 12,000 clients evicted each other. Kafka connections now get the descriptors that other uses
leave, which makes 12,426. None of the 12,000 then reconnected.

The monitor visited every connection five times a second: 8.8% of a core for 12,000, or 73% of the core loop for 100,000. It now visits one that awaits a request
every 5 s. Such a connection inherits the time of the monitor's last tick when it wakes, and a pause of the process visits all, so a hidden close is detected as before.

## Details: Memory of the Raft logs

Raft never reads its log from disk. A follower that is behind the leader's memory copies files instead.

| Limit, for all groups of a node | At buffer scale 1 | Beyond it |
| --- | --- | --- |
| Uncommitted proposals, beyond about 64 KiB per partition | 4 MiB | partitions take turns; a proposal counts for at most 1 s |
| Applied entries | 48 MiB; 10 s, or 2 minutes while a peer that shares 256 groups is unreachable | the oldest are dropped |
| Entries that a reachable follower still needs | 96 MiB | they are dropped, and the follower catches up |
| All entries | 192 MiB | groups with uncommitted entries hold proposals |
| Bytes that wait for the disk | 32 MiB; 128 MiB | leaders hold the proposals of the first row; they hold all, and followers drop entries |

If producers outrun the copy of a required move, the leader [limits that group's appends](../docs/formats.md#the-peer-protocol) to half of its rate.
