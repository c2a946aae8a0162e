# One link per node pair

## Problem

Either node must be able to dial, because after a restart only the restarted node may know a valid address. So both
often dial at once. A connection may also pass a proxy that delays it by seconds, which means that a hello can arrive
after its sender has died and restarted. Every link change restarts the replication sessions of all shared groups and
starts pre-votes, so a wrong replacement is visible in append latency.

## Choosing the connection

These options were compared by reasoning. Only the last was built.

| Option | Outcome |
| --- | --- |
| One connection per direction | No conflict, but TCP acknowledgements no longer travel with replies, and small machines are limited by packets. |
| The newest connection wins | In a simultaneous dial each side can keep the one that the other closes. A late hello from a dead process displaces a working link. |
| The lower NodeID's dial wins | If that dial goes to a stale address, it blocks the working connection from the other side. |
| The lower NodeID selects, the other echoes | Chosen. It costs one more round trip per link. |

`TestSimultaneousDialsYieldOneLinkWithoutFlapping` sees exactly one Up per side for 100 seeds, and
`TestLinkIsStableThroughSecondsOfDelay` the same with up to 5 s of delay each way. Long delays need two more rules:

- The higher node is up a full round trip before the lower one sends heartbeats, so the lower one repeats *select*
  in the meantime. Otherwise the 1 s silence timeout closes every slow link.
- No single dial timeout fits. A slow path needs 10 s, and a healed partition should be noticed in 1 s. So the oldest
  attempt keeps 12 s, and a second one is replaced every second.

## Silence

Silence is counted in heartbeat ticks during which no byte arrived. With timestamps, a node that resumes from a pause
would find every peer overdue before its readers have run. With ticks, a pause of any length counts once. Bytes are
counted instead of frames because one 17 MiB frame can take longer than the timeout.

## Bypassing a busy link

A link queues up to 32 MiB of entries. Calls, the controller group, disk levels and read probes waited behind them, in the sender's queue, in both kernels and for the receiver's decryption.

| Option | Outcome |
| --- | --- |
| Priorities in the send queue | Needs no new format, but a frame has up to 17 MiB, and the kernels hold megabytes more. Heartbeats would stop measuring the wait of entries, on which Raft's timeouts rely. Not built. |
| A permanent second connection | Doubles the handshakes of a restart and the heartbeats of an idle cluster. Not built. |
| A second connection while the link is busy, for the dialer's frames only | Chosen. Each side decides from its own queue, so nothing is negotiated. |

Heartbeats stay on the link too, because their digests must not precede or trail messages by much, and a link that loses only large packets must still fall silent.
The failure of a bypass does not fail its link: on a congested path the bypass may be the one that starves.

In `TestReadsAndTheControllerDoNotWaitBehindEntries`, every link has 8 s of entries. A read is confirmed within 5 ms, and a change of the metadata commits within 200 ms.
The simulated connections have separate bandwidth, so a shared bottleneck would add its queue to both. Two thirds of the simulator's seeds open bypasses after a few hundred or thousand bytes.

## Goroutines

Each connection has a reader and a writer. The loop appends to a queue, the writer sends all of it with one `writev`, and
the reader posts one task for all frames that arrived since the loop last looked.

`BenchmarkFrames`, 2 cores of a shared virtual machine, three runs:

| | Result |
| --- | --- |
| Bare socket round trip, 1 KiB | 18.5-19.5 µs |
| Loop-to-loop round trip, 1 KiB | 76-79 µs |
| 1 KiB frames and their replies, 256 in flight | 1.9-2.1 µs each, 2 allocations |
| 64 KiB frames | 700-790 MB/s |
| 1 MiB frames | 720-930 MB/s |

The four hand-offs of a round trip thus cost about 58 µs when idle, 5% of the 1.1 ms round trip between small machines,
and batching removes most of it under load. A non-blocking write on the loop would save two hand-offs. It was not tried,
because it puts a system call and a checksum per peer on the one goroutine that limits throughput.

Each received frame has its own allocation. Raft entries alias their frame, so with a shared read buffer one retained
entry would pin unrelated frames. Catch-up, which retains nothing, recycles its payloads: copying 512 MiB allocates 6-9 MB.

## Details: Links

A node sends one *messages* frame per peer and loop iteration, and starts another between two messages at 256 KiB.
A partition's commit announcement and its response wait for the next message or heartbeat to the same peer. During a move, and for other groups, they wait up
to 16 ms. So does the response to a read probe that arrived behind entries, which normally leaves with their acknowledgement.
Nothing is retransmitted when a link is replaced. A call that was sent and has no response fails with `unknown_outcome`,
and one that was never sent with `unavailable`.

| Limit | Value | Effect |
| --- | --- | --- |
| Heartbeat interval | 200 ms | |
| Silence | 5 intervals without a byte on the link, or 25 while a stream from the peer is active | The link is closed. A reset closes it at once. |
| Unused by both sides | 3 s | The link and all state for the peer are dropped. |
| Redial after a failure | 10 ms, doubling to 500 ms | |
| Unanswered dial | 1 s | Another attempt starts beside the oldest one. |
| Send queue | 32 MiB; 64 MiB | Messages are dropped; heartbeats and calls are dropped too. |
| Unprocessed input per connection | 2 MiB plus one frame | The node stops reading the socket. |
| Accepted connections, and again dialed ones | 8,192, or [fewer](../docs/deployment.md#open-files) | One that has sent no hello is closed, or else the new one. |

## Details: Bypasses

From cluster version 4, a node whose link is busy dials a second connection to that peer. *Busy* means a send queue of 256 KiB, or 512 KiB sent within a heartbeat interval.
The node then sends its requests, responses, messages of the controller group and read probes there, in the frames of a link, so they wait behind no entries.
A probe that shares a frame with entries stays on the link, and so does its response.

The bypass also carries a copy of each heartbeat. The receiver takes only the sender's disk level and health from it, and answers with the single byte 3.
The dialer closes a bypass after 1 s without an answer, or 10 s without load. Both sides close it with their link. Frames in transit are then lost, and their calls time out.

## Details: Measurements

On 2 cores of an AMD EPYC virtual machine with ext4, shared with other work. Both nodes are in one process, on loopback.
Ranges cover three runs, and date from commit 1959f9e.

    go test -run '^$' -bench . -cpu 2 -count 3 ./internal/core/peer/network
    go test -run '^$' -bench . -cpu 2 -count 3 -benchtime 2x ./internal/core/data/catchup

| Benchmark | Result |
| --- | --- |
| Round trip of a 1 KiB frame, loop to loop | 76-79 µs (bare socket: 19 µs) |
| 1 KiB frames, 256 in flight | 470,000-515,000 per second |
| 64 KiB frames | 700-790 MB/s |
| Catch-up of one 512 MiB group, without the rate limit | 243-286 MB/s |
| Catch-up of 32 groups of 16 MiB | 512-639 MB/s |
| Catch-up of 400 groups of 16 KiB; of 400 empty groups | 0.59-0.85 s; 29-39 ms |
