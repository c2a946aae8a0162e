# Evidence for the guarantees

These tables name the checks of each [guarantee](../docs/guarantees.md).

## The five guarantees

Simulator checks are files in `internal/testing/simulation`, and scenarios are in `internal/core/raft/testdata/scenarios`.

## 1. Durability

| Evidence | Names |
| --- | --- |
| Harness | `lost-write`, `wrong-offset` |
| Simulator | `check_durability.go` |
| Tests | `TestCrashAtEveryOperationKeepsAcknowledgedState`, `TestProposalIsNotAcknowledgedByAnotherLeadersEntryAtItsIndex`, `TestAllNodesAreKilledUnderLoad` |
| Scenarios | `commit_during_configuration_change`, `power_loss` |
| Separate machines | [Power losses](../docs/testing.md#the-fault-harness) |

## 2. One order and linearizable reads

| Evidence | Names |
| --- | --- |
| Harness | `stale-read`, `aborted-read`, `reordering`, `offset-gap`, and `verify` after each round |
| Simulator | `check_order.go` |
| Tests | `TestDeposedLeaderConfirmsNoRead`, `TestReplicasMatchModel` |
| Scenarios | `read_rounds`, `read_after_leader_change` |

## 3. Atomic membership changes

| Evidence | Names |
| --- | --- |
| Harness | `client-error` and all other anomalies, under the churn faults |
| Simulator | `check_membership.go` |
| Tests | `TestEveryNodeIsRebuiltUnderLoad`, `TestComputeQuorumValue` |
| Scenarios | `move_abort`, `configuration_revert`, `removed_voter_in_election` |

## 4. Isolated incarnations

| Evidence | Names |
| --- | --- |
| Harness | [`--stale-rejoins`](../docs/testing.md#the-fault-harness), and `delay` during `rejoin` and `rebuild` |
| Simulator | `check_incarnation.go` |
| Tests | `TestLateAcknowledgementsOfAnEarlierIncarnationAreDropped`, `TestOneStaleIdentityDropsMessageBeforeItsTermApplies` |
| Scenarios | `rejoin_with_delayed_acknowledgements`, `response_from_earlier_session` |
| Catch-up rate | [Measured](kafka-comparison.md#catch-up) on up to 11.7 GB. In simulated time: `catchup/guarantee_test.go` and `TestThreeRebuildsAtOnceAmong120NodesKeepTheGuaranteedRate`. Nodes [report](../docs/metrics.md#catch-up) each refill. |

## 5. Bounded metadata

| Evidence | Names |
| --- | --- |
| Harness | Members, peers and replica directories at the end of a run |
| Simulator | `check_metadata.go` |
| Tests | `TestStateDoesNotGrowWithPastMoves`, `TestRetiredNodesAndGroupsLeaveNothing` |

## Further guarantees

| Guarantee | Harness | Tests |
| --- | --- | --- |
| An idempotent producer appends each record once and in order, until its [state is evicted](../docs/topics.md#idempotent-producers). | `duplicate`, `reordering` | `TestLastFiveBatchesAreDeduplicated`, `TestSecondBatchCannotOvertakeLostFirstBatch` |
| A producer starts at sequence 0, unless it was evicted or precedes the topic's creation or recovery. Those events do not stop it. | | `TestOnlyAnEvictedProducerMayStartAtAnySequence`, `TestOnlyAProducerThatPredatesItsTopicStartsAtAnySequence`, `TestClientsSurviveTopicRecreationAndDisasterRecovery` |
| The term, generation and commit index of a running replica never decrease. | | `TestSecondCanceledCatchUpDoesNotLowerTheTerm`, `TestReplicaPanicsBeforeItsTermOrCommitIndexDecreases` |
| A successful leader transfer commits or redirects every append. | | `TestSlowLeaderTransferFailsNoProposal` |
| A deleted topic holds its name until each partition has committed its final entry, even on nodes that are being removed. | | `check_membership.go`, `TestDeletionWithoutAQuorumWaitsForARecovery` |
| A [committed offset](../docs/consumer-groups.md#guarantees) is durable, and OffsetFetch is linearizable. | `stale-offset`, `unknown-offset` | `check_consumers.go`, `TestCommitIsFencedWhenApplied` |
| An [abandoned request](../docs/consumer-groups.md#guarantees) undoes no later one. | `late-commit` | `check_consumers.go`, `TestAbandonedCommitDoesNotUndoLaterCommit`, `TestAbandonedSubmissionDoesNotUndoLaterOne`, `TestLateTrimToEndKeepsLaterRecords`, `TestNoAPIChangesAnythingForAClientThatMayHaveLeft`, `TestRetryAfterUnknownOutcomeTakesEffectAtMostOnce` |
| ListGroups returns [every group](../docs/consumer-groups.md#guarantees) or an error. | | `TestGroupListIsCompleteIfNodeIsDrainedBetweenAnswers` |
| One user below `admin` cannot fill a consumer group shard. | | `TestOneUserCannotFillAShard` |
| Moving a coordinator causes no rebalance and fails no commit, except [Java's asynchronous ones](../docs/consumer-groups.md#guarantees) at its exit. | | `TestNoRequestFailsWhileEveryOtherNodeIsRebuiltAndRestarted`, `TestDrainedNodeRedirectsHeartbeatsAndForwardsCommits` |
| An attempt that gets NOT_LEADER_OR_FOLLOWER or NOT_ENOUGH_REPLICAS is never appended. | `refused-write` | `TestProduceDistinguishesRefusalFromUnknownOutcome` |
| Forwarding never duplicates or reorders the appends of a connection. | `duplicate`, `refused-write` | `TestLostResponseIsAnUnknownOutcomeAndIsNotRepeated`, `TestAppendsKeepTheirOrderWhileEveryNodeIsDrained` |
| A fault causes only [errors that clients retry](../docs/kafka.md#errors). | `client-error` | `TestDisconnectIsAResetIfTheClientShouldRetry`, `TestRefusalsAreRetriableWithoutController`, `TestTransientControllerErrorsHaveRetriableCodes` |
| An exiting node [moves admin requests](../docs/architecture.md#handover) to other nodes, and does not keep the clients of a node that reuses its broker ID. | | `TestDepartingNodeRedirectsTopicChanges`, `TestBrokerIDIsReusedOnlyAfterItsProcessHasExited`, `TestRetiredNodeDisconnectsAfterARefusal` |
| Commands and the rebuild runbook continue while another node is paused or down. | | `TestCommandsContinueWhileANodeIsPaused`, `TestRunbookScriptsFinishWhileAnotherNodeIsDown` |
| An empty or old disk, or one with a damaged WAL, recovers before it counts toward a majority. A replica with damaged segments votes during its repair. | Disk faults | `TestRestoredBackupIsRecovering`, `TestBitFlipInWALIsHarmlessOrDetected`, scenario `two_old_disks` |
| A copy of a running node is refused for good. Once a copy has recovered, its original counts toward no majority. | `clone` | `faults_copy.go`, scenarios `superseded_*`, `TestRunningOriginalWinsAndKeepsItsLinks`, `TestCopyBesideItsRunningOriginalStaysRefused`, `TestOriginalCannotElectAVoterThatLacksTheRecordsOfItsCopy` |
| A restore drill exchanges no state with its original cluster, and stops none of its nodes. | `drill` | `faults_drill.go`, `TestRecoveredDrillStaysApartEvenIfItDialsItsOriginals`, `TestDrillFencesNoProductionNodeDuringItsOutage` |
| Backups of a group's former voters elect no leader. | | `TestTwoBackupsAndALaggingVoterElectNoLeader`, `TestBackupsOfAllFormerVotersElectNoPartitionLeader`, `TestBackupsOfAllFormerVotersElectNoController` |
| A fork of a [backup](../docs/runbooks/backup.md#what-a-backup-is) has its records and users, and never dials or advertises an address of the original cluster. | | `TestForkIsAnOrdinaryClusterWithAnotherID`, `TestForkContinuesFromTheNewestCopy`, `TestRunbookBacksUpAndRestores` |
| A cluster recovers from the loss of every node's `view` file. | | `TestLostViewsAreRecoveredFromTheControllerReplicas`, `TestViewRecoveryOpensNoReplicaOfAnEarlierNodeID` |
| After an orderly reboot, four of five voters recover by themselves. | | `check_shutdown.go`, `TestAllNodesRestartAndRebootWithoutSomeUnderLoad`, scenarios `shutdown_*` |
| Damaged bytes reach no client or other replica, and are repaired. | `unknown-record`, `verify` | `TestEveryDamagedByteIsDetected`, `TestCatchUpAvoidsAndReportsADamagedSource` |
| After faults end, the cluster becomes healthy without an operator. | After each round | `check_convergence.go` |
| A node exits with status 0 after SIGTERM or its removal. Otherwise it stops only after a failed write or sync, or as a [refused copy](../docs/runbooks/backup.md#copies-without-a-fork). | Every process | `TestRemovedNodeExitsCleanlyAlsoAfterRestart` |
| Appends, reads and elections need no controller, except [after a reboot of a group's majority](../docs/guarantees.md#backups-from-a-smaller-group). | | `TestDataPathAndSoftStateWorkWithoutControllerQuorum` |
| A removed or raised retention limit deletes no record that is appended afterward. | | `TestRemovedRetentionLimitDeletesNoLaterRecord` |
| A minority of wrong clocks expires nothing early, does not stop retention, and is named by `status`. | | `check_time.go`, `TestBrieflyWrongClocksNeitherShortenNorExtendRetention`, `TestWrongClocksExpireNoConsumerGroup`, `TestWrongClockIsNamedAndDeletesNoRecord` |
| One node with few links or seconds of delay is [named and repaired](../docs/troubleshooting.md#unhealthy-nodes), and blocks no drain or new topic. | `lasting-partial-partition`, `lasting-delay` | `check_health.go`, `TestUnhealthyNodeIsRepairedAndStaysEmptyUntilItRecovers`, `TestUnhealthyNodeBlocksNothingBeforeItsRepair` |
| A restart moves no replica. | | `TestRestartOfAllNodesLosesNothingAndMovesNothing` |
| The status is not healthy while a partition refuses appends for lack of space. | | `TestStatusIsUnhealthyWhileAPartitionRefusesAppendsForSpace`, `TestStatusSaysWhetherWritesWork` |
| Idle connections [stop no node and lock out nobody](../docs/deployment.md#open-files). | | `TestIdleConnectionsBeyondTheDescriptorLimitLockOutNobody` |
| `/readyz/voters` succeeds only once the node's voters have recovered and caught up. | | `TestVotersAreReadyOnlyOnceAnotherNodeCanStop` |
| A disk at `disk-limit` stops only appends. At 98%, [offset commits](../docs/consumer-groups.md#limits) stop too, and [without any space](../docs/storage.md#full-disks) votes and starts wait. A failed sync stops the node. | | `TestDisksThatFillAtRandomLoseNothing`, `TestFailedSyncDeletesMarkerAndAcknowledgesNothing` |
