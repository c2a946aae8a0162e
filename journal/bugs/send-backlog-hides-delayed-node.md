# A send backlog hid a delayed node

**Found by** an independent tester (a model) of the core.

**Symptom.** One of three nodes had a link of 4 Mbit/s, and the others appended 60 MB at once. In 3 of 3 runs, a partition that it led took no
append for 27 to 31 s, `status` took about 23 s and named no node, and CreateTopics took 19 s or timed out. With the same bytes spread over 10 s,
the node was `delayed` and the gap was 11 s. With five nodes, 2 Mbit/s and a steady load, the gap lasted the whole 60 s in 2 of 3 runs. No data was lost.

**Cause.** Heartbeats share a link's queue with up to 32 MiB of entries. Bytes keep arriving, so the link is not silent. The receiver keeps its last
round trip while no heartbeat arrives. The sender measures a short one too, because each echo discounts the whole time for which the old heartbeat was held.

**Attempts.** None was kept.

| Change | Result |
| --- | --- |
| The receiver adds the time for which a heartbeat is overdue to the round trip. | No effect in the tester's 2 runs. Its reports wait behind the backlog, and a peer's later report overrides them. |
| Heartbeats carry that time, and both ends add it. | The reproduction held in 1 of 1 runs: the gap was 7 s, and CreateTopics took 0.1 s. But `TestLeaderStaysWhileALargeEntryCrossesSlowLinks` failed. With equally slow links, one large entry made the healthy leader `delayed`, and its append failed. |
| A node announces a backlog only if all its links have one, and only peers with another fast link report it. | That test and the two below held. But with 3 replicas on 5 nodes, or 2 on 3 or 5, some link has no backlog, and the slow node stayed `healthy` in 9 of 9 simulated runs. With three real nodes, 30 MB/s and 4 Mbit/s into one, that node
was `delayed` and led nothing within 9 s. Without the fix it still led after 25 s. Each ran once. |

Overdue heartbeats show which links are loaded beyond their rate, not which end limits that rate. The last change could therefore still blame the healthy receiver of
two slow senders, which was argued and not reproduced.

**Fix.** The missing evidence is a rate. Each entry goes to several followers, so a sender that has just delivered four times as much on another link is not the limit.
Heartbeats carry the received rate and whether the peer's heartbeat is overdue. A node names the far end of such a link, in either direction, until the backlog ends.
The accused node cannot override that, and the accuser gets no state. Partitions of two replicas may give no such comparison. It was not run on real nodes.

**Tests.** `TestNodeBehindASendBacklogIsDelayed` fails without the fix. `TestSendBacklogOnEquallySlowLinksDoesNotFailTheReceiver` and the test of the large entry hold.
