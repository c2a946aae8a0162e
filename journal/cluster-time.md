# Cluster time

## Problem

With `--retention-time 7d`, one of three machines was 8 days ahead for 6 s, and 200 of 600 fresh records were deleted on all
replicas. A search for wall-clock readings found the same fault in five more forms:

- A node that was behind stamped fresh records and offset commits as old.
- Replicated time never decreases, so 6 s ahead also blocked retention for 8 days.
- The same jump evicted every idempotent producer, after which a retry was stored twice.
- A shard leader that was ahead deleted the offsets of consumer groups without members.
- The controller leader's clock ended a maintenance early or days late, and dropped the dashboard's history.

## Options

Only the last one was built. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| Median of a partition's replicas | One or two replicas can all be on wrong machines. |
| Median of a node's peers, from heartbeats | A node has 13 to 16 peers, so a minority of 120 can be their majority. |
| Age as the sum of the leaders' monotonic time | An idle partition must commit periodically or lose time at each leader change, and downtime does not count. |
| Every node samples every other node | 1,000 links per node in the largest cluster. |
| Hold appends until the time is known | Puts the controller on the data path. |
| Readings in the reports to the controller leader, and commands without a time | Chosen: an exact majority, and no further message once nodes agree. |

## Wrong guesses

- **The median of the latest readings is enough.** Readings are up to 5 s apart. If node A is corrected and B then jumps, A's old
  reading and B's new one are a majority of three. A majority now needs overlapping intervals between two consistent readings.
- **Overlapping intervals are enough.** Simulator seed 4080556 corrected A while its reading was in transit, and B jumped. The cluster time
  was then wrong by 58 s. After a jump, a node's next reading now confirms only its previous one. Requiring that of every agreement delayed
  retention, so it applies only to one that would change the leader's estimate.
  Ignoring a clock for 5 s after its jump also passed that seed, but delayed agreement too. A jump before a controller leader's first
  reading of that clock goes unnoticed, so the race remains if it coincides with an election.
- **Times in the future can be lowered to the present.** That would also repair state that a wrong majority has stamped. But a single node
  that boots in 1970 would then stamp all its records with 1970, and delete them once corrected. Only the marker for an unknown time is replaced.
- **The monotonic clock alone can carry the agreement.** It stops during a suspend, of which a jump of the wall clock is the only evidence.
- **One retry per second is fast enough.** A new cluster took its first append without a time, and the later command that supplied
  it failed `TestIdleGroupsSendNoMessagesAndKeepNoEntries` on 8 of 8 seeds. The retry delay now doubles from 20 ms.
- **Tests can move the monotonic clock backward.** That stalls every timer of the node. Operating systems exclude it, so
  only the package's own test does it, and cluster tests move it forward.

## Logins before the first agreement

A node whose clock was a minute behind accepted an expired certificate right after its start, because it judged dates by its own clock until it knew the cluster time.

| Option | Verdict |
| --- | --- |
| Refuse certificates and tokens while the time is unknown | Puts the controller on the data path of every restarted node. |
| Store the last agreed time as a lower bound | One more file to write often, and it is as old as the node's outage. |
| **Wait for the agreement during the 10 s after a start, a join or a jump** | Chosen. A login waits up to 2 s, and then gets a retriable error. |

If those 10 s pass without an agreement, the node uses its own clock. A session that it then accepts wrongly ends with its first request after the agreement.

## Evidence

With `GetAgreedTime` changed to return the local wall clock, which is the earlier behavior, and the simulator's direct check of
that method disabled, 13 of seeds 1 to 100 failed: 9 with stalled retention, 3 with an early deletion and 1 with a wrong end offset.
With the mechanism, seeds 1 to 250 passed, with 239 clock jumps and 183 lasting skews.

## Details: How nodes agree

1. Each node's report to the controller leader, at least every 5 s, carries its wall clock.
2. The leader answers with a range: the latest time that a majority has reached, and the earliest that a majority has
   not passed. It gives no time if the range exceeds 10 s. The clocks of such a majority must have had their offsets
   simultaneously, so clocks that are wrong one after the other form none. Setting or changing the leader's agreed time takes
   at least two readings of each clock.
3. The node moves its estimate into that range, allowing for the round trip, and advances it on its monotonic clock.
   It keeps doing so while the controller has no leader or gives no time.

A majority is one of all members, except for unreachable nodes that are being removed or that hold no replica and
have been down for 30 s. The cluster time lags by the delay of a report. While nodes are down, a clock that is wrong by less than
10 s can shift it by that much.

## Details: While a node does not know the time

A node lacks the cluster time from its start, a jump of its clock or a pause of over 3 s until the next answer with a time.
The same holds when the cluster outgrows the majority that agreed, as when the first node gets a peer. The node then:

This lasts while the controller has no leader, or no majority agrees, such as with one wrong clock on two running nodes.
