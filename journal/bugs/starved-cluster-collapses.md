# A CPU-starved cluster may not recover (partly open)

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

**Fix.** A process with late ticks rations its link dials to one per three ticks, so the rate falls with the CPU time that it gets. It also keeps
its metadata source, sends one probe per 5 s, and has five times the silence timeout.

60 secured nodes on one core, which they fill to 45% when healthy, create 600 partitions of 5 replicas beside 200 busy loops that end after 20 s.
The machine's load average was 100 to 250, and each run ended about 90 s after the loops.

| Change | Dials per second afterward | Healthy after the loops ended |
| --- | --- | --- |
| None | 130 to 260 | In none of 4 runs |
| Rationed link dials, longer silence and idle timeouts, and fewer source changes | 40 to 120 | Not in 1 run |
| Also fewer probes, and half of the lateness keeps a node starved | 20 to 140 | Not in 1 run |
| The same with the usual idle timeout | 4, in the one run that counted them | After 6, 10, 14, 15, 33 and 59 s, and not in 1 run |

The longer idle timeout was a wrong guess: it saved handshakes, but kept 1,000 links whose heartbeats alone filled the core.

**Still open.** One run of seven did not recover, nor one of three later ones; the other two took 9 and 21 s. In that run, nodes entered the starved state 75 times in a minute, and
closed 464 links for silence. So they probably leave it while their peers are still late.

**Second attempt.** A node that was starved again within a minute stayed so for 15 s, doubling up to 60. Three busy loops of high priority stood in for the 200, and the machine's load average was 45 to 180.

| Nodes on one core | Healthy within 80 s: without; with the hold | Links closed for silence: without; with |
| --- | --- | --- |
| 60, four such clusters at once | 0 of 2; 0 of 2 | 423, 457; 371, 544 |
| 64, two at once | 0 of 4; 0 of 4 | 407 to 534; 231 to 446 |
| 60, alone | Not run; 1 of 1, after 12 s | 27 with the hold |

It recovered no cluster more, and delays failovers, so it was not kept. In a collapse of 85 nodes, handshakes took only a tenth of the CPU time, and most of the rest went to frames and their system calls.
That cluster had 2,000 to 2,500 sockets, where the one of 60 that recovered had 428, and its nodes had 0 to 78 replicas instead of 35 each. So placement around unhealthy nodes probably widens the mesh until its heartbeats fill the core.
The next attempt should keep new groups in their copysets while many nodes are starved.

**Cost.** A starved node notices a silent peer after 5 s instead of 1 s.

**Test.** `TestStarvedNodesNeedOneDialPerLink` fails without the fix. No test shows the collapse, because simulated handshakes take no CPU time.
