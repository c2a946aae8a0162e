# Checking client histories of real processes

## Problem

The simulator stops below the Kafka server. It cannot show what a client library makes of an error code or a closed socket,
and it runs no signal handler, `mmap` or TCP stack. The guarantees are made to Kafka clients, so something has to check them
there, with no knowledge of the server's internals.

## Decisions

**No search for linearizability.** A general checker such as porcupine searches for an order, and each append with an unknown
outcome stays concurrent with the rest of the history. A 12-minute run has 2,500 of them. But a log reports its own order:
every value is unique and has an offset. What remains is one comparison per operation, with the highest end offset that any
client knew at its start. Porcupine was not tried.

**Single attempts beside franz-go.** A client that retries and deduplicates hides whether a refusal was true, and it avoids
deposed leaders. Raw clients send each node one attempt without idempotence, so each error code is a claim that can be checked.

**One peer proxy per node.** A node advertises one address, so there cannot be a proxy per pair. The proxy reads the dialer's
hello to learn its source. A partition holds bytes instead of dropping them, and a held connection is dialed on delivery, so
old handshakes reach later processes.

**Delay grows gradually.** A link closes after 1 s of silence, so a sudden delay of 2 s would only be a reconnection. The delay
grows by 150 ms every 250 ms.

**Rounds.** The fault model counts disks that have not recovered, which cannot be observed from outside while moves are open.
So each round has one disk fault, and ends with `healthy` and a passing `verify`. That also checks liveness in every round and
keeps latent segment damage from accumulating. The cost is that no disk fault starts during the recovery from another.

## Can it fail?

Each row is one change to the server, run once with the defaults (7 nodes, 5 replicas, one minute), before `depose` existed.

| Mutation | Seed | Main findings |
| --- | --- | --- |
| Reads need no quorum | 105 | 1 `client-error` (OFFSET_OUT_OF_RANGE at a committed offset) |
| Two of five voters commit | 113 | 31 `lost-write`, 65 `stale-read`, in the first round |
| A repeated batch is appended again | 121 | 189 `duplicate` |
| An unknown outcome is reported as NOT_LEADER_OR_FOLLOWER | 129 | 40 `refused-write` |
| An unproven disk is not flagged as recovering | 137 | 292 `lost-write`, 673 `aborted-read`, two panics |
| A proposal is matched by index alone | 145 | 13 `lost-write` |

The first was nearly missed. We had expected SIGSTOP to produce stale leaders, but a resumed process finds its peers' closed
links beside the clients' requests. `depose` resumes it behind a partition. With `--faults depose,rebuild`, the same mutant
gave 8 `stale-read` and 3 `client-error` in two rounds.

The identity check and the sync before an acknowledgement were not mutated. The harness cannot detect the second.

## Findings

- franz-go returned a non-retriable error ("is SASL missing?") to producers and consumers when a connection closed before its
  first response: 7 times in the first 6 minutes. Kafka connections now end with a reset, and it has not recurred.
- Manual tests of the commands found a member without a view that told the operator to run `init`, and a node that emptied
  all replicas without a log line after its WAL directory was deleted. Both are fixed.

## Runs

These followed the reset fix, on a shared 8-core machine with a load average from 25 to over 500. None had a violation.
Seeds 2 and 3 lack `restore-among-stale`, and 2 to 4 lack `depose`. The server changed between runs.

| Seed | Nodes, replicas | Seconds | Faults | Acknowledged appends | Elections | Stale messages dropped |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 7, 5 | 304 | 148 | 46,520 | 905 | 3,214 |
| 3 | 5, 3 | 306 | 146 | 47,760 | 1,072 | 2,221 |
| 4 | 7, 5 | 729 | 256 | 99,553 | 3,755 | 14,877 |
| 5 | 5, 3 | 606 | 216 | 73,834 | 1,535 | 4,863 |
| 6 | 5, 3 | 179 | 42 | 17,659 | 324 | 1,152 |
| 7 | 7, 5 | 258 | 104 | 37,539 | 817 | 3,431 |

Seed 6 ran the server and the harness under the race detector.

Delays on that machine say little, with one exception. With `--faults pause`, both producers waited about 4.5 s, which is about
the longest pause. Our reading is that a client stays with a silent broker until its own request timeout, however fast the
election is. A bound on the delay after a silent failure therefore needs a shorter timeout in the client.

## Twelve runs of ten minutes

Seeds 9 to 20 ran on separate 4-core machines, against the server of 6c0dc44. In the first attempt nine failed within five
minutes, all with "address already in use" at a restart. Those machines start their ephemeral ports at 16384, inside the range
that the harness used for its nodes. With the range below that, the same twelve seeds passed:
7,354 s and 5,776 faults in total.

## A backup with a provisional node ID

At d621d29, one of 12 runs of ten minutes (seed 8562) failed in `restore-removed`. The harness took its backup 110 ms after the node
had joined and reported readiness, with an ID that was still provisional. Restored after the removal, that disk joined again and did
not exit. `/readyz` now fails until the ID is durably final.

At b7bcb65 the same 12 seeds passed, in 7,351 s together.

| Fault | Count |
| --- | --- |
| `cancel-drain` | 484 |
| `client-reset` | 176 |
| `delay` | 182 |
| `delete-files` | 61 |
| `depose` | 152 |
| `flip-bits` | 60 |
| `kill` | 200 |
| `kill-all` | 233 |
| `one-way-partition` | 167 |
| `partial-partition` | 184 |
| `partition` | 156 |
| `pause` | 219 |
| `peer-reset` | 136 |
| `reboot` | 152 |
| `rebuild` | 455 |
| `rejoin` | 459 |
| `remove-dead` | 59 |
| `restore` | 59 |
| `restore-among-stale` | 60 |
| `restore-removed` | 495 |
| `terminate` | 242 |
| `truncate-files` | 61 |
| `wipe` | 61 |
