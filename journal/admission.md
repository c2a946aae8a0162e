# Admission: one queue, and batches that commits clock

## Problem

A proposal passed seven conditions in `appendHeldProposals`, and waited in one of three ways: for a batch, for the window, or for
a timer of its replica. The [batch pause](replication-batches.md) followed `/proc/stat`. So it encoded one host's CPU quota, counted
a container's neighbors, and cost 32 synchronous producers 25%. The simulator ran a constant in its place. Below 40% utilization
it formed no batches, and a node on eight cores used 1.5 of them for 500 appends/s. Pacing measured appends from their arrival,
so the catch-up throttle's own wait made the copy look harmful.

## Design

[Architecture](../docs/architecture.md#an-append) describes the rule. The clock is per node and not per link. A window per link
needs acknowledgements of frames, which the protocol lacks, and its links drift apart, so the leader's WAL commit and its
responses to clients are not shared. A commit needs only a quorum, so one slow follower delays no batch.

| On the path of an append | Before | After |
| --- | --- | --- |
| Ways to wait | 3 | 1 |
| Timers of the host for appends, reads and replicas | 4 | 1 |
| Mechanisms | 13 | 10 |
| Constants | 20 | 15 |

Removed: the pause by utilization, its cap per request, wake-up coalescing and the spacing of probes. The two pauses for the disk
became one pressure level. Added: the commit clock and the test for distance. Kept, mostly as tokens: the full batch, the window, its
exemption and its epoch, the throttle, the bound on logs, and deferred messages.

## Frames

Twelve simulated nodes, 400 partitions of 5 replicas, Zipf keys, 3 tailing readers and syncs of 0.5 ms, for one simulated second.
The round trip is added to 0.2 to 1 ms. *Before* is 07e2f8c without a pause, as on an idle machine; its loop takes no time, which
overstates its frames. The last column includes the placement that gives a leader's partitions the same followers (c2a8592).
A cell has the frames per node and second, and the append's p50 in ms.

| Round trip | Appends/s | Before | Commit clock (38229c8) | f18d287 |
| --- | --- | --- | --- | --- |
| 1 ms | 600 | 1,146; 2.4 | 1,147; 2.4 | 910; 2.5 |
| 1 ms | 6,000 | 8,598; 2.3 | 5,450; 3.0 | 3,653; 3.5 |
| 1 ms | 60,000 | 30,088; 2.2 | 5,798; 3.3 | 3,316; 3.9 |
| 30 ms | 6,000 | 5,225; 31.3 | | 4,491; 31.8 |
| 30 ms | 60,000 | 24,646; 31.2 | | 7,304; 32.2 |

So a batch costs half a commit of latency, and up to 1 ms between distant sites. On 12 eight-core machines at 60,000/s, in three
alternating runs, 38229c8 took a node from 1.50-1.56 to 1.31-1.46 cores, and the median p50 / p99 from 11.6 / 35 to 12.7 / 37 ms.

## Variants on 12 machines

One run of 5 to 7 s each, at a round trip of 2.9 ms. Tails follow the steal time, which was 2.5 to 6%, so only the cores and the
p50 mean much. Latencies are p50 / p99.9 in ms. The second series has four followers per leader.

| Variant | Cores at 60,000/s | Append | Reader | Cores at 6,000/s |
| --- | --- | --- | --- | --- |
| **A batch waits up to 8 ms** | 1.04 | 13.3 / 42 | 19.6 / 59 | 0.69 |
| Up to 2 ms | 1.12 | 13.1 / 49 | 19.6 / 70 | |
| A commit index waits 150 ms for an append, not 20 | 1.02 | 12.7 / 42 | 18.8 / 58 | |
| **One batch in flight** | 0.91 | 9.7 / 31 | 15.2 / 45 | 0.62 |
| Two | 0.99 | 11.3 / 49 | 17.8 / 69 | 0.71 |
| Probes do not wait for a batch | 0.96 | 10.9 / 36 | 15.4 / 49 | 0.67 |

I expected more batches in flight to lower the latency. They did not. The longer commit delay gains too little for its cost: a
scenario showed that a follower which lacks the commit index is no source for a catch-up.

**Readers miss their target.** Their p99.9 is 1.43 times the append's, against a target of 1.3, and 1.37 with probes of their own.
A record that just misses a response needs the client's round trip and then a confirmation's. Answering a Fetch without
the second would let a deposed leader report a stale end offset.

Not built:

- Sending promptly only to a quorum. [An earlier attempt](replication-batches.md#fastest-quorum-first) saved 7% of the packets, and
  made each stall of a preferred follower a stall of the appends.
- Holding an acknowledgement for the follower's own next batch. Two nodes that follow each other would wait for each other.
- Heartbeats inside message frames. They are about 40 of a node's 2,800 frames a second.

## The wait of a lightly loaded leader

On 120 machines a typical Produce request waited 0.8 ms for its batch in one run, and 0.2 to 0.3 ms in a later one, of a p50 of 14 to 16 ms at the client. `BenchmarkConfirmations` simulates such a leader, here with a round trip of 2 ms and syncs of 0.5 ms:

| A batch waits at most | Append p50 / p99, ms | Frames per append |
| --- | --- | --- |
| **8 ms** | 4.3 / 6.9 | 7.1 |
| 2 ms | 3.6 / 5.5 | 8.5 |
| 1 ms | 3.5 / 4.6 | 9.4 |
| Not at all | 3.5 / 4.0 | 9.8 |

No wait would gain up to 0.8 ms for 39% more frames. Over half of those machines' CPU time is outside the process and [probably follows packets](packets.md), and more batches in flight were slower [on real ones](#variants-on-12-machines), so the rule stays. The variants did not run on the 120 machines.

The aim for p50 is 1.2 times the floor's. The later runs had 14.0 to 14.7 ms in their steady phases, and the floor on other machines 11.6 to 11.9, which gives 1.18 to 1.27. The leader has 3.0 to 3.3 ms of that, against 2.5 for a round trip and a sync.
The rest is the client's: most records wait for its whole linger of 10 ms, where the floor's periodic batches hold them for half of that.

## Distance

| Rule | Result |
| --- | --- |
| A batch waits up to 4 ms, at any distance | Adds 2 ms to the p50 and 4 ms to the p99 at a round trip of 30 ms. |
| A group is distant if none of its commits in 10 s took under 8 ms | Saturated machines would count as distant, and get smaller batches and so more load. |
| **A link is distant if five heartbeats in a row took 16 ms** | Load should hardly lengthen the shortest round trip; this was not measured on saturated machines. By calculation, sites that are 8 to 16 ms apart wait 4 ms on average under load. |

## Synchronous producers

Six nodes and the clients on one 32-core machine, 12 partitions, 1 KiB records. Appends/s in three alternating runs of 3 s.
Each series ran on another machine.

| Producers | Variant | Appends/s | 410441f in the same series |
| --- | --- | --- | --- |
| 1 | One batch in flight | 1,263, 1,272, 1,263 | 1,004, 1,010, 987 |
| 32 | One batch in flight | 13,460, 13,315, 13,392 | 16,134, 15,228, 16,248 |
| 32 | No waiting | 15,583, 15,117, 16,781 | |
| 32 | One | 12,744, 14,193, 11,800 | 15,620, 16,194, 15,028 |
| 32 | Two | 15,520, 14,156, 13,397 | |
| 32 | Four | 15,299, 15,532, 13,008 | |
| 32 | One | 13,090, 13,707, 12,950 | 14,683, 15,357, 16,213 |
| 32 | The WAL commit starts before the socket writes (25235c5) | 13,632, 13,817, 13,035 | |
| 32 | **Also 0.3 ms between batches while commits take under 2 ms (f18d287)** | 15,336, 15,792, 15,284 | |

A node has about three requests in flight both here and at 500 appends/s on 12 machines, so no count tells the two apart. The
commit time does. The rule ends by itself when the machine saturates, but it has a cost on every fast network: 10,000 appends/s on
six nodes that share 8 cores took 3 to 10% more CPU time, at a similar latency.

## The loop's time

At 60,000/s, `replica`, `raft` and `transport` took 0.17 of a node's 1.04 cores, without applying entries. The profile is flat, and mostly
cache misses. Their allocations took 1% of the node's time. Three changes address the largest parts:

| Change | Share of the node's profile before |
| --- | --- |
| One read quorum per group and round, and none in an iteration without a response (2d81ce5) | 1.5%; 3.3% at 6,000/s |
| No access to the ends of the log's arrays, and no quorum check while all followers respond (8a84711) | 2.2% |
| The timers of replicas expire in iterations that run anyway (a12b65e) | 0.5%, and their wake-ups |

Together they gained nothing measurable: 0.99-1.05 cores before, and 0.99-1.02 after. The first should matter with more readers, which was not measured.
At 400,000/s the loop of the node with the hottest partition was 64% busy. Iterations took 0.26 cores of it, half of them to apply entries.

## A bound on all reserves

On 12 machines with 20,000 partitions, an overloaded node dropped 8,900 messages a second at its links, its followers fell back to copies, and appends waited 10 s
for replication. Each partition may have 64 KiB in flight outside the pool, so 2,400 leaders could put 150 MiB into link queues of 32 MiB. Raft repeats what is lost, which adds load.

Three simulated nodes with links of 40 MiB/s, and 80 MiB/s offered to the 700 partitions of one for 6 s:

| Reserves in flight | Committed, MiB/s | Dropped messages | Sent, MiB | Copies afterward |
| --- | --- | --- | --- | --- |
| Unbounded | 37, then 30 | 15,830 | 537 | 125 |
| **8 MiB** | 39 | 0 | 506 | 0 |
| Unbounded; one follower at 20 MiB/s | 38, then 26 to 31 | 16,530 | 420 | 23 to the fast follower |
| **8 MiB**; the same | 39 | 11,201 | 399 | 0 to the fast follower |

The bound was twice the pool at first, which did not help on the machines: they still dropped 5,000 to 8,600 messages a second. By calculation, a congested link counted as
distant, the pool grew by two of its round trips to 28 MiB, and the bound with it. The bound is now constant, and the round trip of a group is its lowest service time, which rises by 1 ms a second.

The excess now waits in the admission queue. A partition with nothing in flight still adds up to 4 KiB, so that idle partitions do not wait for busy ones.
Entries for a follower that is slower than the quorum are still dropped and repeated. Pausing them at the link was not tried.

## Details: Admission

Packets, syncs and wake-ups cost more than bytes, so a node admits proposals to its logs in batches. A batch shares one WAL commit
and one frame per follower, which also carries the read probes. It starts when the previous batch has committed, so a lone
producer never waits. It starts earlier if 256 KiB are waiting, or after this interval:

| Condition | Longest interval between batches |
| --- | --- |
| The last commit took under 2 ms | 0.3 ms |
| No group with an uncommitted proposal in the batch has a healthy quorum within a round trip of 16 ms | 1 ms |
| Otherwise | 8 ms |

Groups take turns in one queue. A proposal needs a token per byte, and returns them with its outcome.

| Tokens | Withdrawn while |
| --- | --- |
| A [pool](../docs/deployment.md#memory) that all groups share, refilled every second | 32 MiB times the buffer scale wait for the disk, or the WAL is near its budget |
| 64 KiB per partition, and 8 MiB for all together; unlimited for the controller and consumer groups | Four times as much waits, or the WAL is over its budget |

A leader whose producers outrun a required move also limits their rate in this queue. The time before admission is *queue time*, and
that from there to the commit *service time*. The pacing of copies reads only service time, and node health neither.
