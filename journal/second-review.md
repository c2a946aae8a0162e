# Review of changed tests, read probes and direct I/O

A model that wrote none of these changes reviewed them. The range begins at 9ad6d4c and ends at c3954fd.

## Changed tests

| Change | Verdict |
| --- | --- |
| Simulator: a retired node's image whose token rejoined is a lost member | Accepted. That disk is not the new member's, and `checkRetirementNotice` still fails a wrong exit. But any exit with `ErrMustRejoin` passed; the discarded ID must now be retired. |
| Simulator: all faults are repaired after a small controller has been isolated for 5 s | It narrows the fault model, as docs/guarantees.md says. It also applied to a replica that was only behind, and was not counted. It now needs a `recovering` replica and has a counter, which stayed 0 in 1,644 passing seeds. |
| Simulator: 34 more metadata bytes per member | Accepted. That is the encoded size of one recovery, and it applies only to current members. |
| Simulator: elections by all voters but one | Accepted. The rule changed on purpose, and the check judges a shutdown record by the voter's messages, not by the leader's table. It ignores forgotten votes, which the `order` check covers. |
| Simulator: view damage on any node; obsolete files; disk latency while converging | Stricter. |
| `TestMemberWithoutViewDoesNotSuggestInit` on a node without a controller replica | The old message was wrong for a controller voter, but the case was dropped. The test now covers both kinds of node. |
| One more entry in `two_old_disks` and `recreated_replica` | Accepted. It is the recovery entry. The scripts and the elections are unchanged. |
| `TestMetadataListsDepartingNodesOnlyWhileTheyLead` | Accepted. Leading only the controller group no longer lists a node, and the lists are still exact. |
| Soak: samples at rest, with all replicas on the observed nodes | Accepted. The workload of a sample changed, but all seven allowances are gone. It no longer bounds usage under load. `resident_bytes` has no limit. |
| Soak: WAL bytes exclude the segment index | Accepted, although it followed a failure. The amount depends only on record bytes, so growth with churn still counts. |
| Soak: restart time is the median of 101 starts from disk copies | Stricter than the fastest of 5 with an allowance of 25 ms. |
| `segment.ms` in `TestCreateTopicsExplainsRefusals`; the longest line of `append` | Accepted. An unknown setting and an unsatisfied value are still refused, and the line is tested at the limit and one byte above. |
| `TestDiskLevelFollowsUsageWithHysteresis` settles for 20 s instead of 2 | Accepted. Its steps need a constant WAL size, and their limits are unchanged. |
| `FuzzSourceRequest` allows invalid ranges | Accepted. Its input is arbitrary, and all other tests still panic on one. |
| Soak: restart storm; fault harness | Stricter: lag in every group, a 10 s limit, forwarded versions and offsets. |

The soak run's heap passes its limit, but its samples do not prove a bound. Five nodes had 20.25 MB after 100 node events, 21.42
after about 3,000 and 21.67 after 10,000, and the last seven samples never fall. That is about 7 bytes per node and event since 3,000.
A longer run would decide it.

### Exemptions of clients

| Exemption | Verdict |
| --- | --- |
| kafkajs loses records after a crash | The client's defect. `sendMessages.js` skips a broker that has answered, even if a failed partition has moved to it. |
| kafka-go and kafkajs join again | kafka-go's `heartbeatLoop` ends its generation at any error. I did not read kafkajs's code for this. A new generation is still forbidden. |
| kafka-go repeats a delivery | Narrow: only the last record before a rejoin. |
| kafka-go loses records at a restart or crash | It requests no acknowledgement. After SIGTERM a longer `--shutdown-timeout` would avoid that, so the cause is partly our default. |
| kafka-python fails or repeats a send at a planned exit, and kafkajs repeats one | `_recv` discards bytes that arrive with the disconnect. A request that crosses the disconnect is no client defect: a node could avoid it by serving until the client's 5-minute refresh. |
| Every client after a crash | Too wide: a send could stay without any result. That is now a violation. |

So "no server can prevent it" holds only within the default exit timeouts. The exemptions have no limit on their count, but each
producer defect has a configured twin of the same library without it.

## Read probes

I found no stale read. A confirmation counts only with a round that was first sent after the read arrived, the current `BootID`
of both processes, and an unflagged response of that replica in the current session.

| Attempt | Why it fails |
| --- | --- |
| Late or reordered responses, and peer state that is deleted and created again | Rounds belong to the process and only increase. |
| A follower has voted, but its digest is older | The vote is sent by the output that also updates the digest. |
| Two old disks follow a deposed leader again | Their digests match. Only `hasResponded` and the `recovering` flag exclude them. |
| A node holds an earlier replica of the group | It cannot have responded in the new replica's session. |
| A new leader is serving before it has applied its log | My wrong guess: a leader's commit index advances only in the output that applies it. |

| Mutation | Tests that fail | Simulator seeds of 1 to 100 |
| --- | --- | --- |
| Any digest confirms | `TestProbesOfDeposedLeaderConfirmNoRead` and two more | 2, first seed 5 |
| No `BootID` check | `TestStaleProbeResponsesConfirmNoRead` | None |
| No `hasResponded` | New: `TestProbesOfRestoredFollowersConfirmNoRead`, `TestReadQuorumCountsOnlyFollowersThatRespondedInTheirSession` | None |
| The preceding round confirms | `TestStaleProbeResponsesConfirmNoRead`, now that it waits for that round's responses | 1, seed 71 |

At first no seed caught the first mutation, because a falsely suspected leader's probes were delayed with its other messages.
They now pass in 70% of the seeds.

One mutated run failed the `shutdown` check for another reason. The timer of an earlier outage started a machine in the middle of
the shutdown, which then interrupted its recovery, a case that the guarantee excludes. Such a timer could also start the machine
that must stay down. The shutdown now cancels these timers. A second model reviewed this correction and accepted it: only the starts that
predate the check are canceled.

## Direct I/O

| Case | Finding |
| --- | --- |
| Short write, then `ENOSPC` | **A bug, also without direct I/O.** `os.File.WriteAt` then reports 0 bytes, while the simulated disk reported the true count. A preallocation could take the last free space without the writer knowing, and commits stalled. The WAL now reads the size, and the simulated disk behaves like Go. `TestWriterUsesTheSpaceOfAPartialPreallocation` |
| Unaligned address, offset or length | After `EINVAL` the whole write is repeated through the cache. A file that has grown to an unaligned size stays buffered, which costs only speed. |
| tmpfs | The new real-file tests pass on ext4 and tmpfs of Linux 7.3. A refusal of `O_DIRECT` is ignored; I ran no file system that refuses it. |
| Restart inside a page | Correct. `TestRestartInsideAPageKeepsEarlierFramesOfRealFiles` fails if the page's prefix is zeroed. |
| Acknowledged bytes are written again with their page | The page cache does the same. Both assume that a torn write leaves unchanged bytes intact. |
