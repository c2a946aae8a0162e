# A send backlog hides a delayed node (open)

**Found by** an independent tester (a model) of the core.

**Symptom.** One of three nodes had a link of 4 Mbit/s, and the others appended 60 MB at once. In 3 of 3 runs, a partition that it led took no
append for 27 to 31 s, `status` took about 23 s and named no node, and CreateTopics took 19 s or timed out. With the same bytes spread over 10 s,
the node was `delayed` and the gap was 11 s. With five nodes, 2 Mbit/s and a steady load, the gap lasted the whole 60 s in 2 of 3 runs. No data was lost.

**Cause.** Heartbeats share a link's queue with up to 32 MiB of entries. Bytes keep arriving, so the link is not silent. The receiver keeps its last
round trip while no heartbeat arrives. The sender measures a short one too, because each echo discounts the whole time for which the old heartbeat was held.

**Test.** `TestNodeBehindASendBacklogIsDelayed` is an expected failure. A fix must also pass `TestSendBacklogOnEquallySlowLinksDoesNotFailTheReceiver`.
