# Fault checks after the event loop, admission and one-copy rebuilds

| Commit | Simulator | Fault harness | Independent checker, 31 scenarios per seed |
| --- | --- | --- | --- |
| cd31672 | 60,845 seeds pass | 20 runs of 170 s pass | |
| 57ee876, the same code | Seed 11841182 fails | | Seeds 116 and 120 fail, and 117 to 119 pass |
| 718466a | 2 of 105,741 seeds fail | 1 of 14 runs of 265 s fails | Seeds 117 and 122 fail, and the other five from 116 pass |
| 8fc80de | 11,196 other seeds pass | | Seeds 116 to 122 pass. By itself, the address scenario of 117 fails two of three runs. |

No check reported a lost record or a wrong read. The failed harness run did not finish its final read.

## Fixed: a sick node blocked a drain

With six nodes, the sixth is the only target for an internal group. To keep five voters when a rebuilt node fails, a drain was made to wait until that
target was dead. The checker then found that a node with a faulty network blocked the drain of a healthy one (seeds 116 and 120). My first fix waited
only for refilling nodes. But a node that is sick while a topic is created has few replicas, which probably made it count as refilling (seed 122). A drain now waits only
for a refilling node that is down.

## Fixed after reading the code

| Commit | Fault |
| --- | --- |
| 8be1023 | On one core, offloaded computation kept the loop from running for a test's whole 15 s, because the runtime's monitor thread was asleep. |
| 34512f6 | The loop took the marker's mutex, which a join or a rewrite holds across syncs. The first fix failed the crash test with seeds 1 and 5. |
| f2f0360 | After `Core.Stop`, the store checkpointed closed replicas. No damage was seen. |
| 62f1771 | Leader-load balancing filled one partner after another, which left 3 busy partitions on a node instead of 2. A loosened test had hidden that. |
| cd31672 | Bytes of a stream reset a link's silence timeout, so a link whose packets alone were lost stayed up throughout a copy. A stream now extends the timeout fivefold. That factor is not tuned. |

## Open

| Failure | What is known |
| --- | --- |
| Simulator 11841182: a group is retired before its final entry | Its only replica was on a removing node that was down until 27.6 s. The controller committed no metadata from 23.3 to 49.7 s, and then the retirement, apparently from an earlier term. The check allows a decision 10 s to commit. This is the [remaining risk](deletion-without-quorum.md) of a deletion, with a longer delay. The check is unchanged. |
| Simulator 11402109: a removal does not finish | Group 4 has no leader in a joint configuration. Of its three new voters, one is gone for good and the added one is recovering. Not traced: whether the planner or the scenario should have prevented that. |
| Harness 7431: `restore-removed` times out in the first round | `__consumer_groups/3` had no leader while one node was killed and a move was open. The killed node was never started again. The nodes' logs were not kept. |
| Checker 117: no controller leader after nodes restart on new addresses | One node of three reboots onto a new address. 0.8 s later all three do, with only that node in `--join`. Each then logs that it may be a copy, and nothing else for 60 s. Probably the others had not stored its previous address. 07e2f8c fails five of six runs too. |

Whether the first three predate the speed work is not known.
