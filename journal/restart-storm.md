# Restart storm

After all nodes restart, every partition should be writable within 5 s, and no replica should move. The method and the
current figures are in [docs/soak.md](../docs/soak.md).

## Creating the worst state

- Small moves finish in a fraction of a second. A paused node counts as live for 1 s, so undraining it opens moves that stay open.
- A local search chooses the nodes that lag. It covers 400 or 401 of 401 groups on 120 nodes, but only 316 to 368 on 30.
- The preparation can leave nodes below the mean, so moves that fill them are counted separately. There were none.

## Runs

All had 400 partitions of 5 replicas, on 8 cores shared with other work. None started a move or lost a record.

| Nodes | Events before | Load average | Writable after SIGTERM, SIGKILL, reboot | CPU time per node until then |
| --- | --- | --- | --- | --- |
| 30 | 20 | 154-196 | 10.8, 7.7, 5.8 s | 0.5-0.6 s |
| 60 | 16 | 174-220 | 10.6, 7.3, 18.0 s | 0.4-0.8 s |
| 120 | 32 | 98-108 | 3.3, 4.2, 5.5 s | 0.3-0.4 s |

The time followed the machine's load and not the node count. Separate machines have not been measured.

## What failed

- 120 empty nodes that started together formed no cluster in 2 minutes, and the load average reached 748. Each opened 40
  probe connections per second, however many were unanswered. A node now probes one address per round while 8 are
  unanswered. The next attempt, also with `GOMAXPROCS=1`, was at 229 after 45 s, but had no cluster when it was stopped after 80 s.
  So the harness adds nodes 12 at a time.
- At a load average of 360, 120 members without any topic lost links to the 1 s silence timeout and had no controller
  leader. Nodes without one probe for it, which probably prolongs such an overload. This is not fixed.
- When all nodes get SIGTERM under load, stopping takes the whole 8 s of `--shutdown-timeout`, since clients have
  no other node to move to. This is not changed.

## After 1,000 events

On an idle 8-core machine at 6c0dc44, with the default `GOMAXPROCS`, every partition was writable 9.4 s (SIGTERM), 5.4 s
(SIGKILL) and 8.5 s (reboot) after the last start. The nodes used 73, 48 and 67 s of CPU by then, so the cores were the limit.
The earlier run with `GOMAXPROCS=1` and 32 events had 3.3, 4.2 and 5.5 s, but its processes took 5 to 6 s to start instead of 1.4 s.
