# A CPU-starved cluster may not recover (open)

**Found by.** The project's scale tests; `restart-storm.md` and `growth.md` had it.

**Symptom.** Nodes without CPU time lose their links. 6,000 Metadata clients on 8,000 partitions stalled nodes for 12 s.

**Reproduction.** Start 60 secured nodes, confine them to one core with `taskset`, and create 600 partitions of 5 replicas.
In each of three runs of 45 to 76 s, `status` never answered again. The Metadata case was not repeated.

**Cause.** Reconnecting sustains the overload. TLS handshakes took 32% of the CPU time, and about half of the 200 ms ticks took over 1 s.
Peers close such links as silent. Both ends redial, and replace an unanswered dial every second, which discards its handshake.
Nodes without controller contact also probe and change their metadata source, and links that nobody needs close after 3 s.
A node's own stall already counts as only one tick of silence.

**Attempt.** A node with four late ticks among its last 32 started one to five dials per second, replaced no unanswered dial,
and had five times the silence and idle timeouts. Other work kept the machine's load average between 70 and 180.

| Nodes on one core, 10 partitions each | Without the change | With it |
| --- | --- | --- |
| 60 | About 140 connections per second; no recovery | About 40 per second; no recovery in 90 s |
| 44 | The topic was ready after about 16 s, twice | After about 11 s, once |

No comparison at a similar load showed a recovery only with the change, and it delays failovers on a busy machine, so it was not kept.
With it, nodes still adopted 35 links per second, and lost fewer than 3 to silence. The next attempt should limit probes and source changes.

**Test.** `TestStarvedNodesNeedOneDialPerLink` is an expected failure. It shows the redundant dials, but not the collapse, because
simulated handshakes take no CPU time.
