package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestWipedMajorityRecoversOnlyOnRequest(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 2, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID, lost, coordinator := f.groupIDs[0], f.Nodes[:3], f.Nodes[4]
		lostIDs := listNodeIDs(lost)
		f.appendValue(f.Nodes, groupID, "before")
		f.Simulator.RunFor(time.Second)
		replaceNodes(lost)
		plan := f.planDisaster(coordinator)
		require.Equal(t, lostIDs, plan.LostNodeIDs)
		require.Equal(t, recovery.ActionRestartFromView, plan.Groups[0].Action)
		require.Len(t, findGroupRecovery(plan, groupID).Survivors, 2)

		f.Simulator.RunFor(time.Minute)
		require.Nil(t, f.FindLeader(groupID))
		require.Same(t, plan.View, coordinator.Agent.GetView())
		status, err := coretest.Await(coordinator, coordinator.Agent.GetClusterStatus)
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Blockers, "\n"), "`churnlog recover plan`): __controller/0, events/0, events/1")
		require.ErrorIs(t, f.applyDisaster(coordinator, lostIDs[1:]), recovery.ErrPlanChanged)

		f.runRecovery(coordinator)
		f.appendValue(f.Nodes, groupID, "after")
		f.requireConvergence()
		f.requireValues(groupID, "before", "after")
		view := f.GetView()
		require.NoError(t, f.applyDisaster(coordinator, lostIDs))
		require.Equal(t, view.Version, f.GetView().Version, "a repetition changes nothing")
	})
}

func TestGroupContinuesFromItsLatestSurvivorAfterAPowerLoss(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID, lagging, latest, lost := f.groupIDs[0], f.Nodes[0], f.Nodes[1], f.Nodes[2:]
		f.appendValue(f.Nodes, groupID, "on all")
		lagging.PowerOff()
		lost[0].Kill()
		f.Simulator.RunFor(3 * time.Second)
		f.appendValue(f.Nodes, groupID, "on one survivor") // which never learns that it is committed
		latest.PowerOff()
		lost[0].Start()
		f.Simulator.RunFor(3 * time.Second)
		f.appendValue(lost, groupID, "on no survivor")
		runOnEach(lost, (*coretest.Node).PowerOff)
		runOnEach(f.Nodes[:2], (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)

		best := findGroupRecovery(f.runRecovery(lagging), groupID).Survivors[0]
		require.Equal(t, latest.Agent.GetNodeID(), best.Member.NodeID)
		require.True(t, best.IsRecovering)
		replaceNodes(lost)
		f.requireConvergence()
		f.requireValues(groupID, "on all", "on one survivor")
	})
}

func TestSecondSurvivorCatchesUpFromACheckpointOfThePreviousGeneration(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(_ *testing.T, f *fixture) {
		f.Nodes[0].Kill()
		f.appendValue(f.Nodes, f.groupIDs[0], "before")
		f.Simulator.RunFor(15 * time.Second) // the logs are compacted
		replaceNodes(f.Nodes[2:])
		f.Nodes[0].Start()

		f.runRecovery(f.Nodes[1])
		f.appendValue(f.Nodes, f.groupIDs[0], "after")
		f.requireConvergence()
		f.requireValues(f.groupIDs[0], "before", "after")
	})
}

func TestNoGroupRestartsUntilAllSurvivorsHaveStoredTheHistory(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		coordinator, lostIDs := f.Nodes[0], listNodeIDs(f.Nodes[2:])
		replaceNodes(f.Nodes[2:])
		f.Nodes[1].StallQueues(20*time.Second, viewQueueName)
		_, err := coretest.Await(coordinator, func(done func(struct{}, error)) {
			coordinator.Recovery.ApplyDisaster(lostIDs, func(err error) { done(struct{}{}, err) })
		})
		require.ErrorContains(t, err, "has not stored the recovered metadata")
		require.Zero(t, f.getGroup(f.groupIDs[0]).Origin)
		status, err := coretest.Await(coordinator, coordinator.Agent.GetClusterStatus)
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Blockers, "\n"), "run `churnlog recover apply --accept-data-loss` again")

		f.runRecovery(coordinator)
		f.requireConvergence()
	})
}

func TestSecondSurvivorOutlivesTheLossOfTheFirst(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(_ *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		f.appendValue(f.Nodes, groupID, "before")
		f.Simulator.RunFor(time.Second)
		runOnEach(f.Nodes[2:], (*coretest.Node).PowerOff)
		first := f.FindNode(findGroupRecovery(f.runRecovery(f.Nodes[0]), groupID).Survivors[0].Member.NodeID)
		f.appendValue(f.Nodes, groupID, "between")
		first.PowerOff()

		second := f.ListRunningNodes()[0]
		f.runRecovery(second)
		replaceNodes(omitNodes(f.Nodes, second))
		f.requireConvergence()
		f.requireValues(groupID, "before", "between")
	})
}

func TestGroupsWithAQuorumAreUntouched(t *testing.T) {
	for name, lostCount := range map[string]int{"with the controller": 2, "without the controller": 3} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, shape{nodeCount: 7, partitionCount: 21, replicaCount: 3}, func(t *testing.T, f *fixture) {
				lost := f.listVoters(identity.ControllerGroupID)[:lostCount]
				if lostCount == 2 {
					lost = f.listVoters(f.groupIDs[0])[:lostCount]
				}
				intactIDs := slices.DeleteFunc(slices.Clone(f.groupIDs), func(groupID identity.GroupID) bool {
					return len(omitNodes(f.listVoters(groupID), lost...)) < 2
				})
				workload := f.StartWorkload(intactIDs[:3])
				f.Simulator.RunFor(time.Second)
				runOnEach(lost, (*coretest.Node).PowerOff)

				plan := f.runRecovery(f.ListRunningNodes()[0])
				require.Len(t, plan.LostNodeIDs, lostCount)
				workload.Finish()
				f.requireConvergence()
				require.EqualValues(t, lostCount-2, f.GetView().History.RecoveryCount)
				for _, groupID := range f.groupIDs {
					require.Equal(t, slices.Contains(intactIDs, groupID), f.getGroup(groupID).Origin.Generation == 0, "group %d", groupID)
				}
			})
		})
	}
}

func TestRebootedMajorityIsTrustedAndNotRestarted(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 2, replicaCount: 5}, func(t *testing.T, f *fixture) {
		workload := f.StartWorkload(f.groupIDs)
		f.Simulator.RunFor(time.Second)
		f.cutPower()
		runOnEach(f.Nodes[2:], (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)

		plan := f.runRecovery(f.getCoordinator())
		require.Len(t, plan.Groups, 3)
		for _, planned := range plan.Groups {
			require.Equal(t, recovery.ActionTrustDisk, planned.Action)
			require.Zero(t, f.getGroup(planned.GroupID).Origin)
		}
		workload.Finish()
		replaceNodes(f.Nodes[:2])
		f.requireConvergence()
	})
}

func TestOneViewRestartsAClusterWithoutAnyReplica(t *testing.T) {
	runDisaster(t, shape{nodeCount: 6, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID, survivor := f.groupIDs[0], f.getCoordinator()
		_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: survivor.Agent.GetNodeID()}})
		require.NoError(t, err)
		f.WaitUntil("the survivor is drained", func() bool { return survivor.Host.GetStats().ReplicaCount == 0 })
		f.appendValue(f.Nodes, groupID, "before")
		replaceNodes(f.Nodes[:5])

		require.Equal(t, recovery.ActionRestartEmpty, findGroupRecovery(f.runRecovery(survivor), groupID).Action)
		f.appendValue(f.Nodes, groupID, "after")
		f.requireConvergence()
		f.requireValues(groupID, "after")
	})
}

func TestControllerRestartsFromAViewThatIsAheadOfItsSurvivor(t *testing.T) {
	runDisaster(t, shape{nodeCount: 6, partitionCount: 1, replicaCount: 3}, func(_ *testing.T, f *fixture) {
		voters := f.listVoters(identity.ControllerGroupID)
		lagging := voters[0]
		lagging.Kill()
		late := f.CreateTopic("late", 1, metadata.TopicSettings{ReplicaCount: 5})
		f.appendValue(f.Nodes, late.Groups[0], "value")
		f.Simulator.RunFor(time.Second)
		runOnEach(voters[1:], (*coretest.Node).Kill)
		lagging.Start()

		f.runRecovery(lagging)
		replaceNodes(voters[1:])
		f.requireConvergence()
		f.requireValues(late.Groups[0], "value")
	})
}

var moveStages = map[string]func(raft.Configuration) bool{
	"learner":   func(c raft.Configuration) bool { return len(c.Learners) > 0 },
	"joint":     raft.Configuration.IsJoint,
	"completed": func(c raft.Configuration) bool { return c.MoveOutcome == raft.MoveCompleted },
}

// runAtMoveStages drains a follower of a group of three. It calls test at the instant at
// which the other follower has appended each configuration of that move.
func runAtMoveStages(t *testing.T, stallsViewWrites bool, test func(t *testing.T, f *fixture, staying nodeList, added *coretest.Node)) {
	for name, hasReached := range moveStages {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
				groupID := f.groupIDs[0]
				f.appendValue(f.Nodes, groupID, "value")
				leader := f.FindLeader(groupID)
				followers := omitNodes(f.listVoters(groupID), leader)
				for _, node := range (nodeList{leader, followers[1]}) {
					if stallsViewWrites { // so that their stored views precede the move
						node.StallQueues(coretest.Timeout, "storage-documents")
					}
				}
				drain := controller.Request{DrainNode: &controller.DrainNode{NodeID: followers[0].Agent.GetNodeID()}}
				leader.Agent.Submit(drain, func(*metadata.View, error) {})
				var addedID identity.NodeID
				require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
					group, _ := leader.Agent.GetView().GetGroup(groupID)
					addedID = max(addedID, group.Move.Add.NodeID)
					status, _ := followers[1].Host.GetStatus(groupID)
					return hasReached(status.Configuration)
				}))
				test(t, f, nodeList{leader, followers[1]}, f.FindNode(addedID))
				f.requireConvergence()
				f.requireValues(groupID, "value")
			})
		})
	}
}

func TestTargetOfAnOpenMoveIsASurvivor(t *testing.T) {
	runAtMoveStages(t, false, func(_ *testing.T, f *fixture, _ nodeList, added *coretest.Node) {
		f.Simulator.RunUntil(coretest.Timeout, func() bool {
			status, _ := added.Host.GetStatus(f.groupIDs[0])
			return status.SizeBytes > 0
		})
		replaceNodes(omitNodes(f.Nodes, added))
		f.runRecovery(added)
	})
}

func TestGroupWithAQuorumKeepsAMoveThatNoViewHas(t *testing.T) {
	runAtMoveStages(t, true, func(t *testing.T, f *fixture, staying nodeList, _ *coretest.Node) {
		replaceNodes(omitNodes(f.Nodes, staying...))
		runOnEach(staying, (*coretest.Node).Kill, (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)
		f.WaitForLeader(f.groupIDs[0])
		status, _ := staying[1].Host.GetStatus(f.groupIDs[0])

		plan := f.runRecovery(staying[0])
		require.Less(t, plan.View.Version, status.Configuration.MoveVersion)
		require.Zero(t, f.getGroup(f.groupIDs[0]).Origin)
	})
}

// The lost majority commits between the survey and the restart of the group.
func TestSurvivorThatIsAheadOfItsGenerationStaysFrozen(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		followers := omitNodes(f.Nodes, f.FindLeader(groupID))
		surveyed, ahead := followers[0], followers[1]
		f.appendValue(f.Nodes, groupID, "surveyed")
		f.Simulator.RunFor(time.Second)
		status, _ := surveyed.Host.GetStatus(groupID)
		restart := metadata.GroupRestart{
			GroupID: groupID, NodeIDs: []identity.NodeID{surveyed.Agent.GetNodeID(), ahead.Agent.GetNodeID()},
			Log: raft.LogSummary{Last: status.LastPosition, Committed: status.CommittedPosition},
		}
		surveyed.Kill()
		f.appendValue(f.Nodes, groupID, "late")
		f.Simulator.RunFor(time.Second)
		ahead.StallQueues(3*time.Second, viewQueueName) // it gets messages of the generation before the assignment
		_, err := f.Submit(controller.Request{Recover: &controller.Recover{
			BaseVersion: f.GetView().Version, Operation: metadata.Recover{Groups: []metadata.GroupRestart{restart}},
		}})
		require.NoError(t, err)
		f.Simulator.RunFor(time.Second)
		surveyed.Start()
		f.Simulator.RunFor(5 * time.Second)
		require.Nil(t, f.FindLeader(groupID))

		f.runRecovery(surveyed)
		f.appendValue(f.Nodes, groupID, "after")
		f.requireConvergence()
		f.requireValues(groupID, "surveyed", "late", "after")
	})
}

func TestRunningNodeIsNotDeclaredLost(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		coordinator := f.getCoordinator()
		f.Fabric.Partition([]string{coordinator.HostName}, []string{"host-1", "host-2", "host-3"})
		_, err := coretest.Await(coordinator, coordinator.Recovery.PlanDisaster)
		require.ErrorIs(t, err, recovery.ErrNodeRunning)
	})
}

func TestConcurrentRecoveriesStartOneHistory(t *testing.T) {
	runDisaster(t, shape{nodeCount: 7, partitionCount: 7, replicaCount: 3}, func(t *testing.T, f *fixture) {
		lost := f.listVoters(identity.ControllerGroupID)[:3]
		lostIDs := listNodeIDs(lost)
		runOnEach(lost, (*coretest.Node).Kill)
		f.Simulator.RunFor(time.Second)

		var results []error
		coordinators := slices.Repeat(f.ListRunningNodes(), 2)
		for _, node := range coordinators {
			node.Recovery.ApplyDisaster(lostIDs, func(err error) { results = append(results, err) })
		}
		f.WaitUntil("all calls return", func() bool { return len(results) == len(coordinators) })
		require.Equal(t, make([]error, len(coordinators)), results)
		f.requireConvergence()
		for group := range f.GetView().Groups() {
			require.LessOrEqual(t, group.Origin.Generation, raft.Generation(1))
		}
	})
}

func TestInterruptedRecoveryIsCompletedByAnotherNode(t *testing.T) {
	for _, delay := range []time.Duration{0, 500 * time.Microsecond, 2 * time.Millisecond, 100 * time.Millisecond, 410 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
				groupID, founder, lost := f.groupIDs[0], f.Nodes[0], f.Nodes[2:]
				lostIDs := listNodeIDs(lost)
				f.appendValue(f.Nodes, groupID, "value")
				f.Simulator.RunFor(time.Second)
				replaceNodes(lost)
				founder.Recovery.ApplyDisaster(lostIDs, func(error) {})
				require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return founder.Agent.GetView().History.RecoveryCount > 0 }))
				f.Simulator.RunFor(delay)
				runOnEach(f.Nodes[:1], (*coretest.Node).PowerOff, (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)

				f.runRecovery(f.Nodes[1])
				f.requireConvergence()
				f.requireValues(groupID, "value")
			})
		})
	}
}

func TestPlanCountsTheUnappliedRecordsOfARestartedSurvivor(t *testing.T) {
	t.Parallel()
	const recordCount = 10
	f := newFixture(t, 1, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	groupID := f.groupIDs[0]
	survivor := f.WaitForLeader(groupID)
	lost := omitNodes(f.Nodes, survivor)
	lost[0].Kill() // every quorum now includes the survivor
	require.NoError(t, survivor.Append(groupID, slices.Repeat([]string{"kept"}, recordCount)...).Err)
	runOnEach(nodeList{lost[1], survivor}, (*coretest.Node).Kill)
	runOnEach(nodeList{survivor}, (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)
	f.Simulator.RunFor(time.Second)

	best := findGroupRecovery(f.runRecovery(survivor), groupID).Survivors[0]
	require.Equal(t, recordCount, f.appendValue(f.Nodes, groupID, "after"))
	require.EqualValues(t, recordCount, best.EndOffset)
}
