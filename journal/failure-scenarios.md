# Failure scenarios

Each row is a sequence of events that breaks a simpler design, with the tests that reproduce it. The first three tables
come from rejected forms of this design. The last one comes from other systems; see [prior art](stale-acknowledgements.md#prior-art).

A test is written as its package under `internal/`, a dot, and its name. To run one:

    go test ./internal/core/raft -run TestScenarios/two_old_disks

The subtests of `core/raft.TestScenarios` are [scripts](../internal/core/raft/testdata/README.md). `go test ./test/docs` fails if a
test on this page does not exist.

## Old disks

| # | Events | Outcome | Tests |
| --- | --- | --- | --- |
| 1 | A voter acknowledges an entry and restarts on a backup. With two voters that never had the entry, it would form a majority. | Its vote does not count, so the entry survives. | `core/raft.TestScenarios/forgotten_acknowledgement` |
| 2 | A voter loses a vote that it cast, then acknowledges the old leader. A delayed request completes the election, one or two terms ahead. | Either the old leader cannot commit, or the candidate cannot win. | `core/raft.TestScenarios/forgotten_vote`, `core/raft.TestScenarios/forgotten_vote_two_terms_ahead`, `core/raft.TestScenarios/forgotten_vote_after_recovery` |
| 3 | Two of the three holders of a committed entry restart on backups while the third is unreachable. | Four of five voters elect nobody until the third returns. | `core/raft.TestScenarios/two_old_disks` |
| 4 | All machines lose power while two of them hold an uncommitted entry. | Once all are back, they elect a leader and recover. | `core/raft.TestScenarios/power_loss` |
| 5 | A backup is older than a replica, so the node creates that replica again, empty. | The replica is recovering and completes no majority. | `core/raft.TestScenarios/recreated_replica` |
| 6 | A recovering node restarts with a valid marker. Or a restored WAL is longer than the marker, but from another history. | The replicas are recovering in both cases. | `core/storage.TestRecoveringFlagSurvivesRestartWithValidMarker`, `core/storage.TestLongerWALFromAnotherHistoryIsRecovering` |

## Configuration changes and metadata

| # | Events | Outcome | Tests |
| --- | --- | --- | --- |
| 7 | An entry is on a majority of the final configuration, but not of the joint one, which is the last to have committed. | The entry commits only with the final configuration. | `core/raft.TestScenarios/commit_during_configuration_change` |
| 8 | Two voters stop while the group leaves the joint configuration, so the old voters have no quorum without the departing one. | A leader commits with the new voters alone. In an election, the departing voter still votes. | `core/raft.TestScenarios/commit_during_configuration_change`, `core/raft.TestScenarios/removed_voter_in_election` |
| 9 | The report of a finished move arrives during the next move. | The open move and its new replica are unaffected. | `core/control/controller.TestLateReportDoesNotCloseNextMove` |
| 10 | The controller aborts a move whose joint configuration is already in the log. | The move completes and the new replica stays. | `core/control/controller.TestMoveCanceledAfterItsJointEntryKeepsAddedReplica`, `core/raft.TestScenarios/move_abort` |
| 11 | A drained node is undrained and returns to its groups. | All its replicas have new IDs. | `core/control/controller.TestUndrainRefillsNodeUnderNewReplicaIDs` |
| 12 | A group gets other nodes during its creation, which could give it two initial configurations. | It cannot move. A group with a new ID replaces it. | `core/control/metadata.TestCreatingGroupIsReplacedInsteadOfMoved`, `core/control/controller.TestGroupStuckInCreationIsReplacedUnderNewID` |
| 13 | A topic is deleted while a majority of one partition cannot reach the controller and keeps accepting appends. | The name cannot be reused until the partition is sealed. | `core/control/controller.TestNameOfDeletedTopicIsHeldWhileItsGroupCanAcknowledge` |
| 14 | Every node restarts at a new address, so the committed addresses are useless. | Nodes find each other without a quorum, then commit the addresses. | `core/control/cluster.TestClusterRestartsWithAllAddressesNew` |
| 15 | A controller replica is removed while it is isolated. | It confirms no view. After reconnecting it follows the current one. | `core/control/cluster.TestRemovedControllerReplicaDoesNotServeFrozenMetadata` |
| 16 | Empty nodes take the names of a group's isolated majority. | The old incarnations stay members and restore the quorum on their return. | `core/control/controller.TestReplacedMajorityRestoresQuorumWhenItReturns` |
| 17 | A leader steps down, but its node still sends heartbeats to idle followers. | The followers elect a leader within a second. | `core/data/replica.TestIdleFollowersElectAfterTheirLeaderStepsDownByCheckQuorum` |

## Storage, catch-up and clients

| # | Events | Outcome | Tests |
| --- | --- | --- | --- |
| 18 | Busy groups recycle the WAL file that holds a stalled group's vote and entries. | A restart finds both. | `core/storage.TestRecyclingKeepsVoteAndEntriesOfStalledReplica` |
| 19 | A replica crashes after retention drops a segment and before the next checkpoint. | The file still exists, because the unlink follows the checkpoint. | `core/data/partition.TestCrashBetweenRetentionAndCheckpointFindsEverySegment`, `core/storage.TestObsoleteFileIsUnlinkedOnlyAfterDurableCheckpoint` |
| 20 | A slow transfer delivers a checkpoint below entries that the follower has acknowledged since. | Those entries stay, also after a restart. | `core/raft.TestScenarios/late_install`, `core/storage.TestLateInstallationKeepsAcknowledgedEntries` |
| 21 | Under load, every stored checkpoint is older than the leader's log. | The source captures one on demand, and the transfer ends near the tail. | `core/data/catchup.TestCheckpointIsFreshUnderLoad`, `core/data/replica.TestProducersThatOutrunACatchUpAreThrottledUntilItEnds` |
| 22 | A read reaches a deposed leader while the responses of an earlier round are in flight. | They confirm only the earlier read. | `core/raft.TestScenarios/read_after_leader_change` |
| 23 | Another leader commits its own entry at the index of a waiting proposal. | The proposal fails. | `core/data/replica.TestProposalIsNotAcknowledgedByAnotherLeadersEntryAtItsIndex` |
| 24 | A producer's first batch is lost or refused, and its second one arrives. | The second is refused too, and the retries succeed in order. | `core/data/partition.TestSecondBatchCannotOvertakeLostFirstBatch`, `api/kafka.TestBatchBehindRefusedBatchIsRefused`, `api/kafka.TestBatchBehindOneThatTheViewRefusedIsRefused` |

## Failures reported in other Raft systems

| # | Events | Outcome | Tests |
| --- | --- | --- | --- |
| 25 | A node leaves and rejoins empty within one term. Then its old acknowledgements arrive. | They are dropped, and the new replica catches up. | `core/raft.TestScenarios/rejoin_with_delayed_acknowledgements`, `core/data/replica.TestLateAcknowledgementsOfAnEarlierIncarnationAreDropped` |
| 26 | A message or a connection reaches another member than the intended one. | It is refused and changes nothing. | `core/raft.TestOneStaleIdentityDropsMessageBeforeItsTermApplies`, `core/peer/transport.TestLinkToTheWrongIdentityIsRefused` |
| 27 | A member restarts with an empty disk without having been removed. | It joins under a new node ID and cannot cast its predecessor's vote. | `core.TestWipedOrRolledBackNodeCompletesNoMajority`, `core.TestKilledNodeThatReturnsEmptyReplacesItsIncarnation` |
| 28 | A follower's data directory is replaced with an earlier copy. | The start detects this. The replica completes no majority until it has recovered. | `core.TestWipedOrRolledBackNodeCompletesNoMajority`, `core/storage.TestRestoredBackupIsRecovering` |
| 29 | All processes crash, and two of five restart with a damaged WAL and view. | An intact node becomes controller leader, and the topic keeps its records. | `core.TestDamagedMetadataNeitherLeadsNorDeletesATopic` |
| 30 | A voter with an outdated configuration requests the vote of a deleted replica. | The request counts as stale and creates no replica. | `core.TestVoteRequestDoesNotRecreateRemovedReplica` |
| 31 | The leader stops before a learner hears of its own promotion. | The learner votes, and its vote counts. | `core/raft.TestScenarios/unknown_promotion` |
| 32 | Followers have appended a removal, but do not know that it committed. | Removed voters elect no second leader. The remaining voters can elect one. | `core/raft.TestScenarios/consecutive_removals`, `core/raft.TestScenarios/election_under_appended_configuration` |
| 33 | A move is aborted in its joint configuration while the departing voter is down. | The move ends without that voter. | `core/raft.TestScenarios/abort_in_joint_without_outgoing_voter` |
| 34 | A move removes the leader. | It keeps committing until it hands over. Its successor appends the final configuration. | `core/raft.TestScenarios/leader_removal`, `core.TestRebuildingEveryNodeLosesNothingAndStallsNoPartition` |
| 35 | The leader stops just as a voter returns that is several terms behind. | The two survivors elect a leader. | `core/raft.TestScenarios/pre_vote_with_lower_term` |
| 36 | A follower reaches only one other follower. Or the leader does. | The first changes no term. In the second, the connected majority takes over. | `core/raft.TestScenarios/partial_partition` |
| 37 | A leader is isolated while its fsync hangs. | It steps down without waiting for the disk. | `core/raft.TestScenarios/stalled_isolated_leader`, `core/data/replica.TestLeaderWithStalledDiskHandsOverAndReturnsLater` |
| 38 | Copies of an old read round and of its responses arrive after another leader has committed. | They confirm no later read. | `core/raft.TestScenarios/late_read_request` |
| 39 | A new leader gets a read before it knows that the last write committed. | It serves reads only after a commit in its own term. | `core/raft.TestScenarios/read_rounds` |
| 40 | A follower installs a checkpoint at an index where its own entry conflicts. | One installation discards the conflicting log. | `core/raft.TestScenarios/install_over_conflicting_log` |
| 41 | The leader's log or retention keeps passing a follower that catches up. | A required move throttles producers until it ends. A voter is replaced. | `core/data/replica.TestProducersThatOutrunACatchUpAreThrottledUntilItEnds`, `core/data/replica.TestSlowVoterIsReplacedWhereATargetExists`, `core/data/catchup.TestTransferConvergesUnderRetention` |
| 42 | A node returns after five minutes, behind in 1,000 groups. | It pulls the backlog at its own rate. No link fails, and appends continue. | `core.TestRestartedNodePullsTheBacklogOfManyGroupsAtItsOwnRate`, `core/data/catchup.TestHundredsOfSmallTransfersFinishQuicklyWithinTheMemoryBounds` |
