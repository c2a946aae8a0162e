# An audit that can be repeated

Earlier audits found most bugs where two features meet, but each wrote a harness of its own and kept none. [test/audit](../test/audit/README.md) keeps one.

| Option | Result |
| --- | --- |
| Extend the fault harness | Rejected: its checkers were written with the product, and share its assumptions. |
| One checker per feature | Rejected: none would see a compacted, trimmed topic with transactions. |
| One rule for all reads | Chosen: each record that a read omits needs a documented reason, which the history must contain. It finds lost writes, skips, early deletions and torn transactions. |

The proxies find the dialer of an encrypted connection by its socket's inode. Reading `/proc/net/tcp` for that took three cores during restarts, so they use `sock_diag`.

## Can the checkers fail?

`TestCheckReportsExactlyTheExpectedViolation` gives each rule a history that breaks only that rule. One build with four defects also ran for four rounds:

| Defect | Reported |
| --- | --- |
| Retries are not deduplicated | 1,776 `duplicate` |
| An EndTxn needs no transaction number | 214 `late-end-took-effect`, 626 `aborted-read` |
| An aborted record supersedes its key, or the defect above aborts a commit | 165 `missing-record` |
| A connection keeps a revoked permission | 101 `allowed-without-grant` |

Later checks were each run against a defect too. Two first missed it, and were strengthened:

| Defect | Reported | What the audit lacked at first |
| --- | --- | --- |
| WAL commits are not synced | 282 `divergence`, 58 `missing-record` | Two earlier attempts removed other syncs than that of a commit, and passed. The WAL uses direct I/O, so a volume has a second file system as its write cache. |
| `retention.bytes` keeps a quarter too little, and ages use the local clock | 238 `early-deletion`, 1,421 `missing-record` | |
| A leader hint without idempotence | 4 `reordering` in 6 drains | Network delays. 12 rounds without them passed. |
| A follower reports its own offsets | 2 `stale-end-offset` | A read right after an append. 4 rounds without it passed. |
| A partition is assigned before its release | 291 `two-owners` | |
| A quota counts half of the bytes | 1 `exceeded-quota` | |
| A third of the password changes has no effect | 24 `denied-despite-grant`, 5 `allowed-without-grant` | |
| Tokens need no expiry or audience | 120 `expired-credential`, 59 `invalid-credential` | |

`late-deletion`, `fenced-member`, `stale-member-epoch` and the comparison of a reassignment have met no such defect. The order of one connection's batches has only its failing history.

A node activates I/O loops only above 70% load, which the audit does not reach. So `GOMAXPROCS` alone tested little, and an instrumented build switches loops and lanes at random.

## Runs up to 8b02e9ad

All ran on one 32-core machine with a load average of 100 to 300. A run has up to 30 rounds on 5 or 7 nodes, up to 8 minutes, and four client libraries.

Of 44 runs from 00c80bd1 to 8b02e9ad, 34 passed: 18 with transactions, 12 with ACLs and 6 with an upgrade from 00061e2. They recorded about 10 million acknowledged
appends, 85,000 commits and 36 forks. **None found a lost, duplicated or altered record in the log, a stale offset or a torn transaction.** These are the other ten:

| Finding | Cause | State |
| --- | --- | --- |
| Seeds 111 and 215: a librdkafka 2.14 pipeline stopped in `send_offsets_to_transaction`. | A producer that is idle when its group's coordinator leaves the Metadata keeps the terminated broker in its cache, and waits without a timeout (librdkafka issues 5511 and 5456). Busy producers never showed it in about 45 rebuilds; one transaction every 10 s did at once. | Fixed in 668e4e91, which disconnects such a client. |
| Seed 215, repeated: librdkafka got `OFFSET_OUT_OF_RANGE` at valid positions of three partitions, and delivered records twice. | Probably a Fetch with older positions had waited at an isolated leader, which answered it after leading again. No request trace proves that. Probes of all 140 partitions in one Fetch then found no stale answer. | 6a4a174d fences such a Fetch by its leader epoch. |
| Seed 104: a node denied a request for 0.5 s after its grant. | It had no contact with the controller, and then decides by its own rules. | Fixed in 7c1c13c4, and the audit now forbids it. |
| Seed 214: librdkafka delivered the first records of four partitions twice. | [A defect of the client](bugs/librdkafka-repeats-first-records.md) does that against another broker too. | Known issue. The driver starts at offset 0. |
| Seed 211: franz-go failed a transaction after a refused dial. | The client does not repeat it. | Tolerated and counted. |
| Seeds 3 and 5 reported fatal error codes. | The audit expected too few codes. | Corrected. |
| Seeds 108 and 208 ended early. | Another program killed their processes. | Not counted. |

The first version rarely caused a checkpoint, a copy of files or a Fetch of many partitions, because its load was light and steady. Idle periods, bursts and the wide topic were added for those.

## Runs from 22a7d888 to 1e0d5e1b

Of 30 runs on the same machine, 19 passed. They recorded about 12 million acknowledged appends, with each new feature once it existed. Three passing runs upgraded
from 00061e2, and one used the race detector. Four more are not counted: three lacked Java's codecs, and one had its directory deleted.

| Finding | Cause | State |
| --- | --- | --- |
| Seed 2014: `recover apply` on a fork declared two running nodes lost, and partitions restarted empty. | The asked node had run for 65 ms, and knew no address yet. | Fixed in 811931ae. |
| Seed 1006: a node with a wrong clock refused valid tokens and certificates. | Their dates used the local clock. | Fixed in d5dad29f. |
| Seed 3005: a node whose clock was 1 minute behind accepted one expired certificate, right after its start. | It did not know the cluster time yet. | Since 8e2ef395 such a login waits for the cluster time. |
| Seeds 1007 and 1008: a librdkafka 2.14 consumer stopped for good. | A separate reproduction showed a deadlock in the client, between a failed OffsetForLeaderEpoch and the removal of a broker that Metadata omits. | Avoided since afdf20fd. No later run stalled. |
| Seeds 1011, 1013, 1015, 2010 and 2011: librdkafka without idempotence reordered 1 or 2 records at an exit. | [Known issue](bugs/planned-exit-harms-default-clients.md), which now includes 2.14. | Counted, but only for a send that overlaps an exit. |
| Seed 1013: that producer also stored 93 records twice, 0.5 s into a removal. | [Metadata omitted the removed node](bugs/omitted-broker-repeats-batches.md), probably. | Fixed in 0e53e12b, except on an unused connection. |
| Seed 1009 reported stale offsets. | A redirection to a follower has none. | The audit is corrected. |

Of 4,050 new simulator seeds, [one failed](bugs/copy-and-original-split-their-peers.md).

## Applications, isolation and overload

sarama, Kafka Streams and Flink cannot be driven call by call, so the audit runs them, and the other three libraries, as worker processes that it kills and pauses. It writes their input in transactions,
of which it aborts a quarter, and reads their output while they run and once more at the end. The input is compacted and the output is in remote storage. The drivers are those of the client tests, and the checker is new.

| Defect | Reported |
| --- | --- |
| Each of 10 corruptions of a history | Exactly the expected kinds, in `TestCheckReportsEachCorruptionOfAnApplicationsOutput` |
| A Fetch lists no aborted transaction | 410 `aborted-read`, 186 `pipeline-duplicate`, 20 `unknown-record` |
| A commit drops its consumer offsets | 12,914 `pipeline-duplicate`, 1,114 `unknown-record` |
| ListTransactions ignores ACLs, and quiet tenants get 8 KiB/s of an overloaded node | 15 `allowed-without-grant`, 27 `throttled-quiet-user`, and a limit that did not end |
| A Metadata response for all topics omits a drained node, as before 0e53e12b | 1,173 `duplicate`. A first attempt passed, because the producer paused while it listed the topics. |

Streams shows a duplicate as `unknown-record`, because its state then has the value twice.

On a secured cluster each application has a restricted user, and sends 18 kinds of requests for the resources of the others. In an overload, the first user appends 64 KiB records through twelve producers and reads them through four consumers,
until every application has copied 20 further inputs. So starvation is a timeout, and no latency is asserted. The nodes had a limit in about a fifth of the samples, and only that user waited.

| Seed | Commit | Result |
| --- | --- | --- |
| 5004 | 921341a8 | Passed: 10 rounds with all seven applications and 4 overloads. Each application was killed 6 times and paused twice, and copied about 2,100 inputs once. |
| 5007 | 7867a572 | [Flink's sink stalled](bugs/flink-stalls-after-commit-timeout.md) after an outage of 96 s, which is a defect of that client. |
| 5010 | e5f09a5f | librdkafka without idempotence reordered 26 records outside exits, [at its metadata refreshes](bugs/unsequenced-batch-overtakes-retry.md). That producer now has a twin which does not refresh, and whose order is checked. |
| 5011 | e41af18c | Passed: 12 planned changes beside both producers. |
| 5014 | fcbedb78 | Passed: 10 rounds with every feature except the overload. |
| 5015 | fcbedb78 | During an upgrade, the producer that lists topics stored 140 records twice while nodes of 00061e2 ran, which have [that bug](bugs/omitted-broker-repeats-batches.md). It now lists them only after `finalize`. |
| 5001, 5002, 5003, 5012 | | Not counted. The first was ended early, and two had mistakes in a driver. In 5012, and probably in 5007, the mount namespaces of another program kept the volumes busy after a power loss. |

## Runs on 00ab8ab1

Each application had no duplicate and no loss. [The other long checks](checks-of-version-4.md) ran beside these.

| Seed | Rounds | Features | Acknowledged appends | Result |
| --- | --- | --- | --- | --- |
| 6001 | 14 | Several loops, transactions, ACLs, quotas, passwords, zones, KIP-848, all seven applications, 7 overloads | 1,102,000 | Passed. Each application was killed 5 times and paused 7 times. Nodes had a limit in 104 of 487 samples, and only the flooding user waited. |
| 6002 | 12 | The same without overloads and with three applications, and with wrong clocks, full disks and 4 forks | 821,000 | Passed. It drew no power loss. |
| 6005 | 8 | As 6001 without overloads and with six applications. Only rebuilds, drains, power losses, pauses, cut links and bursts | 743,000 | Passed, with 4 power losses, of which one hit at least four nodes, and 3 pauses |
| 6003 | 7 | Upgrade, rollback and `finalize` on 7 nodes under all faults, then the features of version 4 except KIP-848 | 687,000 | Passed |
| 6004 | 7 | The same upgrade on 5 nodes with only planned changes, beside librdkafka without idempotence | 282,000 | Passed |

## Reproductions of earlier bugs

At 00ab8ab1, the same 131 held. One more script needed the new name of a runbook page, and one that expected cluster version 2 after `finalize` now expects 4, without which it cannot fail.

At 2fe0ec18, 131 of 136 held, with the adaptations below. Three show known issues, and two cannot set up their bug.

Earlier, 123 held at 5dbfe08e. Six more held once they used 00061e2 as the previous release, or `recover trust-disk --yes`. Two cannot set up their
bug any more, as on 00061e2, and four show known issues. One is a regression:

| A drain reorders the records of a default librdkafka 2.14 producer | Runs with an inversion |
| --- | --- |
| 00061e2 | 0 of 4 |
| 631dd1b | 4 of 4 |
| 5dbfe08e to 8b02e9ad | 4 of 6 |
| 8b02e9ad without a leader hint in the success of a forwarded batch that is not idempotent | 0 of 3 |

A batch that is still in transit when the hint arrives is forwarded, and the next one overtakes it. d05d23ea omits that hint. The audit missed it, because all its libraries were idempotent.
