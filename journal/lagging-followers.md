# A slow follower costs no more than a dead one

**Problem.** Three nodes, one partition and 20 MB/s. With one follower at 100 Mbit/s, the worst 10 s committed 6.2 to 6.6 MB/s. With that follower dead, 20.0.
The leader throttled producers for any catch-up that they outran, and again after each one, and `status` did not say so.

| Option | Verdict |
| --- | --- |
| Exempt slow links, as full disks were | The leader cannot tell a slow link from a slow CPU or a rate limit. |
| A new failed health state | Gets repair, leadership and status for free. But a producer that saturates a partition always outruns its slowest follower, so one whole node after another would be emptied. |
| **Only a required move throttles. The controller replaces the lagging replicas** | Chosen. The same run commits 20.0 MB/s in every 10 s, and `status` names the node. |

The controller compares the append rate of the groups that a node copies with the sum of its copy rates, both of which nodes already reported. That also
finds a node that could follow each partition alone, but not all of them. The remaining bytes are useless as evidence: they describe one round, and so
fall and jump back whether or not the gap closes. A falling number of catch-ups counts as progress, because thousands of small gaps are bound by round trips.

A move for balance no longer throttles either, so it would copy forever. It is aborted by the same rule.

**Cost.** A voter that is slower than its producers, in a cluster without another node, now stays behind until the load falls. That includes a
`transfer-rate` below the append rate. The group then has the redundancy of one with a dead voter, and `status` and `check-stop` say so.

**Changed tests.** The throttle's tests used a restarted voter, and now use the target of a drain, with the same rates and limits. The two that required
1 MiB/s beside a slow voter or a move for balance now require the full 4 MB/s.
