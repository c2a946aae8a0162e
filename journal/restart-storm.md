# Restart storm

After all nodes restart, every partition should be writable within 5 s, and no replica should move. The method and the
pass conditions are in [the manual](../docs/testing.md#soak-tests).

## Creating the worst state

- Small moves finish in a fraction of a second. A paused node counts as live for 1 s, so undraining it opens moves that stay open.
- A local search chooses the nodes that lag. It covers 400 or 401 of 401 groups on 120 nodes, but only 316 to 368 on 30.
  After 1,000 events it misses 5 to 8 groups, so a second set of nodes is killed for those, right before the storm.
- The preparation can leave nodes below the mean, so moves that fill them are counted separately. There were none.

## Runs

All had 400 partitions of 5 replicas, on 8 cores shared with other work. None started a move or lost a record.

| Nodes | Events before | Load average | Writable after SIGTERM, SIGKILL, reboot | CPU time per node until then |
| --- | --- | --- | --- | --- |
| 30 | 20 | 154-196 | 10.8, 7.7, 5.8 s | 0.5-0.6 s |
| 60 | 16 | 174-220 | 10.6, 7.3, 18.0 s | 0.4-0.8 s |
| 120 | 32 | 98-108 | 3.3, 4.2, 5.5 s | 0.3-0.4 s |

The time followed the machine's load and not the node count. [Separate machines](120-machines.md) were measured later.

## What failed

- 120 empty nodes that started together formed no cluster in 2 minutes, and the load average reached 748. Each opened 40
  probe connections per second, however many were unanswered. A node now probes one address per round while 8 are
  unanswered. The next attempt, also with `GOMAXPROCS=1`, was at 229 after 45 s, but had no cluster when it was stopped after 80 s.
  The harness added nodes 12 at a time until [this was fixed](mass-start.md).
- At a load average of 360, 120 members without any topic lost links to the 1 s silence timeout and had no controller
  leader. Nodes without one probe for it, which probably prolongs such an overload. This is not fixed.
- When all nodes get SIGTERM under load, stopping took the whole 8 s of `--shutdown-timeout`, since clients had
  no other node to move to. A node now exits once all its peers are stopping or down: 8.2 s became 0.3 s without earlier churn.

## After 1,000 events

On an idle 8-core machine at 6c0dc44, with the default `GOMAXPROCS`, every partition was writable 9.4 s (SIGTERM), 5.4 s
(SIGKILL) and 8.5 s (reboot) after the last start. The nodes used 73, 48 and 67 s of CPU by then, so the cores were the limit.
The earlier run with `GOMAXPROCS=1` and 32 events had 3.3, 4.2 and 5.5 s, but its processes took 5 to 6 s to start instead of 1.4 s.

## Where the CPU time went

A system-wide `perf` profile had no hot function. Half of the time was in the kernel, and the largest parts were Go's scheduler and
socket calls. Counting messages per second was more useful. No node has contact with a controller leader at first, so all
of them probed. That made 4,300 link ends that no group needed, against 800 that one did, and 2,900 one-shot connections. Heartbeats rose
to 24,000 per second. This load delayed the election that would have ended it.

| Events before | Change | Writable after | CPU time |
| --- | --- | --- | --- |
| 0 | None (SIGKILL) | 3.3, 2.7 s | 28, 23 s |
| 0 | Only `GOMAXPROCS=1` | 0.5, 1.0 s | 10, 15 s |
| 0 | Only `GOMAXPROCS=2` | 1.4, 0.7 s | 15, 15 s |
| 0 | Only `GOGC=400` | 1.9, 2.6 s | 16, 20 s |
| 0 | No probe for 2.5 s (SIGTERM, SIGKILL, reboot) | 1.5, 1.4, 2.2 s | 14, 12, 17 s |
| 400 | The same (reboot, as below) | 6.0, 4.1 s | 45, 37 s |
| 400 | And none for 10 s on a node with a source | 4.6, 3.4, 4.4 s | 37, 27, 38 s |
| 400 | And `GOGC=400`, alternating with the previous row | 1.9, 1.9, 3.0 s | 20, 20, 26 s |

- The wait of 2.5 s looked sufficient until the run with churn. Churn doubles the links that groups need, the election
  took longer than the wait, and the probes returned.
- That wait also delayed a returning node that is the root of its stale view and so has no source. The root probes at once.
- Each process ran six collections to grow its heap from 4 MiB. A permanent `GOGC=400` would multiply the memory of a busy
  node, so `serve` only postpones the first collection.
- `GOMAXPROCS` stays at its default. Its gain comes from 120 processes sharing 8 cores, which no deployment does.

With all changes and 1,000 events, six storms took 1.0 to 2.8 s, and SIGTERM of all nodes 2.0 and 2.3 s.

## Details: Restart storm

After `--events` node events, each storm takes these steps:

1. Kill nodes that together hold a minority of as many groups as possible, and a majority of none.
2. Append 64 KiB to every partition, and let the load run for 15 s, after which leaders have dropped those entries from memory.
3. Rebuild another node twice, so that the killed nodes' metadata lists a retired node.
4. Drain, pause and undrain that node, which leaves the moves to it open, and kill it.
5. For the few groups that step 1 missed, kill a minority too, and append 64 KiB to them.
6. End all other processes: by SIGTERM, by SIGKILL, or by SIGKILL and deletion of every runtime directory (`reboot`).
7. Start all processes at once, and append to every partition with a new client.

A storm fails if any of these holds:

- The last process starts more than 10 s after step 6 begins.
- The appends end more than `--writable-limit` (5 s) after the last process starts.
- A new move starts, unless it reduces an imbalance from before the storm: its source has at least two replicas more than its target, in total or of the topic. Each removed replica explains one move.
- The status or a group lists a retired node, or a node has more peers than there are other members.
- A process exceeds 256 MiB of resident memory.

`reboot` keeps the page cache, so it loses no unsynced write.
