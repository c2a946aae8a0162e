# Review of changed and narrowed checks

By an independent reviewer (a model), who wrote none of the reviewed changes.

## Checks that changed between c7eabd0 and b699c45

These verdicts come from the diffs and their commits.

**Looser without justification.** The original `countNewMoves` of the restart storm [was wrong](bugs/storm-check-blames-balancing.md), but its
replacement let one overfull source explain every move of its group. Each source now explains one move, and
`TestEachSourceExplainsOnlyOneMoveOfItsGroup` failed before that. A single move cannot improve one balance and worsen the other, because a node's
two counts differ by at most its controller replica. Neither version counts the abort of an open move.

**Looser, because the original was wrong or its promise was withdrawn.**

| Check | What it accepts now | Fault of the original |
| --- | --- | --- |
| Simulator, `checkConvergence` | `recover trust-disk` for a controller group that waits only for destroyed machines | It required a timeout to count as proof. |
| `TestSingleNodeClusterSurvivesAReboot` | A wait for a silent join address | The same |
| Three deleted `TestDeletion…` tests | `TestDeletionWithoutAQuorumWaitsForARecovery` asserts the opposite. | The same |
| Deleted `TestRetentionWorksWithoutController` | `TestRetentionPausesWithoutControllerAndStatusSaysSo` asserts the opposite. | It required deletions by an unconfirmed policy. |
| Simulator, `checkRetirementNotice` | A repeated join gets its retired ID. The check trusts the system's own table of such joins. | It required [a bug](bugs/removed-joiner-returns.md). |
| `TestRefusedSettingIsNamedAndNothingChanges` | The reset of an unknown setting, also a misspelled one | It required [a bug](bugs/mirror-keeps-old-retention.md). |
| `TestChangingMinorityNeverAffectsAgreedTime`, `TestTimeOfFounderEndsWhenSecondNodeJoins` | One more round before an agreement. The safety assertions are unchanged. | They required [unconfirmed readings](bugs/two-wrong-clocks.md) to count. |
| `TestIdleLogHoldsNoBufferOrDescriptor` | A descriptor stays open longer for unsynced writes. | It required [a bug](bugs/segment-closed-before-sync.md). |
| `TestFirstStartWritesLittleAndIgnoresLostAndFound` | The bytes of the reserve | It required a start without a reserve. |
| `TestStoreToMappingIsVisibleInFile` | No mapping on a disk. `TestOnlyAFileInMemoryIsMapped` covers a real mapping. | It required [a bug](bugs/marker-on-stalled-disk.md). |

**Stricter.**

- Simulator: `fault_model.go`, `faults.go`, `faults_backup.go`, `faults_copy.go`, `process.go`, `simulation.go`, `check_health.go` and `checkGroupDeletion`
  lost exemptions. `check_order.go`, `churn.go`, `faults_network.go`, `history.go`, `operator.go`, `producer.go` and `simulation_test.go` gained faults or checks.
- `.ci/run`, `test/clients/client.go`, and `previous_release_test.go`, `runbook_backup_test.go` and `stored_data_test.go` in `test/e2e`.
- The tests of isolated backups, forks, `verify`, WAL damage, segment repair, stale group requests and a drain beside a down node.

**As strict.**

| Check | Change |
| --- | --- |
| `TestOneSlowViewSyncDoesNotExtendTheTimeout` | Its fake loop runs one task at a time, as the real one does. |
| `TestRecoveryRequiresAConfirmationWhileTheLostMajorityMayRun` | Only the set-up's bind is retried. |
| The recorder of package `tcpnet` (b699c45) | A larger channel |
| Simulator, `check_metadata.go` | The new file of voter addresses has its own limit. |
| `TestDeclaredSizeIsNotAllocated`, `TestDamagedMetadataNeitherLeadsNorDeletesATopic`, `TestGroupWithAQuorumKeepsAMoveThatNoViewHas`, `TestDeleteRecordsDistinguishesRefusalFromUnknownOutcome` | Another set-up reaches the tested state after a fix. The assertions are the same. |
| `requireOptimalGroups`, `TestDrainPreviewReportsZonesAndTheDiskLimit`, the tests of refills and DescribeConfigs | Other exact expectations, or version 3, after a fix |
| All others | New signatures, extracted helpers or added cases |

## Checks that were narrowed before c7eabd0

| Exemption | Was the original wrong? | State |
| --- | --- | --- |
| `canRestore`, `limitIsolation`, retirement without a seal | No | Removed with the fixes of their bugs. |
| `mayHaveSmallGroups` | No | Removed. 329 seeds passed without it, 190 of them with more frequent copies, and 117 reached the excluded case. A rare seed may still show [the known issue](bugs/copy-rolls-back-sole-replica.md). |
| Small windows in `health` and `campaign` | No | Reduced from half of all scenarios to a ninth; see below. The rest is [a known issue](bugs/slow-learner-never-finishes.md) with an expected failure. |
| A small group on an isolated or delayed node | Yes: without a quorum no safe move exists, and chunks of 1 KiB at a round trip of seconds cannot meet the deadline. | Stays. `campaign` heals the network for any small group on that node, which could hide another blocked step. |
| A production node that dials a drill, in `model/checks.txt` | No | [A known issue](bugs/production-node-joins-drill.md). The model requires the violation, and a test is an expected failure. |
| Lost, duplicated or failed sends in `test/clients/client.go` | Yes for a crash under a client that requests no acknowledgement or omits its retry. No for planned exits. | Stays, without a bound on the count, and was not rerun. [A known issue](bugs/planned-exit-harms-default-clients.md) with an expected failure. |
| Refused dials in `test/clients/testbed.go` | Yes: the checker's own reader dialed killed nodes. | Stays. It still reads every record. |
| Refused commits in the upgrade test | Only for reboots and earlier releases, which cannot redirect a client | Already removed for the step in which only this release exits. |
| Resident memory in the soak test | No | [A known issue](bugs/resident-memory-grows.md) with an expected failure. Not rerun. |
| Samples without load in the soak test | Yes: the last 10 s of load are no growth. | Stays. |
| `TestTailingReaderIsServedFromMemory` | No | Restored. The original passes. |
| The catch-up memory test | Yes, in assuming one stream. But its limits followed the implementation's constants. | It now has the documented limits as numbers. |
| The noisy-load test | Yes: relief of a hot partition is documented. | It now bounds leader changes to half of the partitions, in 6 of 40 rounds. The most were 178 of 400, and 5 rounds. |

Without the small-window exemptions, all 50 fixed seeds with such a window passed. So did 180 of 183 seeds that were selected for high load and
forced through both checks. In the other three, a learner was 61 to 442 entries behind at the deadline. Each had a window of 512 bytes, syncs of up
to 100 ms and at least four producers at 40 ms. The exemptions now apply only where appends arrive faster than syncs.

## Later changes

Three independent testers (models) reviewed the tests that the fixes up to 9eeafec changed.

| Change | Verdict |
| --- | --- |
| The throttle tests' producer skipped failed appends. | Looser. Restored, except in the test of a handover. |
| A lineage test lost its check for leaders after the recovery. | Restored. |
| A fork test lost its case without the late copy. | Restored as `TestForkWithoutTheCopyFromAfterARemovalKeepsTheOnlyLog`. |
| The heap's growth with 64 processors became an expected failure. | Partly justified. On 8 cores, only a unit test covers the default limit on processors. |
| Two recovery tests avoid or expect an uncommitted tail. | Justified. One cannot tell the cut from a reset to 0, which the tests of the tail can. |
| `Close` of a read queue no longer waits for a hung read. | Deliberate, and as exact. |

## The audit's own checks, and all changes from e9cba185 to c4f56aea

By a reviewer (a model) who wrote none of these, from every hunk that removes a line of a test, a harness, the model or the CI scripts.
The auditor (a model) reviewed that reviewer's own changes, which [Intermittent test failures](intermittent-failures.md) lists, and found them as strict.

| Commit | Change | Verdict |
| --- | --- | --- |
| 70edb861 | The audit tolerates a reordering by librdkafka without idempotence. | **Looser, and too wide.** The original was wrong for a send that crosses the disconnect, which the manual of 00061e2 already excluded. But the exemption covered the whole round, including the drain, in which this client's order had been [a bug](bugs/drain-reorders-librdkafka-2-14.md). |
| c46dfd7c | The exemption needs a send that overlaps the exit. | Restores the drain. The count at an exit still has no limit. |
| f05be761 | A second such producer refreshes its metadata, and its order is not checked. | Accepted. It is a new workload for [a known issue](bugs/unsequenced-batch-overtakes-retry.md), and the first producer is checked as before. |
| 2e8d857a | That producer refreshes only once the upgrade is finalized. | The original required a fix of the previous release. Until then the producer's order is checked. |
| b7af81ec | A redirection to a follower may have offsets of -1. | The original was wrong: it read "unknown" as an offset. Any other value is still checked. |
| e313eb43 | A quota's burst is 1 s, not 11 s. | Stricter. The libraries' quota doubled, but the burst is checked with another user's, which is unchanged. |
| 8579a840 | The final scans have their own timeout. | Looser in time only: two phases had shared one timeout. A reader that stalls is still a violation. |
| e6013e36 | `TestRetentionWithinTheActiveSegmentFreesFullDisks` frees the disks before its drain, if rebalancing is on. | Looser, and the original was wrong: it required a copy to a full node, and failed 23 of 60 seeds. Without rebalancing the disks stay full. |
| e41af18c | The test of retained input also writes. | It had found a real stall, which is fixed in the product. The interface now requires those writes. |
| f88cb05b | The tests of the single-loop policy are deleted. | With the policy. |
| 4c18a77e | All attempts of a simulated request share its abandonment. | The original was wrong: a late answer to an abandoned request closed the next one. No assertion changed. |
| 4b291219 | The fault harness repeats the deletion of a wrong store. | As strict. It changes only the clean-up. |
| 134fa7a5, c127ebf4, 090523e1 | The simulator's checks of remote storage | Stricter. The deletion check omits only the objects of a fork, which that check had never seen. |
| b24bc491 | The S3 tests start after two successful writes. | As strict. It changes only the set-up. |
| All others | Renamed pages and fields, added cases, and mocks without curl | As strict. |
