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

## Details: The fault harness

It logs each fault to standard error, prints a JSON summary, and exits with status 1 after a violation. The summary counts
faults, outcomes and anomalies. `make test` includes a run of one minute. At 2ecc6d4, twelve runs of five minutes with `--changing-topics 2` passed, with 1,008 faults
and at least 12 of each kind. Two [earlier runs](checks-after-the-bug-fixes.md) timed out on an overloaded machine.

## Details: Faults

For the 10 s of a round, faults of the first four classes run concurrently. There is at most one disk fault, on a minority. A round
with `wipe` or `remove-dead` has no `reboot`, because a rebooted majority would wait for the lost voter.

| Class | Fault | Effect |
| --- | --- | --- |
| Churn | `rebuild` | Drains, removes, wipes and re-adds a node. |
| | `restore-removed` | Removes a node, starts it on a disk from before that, and re-adds it after it has exited again. |
| | `rejoin`, `cancel-drain` | Undrains a node after its drain, or during it. |
| Network | `partition`, `one-way-partition`, `partial-partition` | Holds peer traffic for up to 5 s: between two sides, in one direction, or between random pairs. |
| | `depose` | Pauses a node until its groups have new leaders, and resumes it in isolation. |
| | `delay` | Delays what the churned node sends by 2 to 5 s, so gradually that its links stay up. |
| | `peer-reset`, `client-reset` | Discards peer traffic or Kafka responses, and resets the connections. |
| Process | `kill`, `kill-all`, `terminate`, `pause` | SIGKILL to a minority or to all; SIGTERM to any number; SIGSTOP to a minority. |
| | `reboot` | Kills any number of nodes and deletes their runtime directories. |
| Disk | `wipe`, `remove-dead` | Restarts nodes empty: at once, or after `node remove`. |
| | `restore` | Restarts nodes on copies of their disks that are seconds or rounds old. |
| | `restore-among-stale` | The same, while the only other running nodes also lack the latest records. |
| | `flip-bits`, `truncate-files`, `delete-files` | Damages the WAL, segments or view of killed nodes. |
| | `clone` | Starts a second process on a snapshot of a node that runs, is paused or restarts. Exactly one of the two must be refused. |
| | `drill` | Starts snapshots of all nodes with a `--join` list of only each other, and appends to them, while some originals restart. |
| Lasting | `lasting-partial-partition`, `lasting-delay` | Runs alone, after every fourth round. A node keeps one peer, or has 2 s of delay each way, until another node is drained, it is repaired and the cluster is healthy. That may take 60 s. |
| Campaign | `campaign` | Runs alone, after every fourth round. Rebuilds four nodes, each as soon as the previous one has joined. One drain is canceled, and during two others the returned node is killed or wiped. Samples 20 ms apart must show no partition with fewer full copies, other than those on that node. |

Nodes run with `--dead-node-timeout 3s`, so the longer faults also start repairs. After each round the cluster must be healthy
and pass `verify` within 60 s, under load. At the end it must become balanced, every franz-go append must be acknowledged, and
every consumer must reach the end of the log.

## Details: Clients and anomalies

Three idempotent franz-go producers and three tailing consumers connect through proxies: with default settings, with tuned
ones, and pinned to protocol versions that nodes [forward](../docs/architecture.md#handover).
Their silent recovery from sequence errors and from out-of-range offsets is turned off. Six more clients per node send it
single Produce, Fetch and ListOffsets attempts, in new and old versions, whether or not it leads. Together they append about 700 unique records a second.
Some are copied to a topic with 4 s of retention, which only `verify` checks. At the end a new consumer reads the final log.
Two further clients per node commit and fetch unique offsets of four consumer groups, in single attempts.
Two sequential committers have a group each: one abandons commits at random nodes within 100 ms, and one uses the retries of franz-go.
Each of the `--changing-topics` has one client, which abandons a third of its admin requests within 20 ms and the others after 1 s. The run fails if such a
topic loses a record that no trim covers, and that was appended after its last retention limit was removed.

| Anomaly | Meaning |
| --- | --- |
| `lost-write`, `wrong-offset` | An acknowledged record is not in the final log, or not at its acknowledged offset. |
| `duplicate`, `offset-gap` | A record is at two offsets, or a reader repeats or skips an offset. |
| `reordering` | A record precedes an earlier one of its producer, or one that was committed before it was sent. |
| `aborted-read` | A reader saw a record or a high watermark that the final log lacks, or a record beyond the high watermark. |
| `stale-read` | A high watermark is below one that any client knew before the request was sent. |
| `refused-write` | The final log has a record whose only attempt was definitely refused. |
| `unknown-record` | No client sent these bytes to this partition. |
| `stale-offset`, `unknown-offset` | A fetched offset had been replaced by another, or its commit was refused or had not started. |
| `late-commit` | A commit took effect after one that started when its client had already given up. |
| `client-error` | franz-go returned any error, or a single attempt got a code that is not documented for a fault. |

Offsets fix the order of all operations, so these comparisons decide linearizability without a search.

## Details: What it does not cover

- The page cache survives `reboot`, so it cannot detect a missing sync, as [power losses](../docs/testing.md#the-fault-harness) do. The simulator loses and tears unsynced writes, and also
  covers full disks, failed syncs and address changes.
- It injects no clock skew.
- It limits the time to recover after a round, but not the delay of a request during one.
- Its load is light, so it reaches neither backpressure nor long catch-ups.
