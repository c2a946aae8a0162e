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

## Frames without entries

At light load a one-record append to five replicas cost 17 frames with one reader. Its entries and acknowledgements need 8. The reader's next Fetch
probed all four followers before it began to wait, and 20 ms later the commit index went to each of them and was answered.

A Fetch needs one confirmation at any time between its arrival and its response. So a long poll at the end of idle partitions now waits first. The frames of the append that ends the wait
carry the probes, and the acknowledgements carry the responses. If the poll has partitions with other followers, the next batch of the node also probes a quorum of those, so the reader loses no round trip.

Real processes on three shared cores, tuned producers, one reader. Frames and TCP segments are per Produce request, heartbeats included. Each cell is one run, and the latencies of that machine mean nothing.

| Each on top of the last | 5 nodes, 300/s: frames; segments | 10 nodes, 200/s: frames; segments; cores |
| --- | --- | --- |
| Before | 17.0; 19.0 | 21.2; 24.3; 0.78 |
| Long polls are confirmed last, and other probes go to a quorum first | 9.1; 10.9 | 14.1; 17.1; 0.68 |
| A partition's commit index waits for the next frame or heartbeat | Not run | 12.2; 15.2; 0.63 |

With all of it, 5 nodes need 8.9 frames, and 10 nodes at 600/s need 9.2 instead of 15.3. The rest above 8 is heartbeats, so it grows as the load falls. The idle partitions of a
fetch session at first confirmed before their wait, which gave 12.8 frames with 1,000 partitions. They now defer too: 9.0.

Followers thus apply the last records of an idle partition up to 220 ms late. Nothing waits for that today. Reads from followers would have to ask for prompt announcements.

| Rejected | Reason |
| --- | --- |
| No confirmation for a response that has records | Its high watermark could be stale, and `kcat -e` stops there. |
| Confirming the next Fetch during the previous response | A confirmation proves nothing about a request that arrives after it. |
| One frame for a heartbeat and the messages that leave with it | They already share a packet, so only the count would fall. |

## Readers of a hot partition

A probe waited for the next batch, followed its entries through the link, and its response waited for the follower's sync. So a confirmation took as long as a commit, and a consumer
that gets 1 MiB per Fetch could not keep up. After a response of 64 KiB, the next Fetch now probes at once, on a [bypass](peer-links.md#bypassing-a-busy-link) if the link is busy.
Smaller responses still share the frames of a batch, because [probes of their own](admission.md#variants-on-12-machines) gained them nothing.

One partition of 5 replicas with 15 MB/s and 3 readers, on three shared cores and a shared disk, alternating. Other work set the absolute latencies, so compare the last two columns within a row.
The runs include the changes of the previous section.

| Run | Mean confirmation, ms: before; after | Frames/s: before; after | p99.9 of the append, of the reader, ms: before | After |
| --- | --- | --- | --- | --- |
| 1 | 2.2; 1.7 | 6,700; 7,700 | 24, 32 | 21, 23 |
| 2 | 3.9; 2.0 | 3,900; 6,000 | 42, 49 | 33, 35 |
| 3 | 14.9; 1.2 | 900; 2,200 | 247, 270 | 63, 65 |

Readers fetch more often, and each Fetch costs four frames.

## On a quiet machine

8 nodes and the clients on 32 cores, on tmpfs, with 400 partitions of 5 replicas, Zipf keys and 3 readers. Three alternating runs of 9 s compare 98350bb with f396a52, which also has
other changes, such as fetch sessions. Frames and CPU time are totals of a run.

| Appends/s | Reader p99.9 over append p99.9: before; after | Mean confirmation, ms | 1,000 frames | CPU time, s |
| --- | --- | --- | --- | --- |
| 2,000 | 1.06, 1.22, 1.27; 1.30, 1.35, 1.25 | | 386-395; 173-176 | 35-39; 27-31 |
| 20,000 | 1.34, 1.16, 1.25; 1.25, 1.34, 1.17 | | 943-1,005; 832-870 | 120-121; 116-118 |
| 100,000 | 1.27, 1.28, 1.30; 1.22, 1.22, 1.19 | 3.5-3.9; 2.9-3.6 | 361-423; 377-507 | 133; 133-134 |
| 200,000 | 1.04, 1.05, 1.10; 1.05, 1.05, 1.04 | 7.4-10.0; 4.6-5.6 | 132-167; 194-228 | 140-177; 142-144 |

- Readers are within 1.5 times in every run, but they were before too. At 200,000/s the append's own p99.9 was 116 to 1,010 ms before and 126 to 188 after, so these runs did not show a reader that falls behind.
- A confirmation still takes 3 to 5 ms under that load, far above a bare round trip. The cause was not traced.
- Deferring costs a reader about 0.15 ms at 2,000/s: its p50 is 0.21 to 0.29 ms above the append's, instead of 0.05 to 0.08. The second call of `ConfirmReads` is the likely cause.
  The host could instead notify the watch only once the poll is confirmed.
- From 100,000/s, urgent probes add frames, with no measurable CPU time.

## Stalled followers

`BenchmarkConfirmations` simulates one leader with 250 appends/s and three readers, at a round trip of 1.5 ms. Followers stall for 30 ms, two of them for 23% of the time and the other two for 5%.
Each cell has the p50 and p99 of a confirmation in ms. An append takes 2.7 to 3.4, and 5.2 to 5.9.

| Variant | No stalls | Two followers stall | All four | Frames per append |
| --- | --- | --- | --- | --- |
| The nearest quorum, by its last round trip | 3.7; 5.7 | 3.4; 9.4 | 3.2; 9.5 | 7.5 |
| **By round trip and [announced stalls](stalled-leaders.md)** | 3.7; 5.7 | 3.4; 5.5 | 3.1; 8.5 | 7.5 |
| That, and the others after 1 ms and one round trip | 3.7; 5.7 | 3.4; 5.5 | 3.1; 6.5 | 7.5 |
| That of the second row, and no Fetch waits for a batch | 2.4; 2.7 | 2.4; 2.7 | 2.4; 8.3 | 8.9 |

The last row is the bare round trip, and delivers a record 1 ms sooner at p50. It is not the default, because its frames grow with the readers, and on 120 machines readers were 25 to 160 ms behind at p99.9.
The third row would hedge on the ordinary noise of a real round trip, which the simulation lacks. The larger cause was that [each leader change reconnected the consumers](stalled-leaders.md#what-a-handover-costs-clients).

Ten nodes with one reader now send 8.5 frames per append at 200 appends/s per node, and 11.1 at 20 ([since 10.6](packets.md)). Heartbeats are 2.3 of the latter. Halving them on links with traffic would delay the reports of stalls, and was not built.

## What keeps readers near 1.5 times the append

In 13 phases of two later runs on 120 machines, the readers' p99.9 was 1.24 to 1.49 times the append's in ten, and 1.56, 1.61 and 2.6 in the others. The slowest 1% of the steady Fetch requests took 17 to 19 ms
in the leader, and those of Produce 23 to 26, most of it for the quorum. Both wait for the same stalled majority, and a record can meet one stall at its commit and another at a confirmation.

The simulation above, at a round trip of 2 ms, shows how little of that is a wait of ours. All four followers stall for 5% of the time, and 5% of the leader's syncs take 8 ms on average. A reader's time counts from the append's start. One seed, p50 / p99 in ms:

| Variant | Append | Confirmation | Reader | Frames per append |
| --- | --- | --- | --- | --- |
| **As built** | 3.5 / 6.0 | 3.8 / 8.0 | 5.9 / 12.1 | 7.4 |
| No Fetch waits for a batch | 3.5 / 6.0 | 2.9 / 7.3 | 6.0 / 12.2 | 8.5 |
| It waits at most 3 ms | 3.5 / 6.0 | 3.8 / 7.8 | 5.9 / 12.1 | 7.4 |
| A response waits at most 2 ms for the follower's sync | 3.5 / 6.0 | 3.8 / 8.4 | 5.9 / 12.3 | 7.4 |
| All peers are probed after 1 ms and one round trip | 3.5 / 6.0 | 3.8 / 7.0 | 5.9 / 11.3 | 7.5 |

The followers' syncs take no time there. With uneven disks on all nodes and no stalls, the fourth row took the reader's p99 from 13.3 to 13.2 ms, and the second to 11.3.
So none gains a reader more than 2 ms, and on the machines readers are 10 to 54 ms behind at p99.9, in one phase 108. Nothing was changed. Only a read without a confirmation would avoid the second stall, and it would not be linearizable.

## A wait of 100 ms after a leader change

In rebuilds on one machine, the slowest 1% of Fetch requests spent 98 to 116 ms in their confirmation, whatever the load. A read [on an I/O loop](reads-off-the-loop.md) waits for the probes of a quorum that groups share.
When the last group left that quorum, nothing followed its responses, and the wait ran into its timeout. It now ends then. In two pairs of 12 rebuilds, the readers' p99.9 was 2.6 and 1.3 times the appends' before, and 1.5 and 1.4 times afterwards.

## Details: Reads and leader transfer

Most reads are confirmed per pair of nodes. The leader's node sends a numbered probe to peers of the groups that
are being read. The response has a digest of the (group, term) pairs in which the peer follows that node. If it equals
the digest of the pairs that the node leads on that link, the peer counts in every shared group in which it is a voter
that has responded in this session without the `recovering` flag.

| A read that | Is probed |
| --- | --- |
| Waits at the end of idle partitions | In the frames of the next append, or when its wait ends. Only its response needs the confirmation. |
| Follows a response of at least 64 KiB | At once, ahead of all entries |
| Is any other | In the frames of the next batch, or at once if none is in flight |

Probes in frames of their own go to the nearest and least [stalled](../docs/control-plane.md#balance) peers that complete a quorum, and to all peers after 2 ms and two round trips.

The digests differ for a moment during a membership change or an election. A read that lacks a majority for that reason
uses a round of its own group. `StartRead` returns a round that begins at the next output, so reads of one loop iteration share it. The round is
confirmed when a quorum has echoed it. A leader accepts reads only after it has committed in its term.

A transfer first waits until the target has synced the entries that preceded it, so a slow target delays no client.
Then the leader refuses proposals. When its whole log is committed and on the target, it tells the target
to start an election without a pre-vote. So a transfer that ends within its timeout leaves no proposal undecided.
A target without links to a majority starts no election. A [delayed](../docs/troubleshooting.md#unhealthy-nodes) leader steps down instead, if the others that have not failed are a quorum.
