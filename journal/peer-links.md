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
