# A Fetch costs what has changed

## Problem

Each request decoded, resolved, confirmed, watched and encoded all its partitions. One consumer of 3,000 partitions, of which three were active,
doubled the CPU time of three nodes: 0.76 against 0.38 cores.

## Options

| Option | Why not, or why |
| --- | --- |
| Sessions that only shorten the messages | By estimate they would save about half. Each partition would still be confirmed and watched on the consensus loop. Not built. |
| Do not confirm what a response omits | A deposed leader would hide acknowledged records behind an empty response. |
| Confirm all groups of a node once per round | One group without a quorum would disable it for every consumer, and each round would probe all peers. |
| **Keep a watch per idle partition, and confirm one per class** | Chosen. A probe already covers all groups that two nodes share. |

The first draft formed classes by their voters' nodes. That is unsafe: a group also counts a follower only after it has responded in the current session, and by
its proof that it has forgotten nothing. A restored follower could have confirmed one group for another. The digest now covers both, and its change ends the watch.
A read that falls back to a round of its own group confirms no class, so all members are then read as before.

## Results

`go test ./internal/api/kafka -run XXX -bench AmongIdle`, on a busy machine, with fake replicas, whose confirmation costs less than the real one. Time per request:

| Partitions | Before | Full requests | Session |
| --- | --- | --- | --- |
| 10 | 36 µs | 37 µs | 39 µs |
| 1,000 | 552 µs | 333 µs | 35 µs |
| 10,000 | 6,830 µs | 2,902 µs | 51 µs |

The three real nodes used 0.42 cores with 3 partitions, and 0.42 with 3,000, in one run. With 150 partitions per node at 5 records/s each and three readers, a node's
user time fell from 31 and 32% of a core to 25 and 22%. With 15 partitions per node it stayed at 22%.

- Full requests stay linear, because they must be decoded and answered. That work is on the connection's loop.
- The number of classes is that of the distinct quorums: at most 406 for three replicas on 30 nodes. This was not measured.
- Below 128 partitions none becomes idle. Such long polls keep their confirmation in the frames of the next append, which a set forgoes. The number is an estimate.

The simulator's check found a stale read in its 100 seeds when a failed confirmation was ignored. Tests fail without the check for probes, and without the digest's watch.
Seeds 7000 to 7759 passed, with 28,982 confirmed and 9,949 lost idle reads.

## Details

A connection has at most one session, which ends with it. From 128 partitions, a request neither reads nor watches those that the last response left at their end.
One probed read confirms all of them that have the same quorum, so Fetch stays linearizable. With a session, which Java, franz-go and kafka-python 2.3 use, a request
then costs only what has changed. Other clients save more than a third, because their requests and responses still list every partition.
