# One event loop, and callbacks instead of goroutines

## Problem

Two requirements shape the concurrency of a node. Whole nodes must run in a simulator that replays from a seed. And
small machines run out of system calls and packets long before bytes, so the work of many groups has to share one
fsync and one frame.

## Options

These were compared by reasoning. Only the last was built.

| Option | Against it |
| --- | --- |
| A goroutine per group | Batching needs a second layer that collects from all groups, and each append costs several wake-ups. The Go scheduler is not seedable, so a failure does not replay, even under `testing/synctest`. |
| A few loops, each with a shard of the groups | Every link and the WAL have several writers, so frames either shrink or need a merge step. The reference load is 2,500 replica appends per second on a node, far below one core. |
| One loop, with serial queues for blocking work | Control flow is split into callbacks, and one core caps the consensus work of a node. |

The cap is far away: a five-replica round trip costs about 3 µs in `raft`, encoding included, and applying a 1 KiB
batch 0.3 to 1 µs. Validation, checksums, socket calls and file reads all run off the loop.

The first simulated run of the assembled stack (rebuild of all 8 nodes, two kills, power loss of all) passed without a
change to any package.

## Decisions inside the host

**Callbacks run at the end of an iteration.** A finished proposal of the controller proposes again, and an applied
metadata entry can delete the very replica that is being processed. Deferring callbacks and `Reconcile` removes all
re-entrancy, and lets every replica share one `raft.Output` buffer.

**No timer per request.** Each replica has one entry in a heap, and its deadline only moves earlier. A busy leader
postpones its retransmission on every append; following that would cost a heap operation each time.

**The tail is evicted in arrival order across groups.** Entries alias the frame in which they arrived. With a limit
per group, one idle group's last entry would pin a whole frame, and 10,000 groups would multiply the limit.

**An expired proposal also fails the held ones.** Otherwise the batch pipelined behind it could be appended before its
retry, and the client would get an out-of-order error, which is fatal in librdkafka. At first any deadline failed every
request of the replica. That was too coarse: a Fetch waits only 250 ms for its confirmation, so on a slow quorum a
reader turned other clients' pending appends into timeouts.

**A leader appends only after it has applied an entry of its term.** It costs held proposals one round trip after an
election. In return all pending proposals have one term, so an applied entry decides them with one comparison.

**After a digest mismatch the leader lists what it leads.** The first design had the follower list what it follows
and the leader answer with the difference. That takes the same three heartbeats and needs two lists instead of one.

## A wrong guess

The host first passed every repeated catch-up target on to the running transfer. The target's minimum index follows
the leader's log, so when producers outran the copy no checkpoint was ever new enough, no miss was counted, and the
throttle that exists for this case never started. The minimum is now fixed when the transfer starts.
