# Independent check of the promises

A model that wrote none of the system listed the promises of the requirements and of docs/. It then wrote a throwaway client that
imports nothing from this repository, recorded what it sent and received during faults, and checked that record.

## Setup

Seven `serve` processes with a secret ran on one 8-core virtual machine, mostly beside simulator runs. The topic had 16 partitions of
5 replicas and got about 3,000 records of 256 bytes a second, most of them with Zipf partitions. A topic with retention got up to 4 MB/s.

- Three idempotent franz-go producers, three tailing consumers and a group of three used TLS and SCRAM: with default settings, tuned,
  and limited to the versions that nodes forward.
- Single attempts of Produce 7 and 11, Fetch 4, 11 and 12, ListOffsets, OffsetCommit and OffsetFetch went to every node.
- One loop created, used, trimmed and deleted a topic of the same name with a new user. Others sent wrong credentials.

The faults were SIGTERM, drain, rebuild, an outage beyond the repair timeout, and a restored disk of a retired node. Two nodes at once
were killed, paused, rebooted, wiped or restored from old disks, also with only lagging nodes running beside them. All nodes were killed,
rebooted, or shut down in order and started without one. "Overlapping" runs also had a drain open during most process and old-disk faults.

| Source | Faults | Records | Operations | Violations |
| --- | --- | --- | --- | --- |
| Before 7d1b100 | 25, in turn | 588,195 | 3.6 million | 0 |
| The same | 45, overlapping | 786,703 | 4.9 million | 0 |
| 3105862 | 38, overlapping | 634,571 | 3.8 million | 0 |
| Just before ef936a3 | 11, on an otherwise idle machine | 434,817 | 2.7 million | 0 |
| The same | 35, overlapping | 830,016 | 5.1 million | 0 |
| ef936a3 | 7 planned, on tmpfs | 290,208 | 1.8 million | 0 |
| c3954fd | 20, in turn | 579,788 | 3.6 million | 0 |
| The same | 7 planned, on an otherwise idle machine | 294,889 | 1.9 million | 0 |

The check can fail. A build without read confirmation gave 6 stale reads, and one without the `recovering` flag never became balanced again.

## Promises

| Promise | Checked by |
| --- | --- |
| Acknowledged appends are durable, with `acks=1` too | Each is at its offset in a final read, after one more kill of all nodes. |
| One order, dense offsets, unaltered bytes, no uncommitted record | Every consumed record equals the final log. `verify` passes under load. |
| Fetch and ListOffsets are linearizable, also when forwarded | No high watermark is below an offset that any client knew before the request. |
| Idempotent producers append once and in order; no send fails | No duplicate, reordering or error. |
| A refusal has no effect, and forwarding keeps a connection's order | Three pipelined batches at a time. |
| Faults cause only retriable errors | The codes were 6, 7 and 16. |
| Committed offsets are durable and linearizable; a former member is fenced | No OffsetFetch went back. No commit of an unknown member succeeded. |
| Changing a node starts no generation, unless a client gives up | Generation 1 lasted until all nodes were down at once. The group consumed every record. |
| A topic's name can be reused; a trim is durable | Every node reported a new topic as empty, the trimmed start, and no deleted topic. |
| Retention keeps its bytes and at most 25% more | 4 to 5 MiB on every replica. |
| Wrong, missing and deleted credentials and low roles are refused; a new user works at once | Kafka and admin requests to every node, during all faults. |
| Peers need the secret; no secret is logged | A node with another secret, a client without a certificate, and a search of the logs. |
| Exit status 0 after SIGTERM, removal and a start on a retired disk; no other exit | Every process. |
| The cluster recovers by itself, after an orderly reboot also without one node | `status --wait-for` after each fault. |
| A retirement leaves nothing | Before and after a run, a node had 6 peers, 159 metric series, 1 marker, 9 or 10 sockets and 57 to 60 goroutines, once idle forwarding connections had closed. No directory, member or deleted open file remained. Broker IDs stayed within 1 to 7. |
| Metadata does not grow with history | A partition had 268 to 272 bytes and the view 7,504 to 7,514, after 5 to 19 retirements. |

It did not check network faults, lost unsynced writes, full or damaged disks, the catch-up rate, steps 2 and 3 of a secret's rotation, or other clients.
`churnlog-faults` covers network faults and damage. It passed for 379 s before 7d1b100 and for 186 s at ef936a3.

## Findings

| Finding | Action |
| --- | --- |
| 11 of the first 100 simulator seeds panicked, because the view of a disk's synced bytes had no `DropCache`. | Fixed. |
| A deleted user's connections closed after 339 ms, not within 250 ms. A node stops reading within 250 ms, and then lingers for 100 ms. | The manual now says that. |
| Appends that were sent to a paused node waited for the whole pause of 4 s, even with the tuned client. | No node can end that wait. It needs a shorter request timeout in the client. |
| Planned changes seemed to delay appends by up to 570 ms. I suspected the shared disk, but tmpfs gave 530 ms. | Probably my recorder, which copied its growing array under a lock. Without that, and with newer source, the worst delay in one run was 93 ms. |
| While all nodes were down, franz-go's group members reported dial errors and joined again. They then received up to 843 records twice in a run. | None: the client gave up. |

[second-review.md](second-review.md) has the review of the code and tests.
