# Confirming reads per peer

## Problem

At the baseline every partition of every Fetch started a ReadIndex round of its own group, at eight messages each. Three
tailing readers caused 11,000 to 18,000 rounds a second on a node that took 800 to 1,250 appends.

## Options

| Option | Verdict |
| --- | --- |
| Leases | No round trip, but a clock could make a read stale. Not built. |
| A counter per peer that rises whenever a replica stops following this node | Exact, but each leader transfer would invalidate all groups on the link, and every response would carry the counter. Not built. |
| **The digest of followed (group, term) pairs, which heartbeats already maintain** | No new state per group. It is correct again as soon as a change ends. A false match has a probability of 2^-64, like equal `BootID`s. |

The digest names no `ReplicaID` and has no `recovering` flag, and the leader compares it once and uses the result later.
That is safe because a peer counts only if its replica has answered in the current session without the flag. If that answer
is older than the probe's response, the digest covers the time since. If it is newer, it was itself sent after the read arrived.

The first version did not repeat lost probes, so a read waited for its whole timeout. An existing test caught that.

## Result

Six processes and the clients on one 8-core virtual machine, 400 partitions of 5 replicas, 16 producers and 3 readers.
Append latency in ms as p50 / p99, from one run each, so only the size of the gain means anything.

| Appends/s | Rounds per group | Probes |
| --- | --- | --- |
| 5,000 | 16.7 / 58 | 6.2 / 20 |
| 20,000 | 48.6 / 166 | 18.5 / 69 |

No read fell back to a group's round in these runs. Pausing 600 µs per probe instead of 100 µs made no difference outside the
noise in three alternating runs at each rate.

## What remains

A Fetch still costs time in proportion to its partitions, in the client too. At 300 appends/s each record wakes three readers,
whose next requests name 66 partitions each, and the six nodes use 2.9 cores. Fetch sessions would shorten those requests.
