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

## Details: Idempotent producers

For each producer ID, a partition remembers the epoch and the five latest batches. From cluster version 3 on, each has a 32-bit digest
of its keys, values and headers.

| Incoming batch | Outcome |
| --- | --- |
| Same epoch, next sequence (2^31-1 is followed by 0) | Appended |
| Same epoch, sequence range and digest as a remembered batch | Not appended again; answered with the original offset |
| The same with another digest | The retriable `NOT_ENOUGH_REPLICAS`. Appended as a new batch if the producer has appended nothing for 40 s (5 s before cluster version 4) since the first such refusal |
| Higher epoch, sequence 0 | Appended |
| Lower epoch | `INVALID_PRODUCER_EPOCH` |
| Unknown ID, sequence 0 | Appended |
| Unknown ID that was evicted, or issued before the topic was created or last [recovered](../docs/control-plane.md#disaster-recovery) | Appended, whatever its sequence. From cluster version 3 on, a sequence other than 0 first gets `NOT_ENOUGH_REPLICAS` once, and is out of order while it continues such a refused batch |
| A known producer's first append after a disaster recovery, with a gap before it | The same |
| Anything else | `OUT_OF_ORDER_SEQUENCE_NUMBER`. librdkafka first gets `NOT_ENOUGH_REPLICAS` once, because the retry that fills the gap may follow |

A producer is evicted 24 to 25 hours after its last append, or beyond 262,144 demoted ones; before version 4, beyond 10,000.
Retention evicts none. The partition keeps a 4-byte fingerprint of each of the latest 262,144 evicted IDs, so at most 1 in 16,384
other IDs passes for evicted. Once that list is full or cut short for lack of memory, an unknown ID's sequence other than 0 gets the retriable
`NOT_ENOUGH_REPLICAS`, and is appended if the producer sends it again.

An ID is a flag, the low 16 bits of the topic epoch, and 46 random bits. The topic epoch is a counter in the metadata that each
topic creation and disaster recovery advances, so no clock affects it. It orders an ID correctly for 64,000 further epochs. A node
that cannot reach the controller issues IDs from the epoch that it knows.

In cluster version 1, an ID starts with its issue time. Every ID up to the highest evicted one may start at any sequence, and no
other producer may leave a gap. In version 2, those IDs precede every later creation and recovery.
