# First sequences of idempotent producers

## Problem

A partition must refuse an unknown producer's sequence 1, because sequence 0 may be lost and retried. It must accept it if the
producer's earlier batches went to state that no longer exists. The first release accepted every ID up to the highest evicted one,
and IDs grew with the issuer's clock in units of 64 s. That failed in both directions:

- One eviction admitted all lower IDs, including producers that had never appended.
- After `topic delete` and `topic create`, librdkafka 2.0.2 and 2.14.1 kept their sequences, got OUT_OF_ORDER_SEQUENCE_NUMBER and
  stopped with a fatal error. A disaster recovery has the same effect, and also leaves gaps in the sequences of known producers.

The figures below are computed, not measured.

## Ordering an ID against a creation or recovery

Two equal IDs in one partition's table lose a batch silently, so every bit that orders IDs is expensive.

| The ID holds | Bits | Objection |
| --- | --- | --- |
| Finer wall time | over 35 | One wrong clock misorders it. |
| The metadata version | 24 or more | Every move advances it, and a recovery by 10^9. It leaves 38 random bits: a collision per 3 × 10^7 new producers of a full table. |
| The last `GroupID` | about 20 | A recovery does not advance it. |
| **A counter of topic creations and recoveries** | 16 | It needs two metadata fields. It leaves 46 random bits: a collision per 7 × 10^9 new producers of a full table. |

The node that receives a batch compares the ID with the topic's epoch and puts the result in the command, so replicas need no
metadata. Two kinds of stale view remain:

- An issuer that has not seen a creation issues an ID that looks older. InitProducerId therefore synchronizes the view first, for at
  most 500 ms. Without a controller it errs toward accepting, which is what Kafka always does.
- A forwarder that has not seen a recovery would call an old ID new, which is fatal. The command therefore names the generation in
  the proposer's view, and a partition in a later generation accepts.

An ID of cluster version 1 precedes every epoch. A cluster that began at version 2 never issued one, and requires sequence 0 of it.

## Remembering evictions

| Structure | Objection |
| --- | --- |
| Bloom filter | It saturates. It also has its full size from the first eviction: 10,000 partitions at 128 KiB are 1.2 GiB. |
| Two Bloom filters in rotation | The same size, and it forgets. |
| Highest evicted epoch | The epoch never advances in a cluster with fixed topics, so it accepts everything. |
| **Queue of 32-bit fingerprints** | 4 bytes per eviction, up to 1 MiB. It forgets after 262,144 evictions, and a search is linear. |

No bounded structure can both remember every eviction and keep refusing. Once the queue is full, a doubtful first batch gets a
retriable error and is remembered by ID and sequence. A forgotten producer repeats that batch and is accepted. A new producer
goes back to sequence 0, and is reordered only if it loses that batch a second time while the next one arrives.
