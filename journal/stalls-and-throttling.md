# Stalled disks and the catch-up throttle

Both mechanisms existed without a test. All figures are simulated time.

## Stalled disks

The plain case worked: a leader whose disk hangs under load hands over within 3.2 s. Three other tests failed on all 8 seeds.

| Fault | Cause | Fix |
| --- | --- | --- |
| A stall of the last write was never noticed. | Any completed commit cleared the timer, also with another pending. | The store derives the stall from its queue. |
| Leadership returned between syncs of 4 s each. | One completed sync ended the stall. | The node ranks below the other voters for 10 s. |
| After a leader's crash, the election took an extra term. | The stalled voter won the pre-vote and could not store its own vote. | It sends no pre-vote. |

The 10 s are a rank and not a refusal. If all disks are slow at times, a refusal would leave a drain without any successor.

## The throttle

It began at 64 MiB/s and halved with each miss. For producers at 4 MB/s and a copy at 1.5 MB/s, the first five misses
would have had no effect, while each round grew 2.7-fold. It now begins at half of the measured rate. That case then takes two
misses and 59 s. It also appended all waiting proposals at once and paused in proportion, so 10 MiB at the lowest rate
meant a timeout. Bursts of 10 ms keep every pause of the test under 100 ms.

With retention, a slow copy never completes a round: the oldest file is gone before its turn. Nothing is installed, so
there is no miss. Without a fix the test timed out after 2 minutes.

| Option | Verdict |
| --- | --- |
| The leader throttles when a catch-up lasts longer than retention | It cannot tell a slow copy from one that waits for admission. |
| Install a checkpoint without the oldest files | Replicas would differ in their start offset. |
| **The receiver asks when its gap stops shrinking** | Chosen. With 2 s of retention, the replica was current 20 s after the first request. |

The floor stays at 1 MiB/s, so a copy that is slower than that, and than the producers, still never ends.

## Details: Stalled disks

A disk is stalled in these cases:

- For 2 s, no pending WAL commit has completed, or appends have waited for a checkpoint.
- For 2 s, no pending read of a segment has completed. The same holds for writes, for opening files, and for saves of the metadata while the WAL is idle.
- One such operation, a sync or an unlink has lasted 10 s.

The node checks once a second. It then hands over its leaderships and accepts none. It starts an election only if its WAL works and no other voter wins.
Until the handover, a group commits without its leader's disk if the followers are a quorum.

A hung read delays the lookups, forwarded reads, copies and repairs of other files by about 10 s. From its fifth second on, other reads of its bytes fail
with a retriable error. After 10 s the scrub skips the rest of that file, and a full disk frees the expired blocks of other replicas. Each
of the two pauses while 16 of its own reads hang.

An exit abandons a background read after 10 s. If another operation hangs, the node exits with an error, as in a crash, 30 s after it has stopped serving.

For 10 s after a stall, the node leads only groups that have no better voter, and `churnlog_disk_degraded` is 1. A stall that
lasts makes the node [`disk-stalled`](../docs/troubleshooting.md#unhealthy-nodes), so its replicas are rebuilt after `--dead-node-timeout`.
