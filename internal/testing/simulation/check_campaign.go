package simulation

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkCampaign requires that back-to-back rebuilds finish, and that no group has fewer full
// copies meanwhile, even if a drain is canceled or the node that receives it fails.
const checkCampaign = "campaign"

const (
	campaignProbability = 0.25
	// campaignNodeCount leaves targets for the replicas of both the failed and the drained node.
	campaignNodeCount    = maxReplicaCount + 2
	campaignRebuildCount = 3
	// maxDisturbanceDelay is about the duration of a drain, so that a disturbance meets any step of a move.
	maxDisturbanceDelay = 2 * time.Second
)

var (
	countCampaignRebuild = newCounter("churn.campaign_rebuild")
	countCanceledDrain   = newCounter("churn.campaign_drain_canceled")
	countReturnFault     = newCounter("fault.returning_node")
	countDirectMoveFault = newCounter("path.campaign_disturbed_during_direct_move")
	countFullCopies      = newCounter("checked.full_copies")
)

// checkRebuildCampaign starts and ends with a converged cluster. Each removal starts as soon as
// the previous node has joined again.
func (s *simulation) checkRebuildCampaign() {
	if !drawBool(s.random, campaignProbability) {
		return
	}
	s.growCluster(campaignNodeCount)
	s.isConverging, s.fullCopies = false, map[identity.GroupID]fullCopies{}
	s.runFor(auditInterval)

	pending := slices.Clone(s.machines)
	var returned *machine
	// No node has returned before the rebuild with index 0, so that index means no disturbance.
	faultIndex, cancelIndex := s.random.IntN(campaignRebuildCount), s.random.IntN(campaignRebuildCount)
	for index := range campaignRebuildCount {
		m := s.chooseNextRebuild(pending, returned)
		pending = slices.DeleteFunc(pending, func(other *machine) bool { return other == m })
		if returned != nil && index == faultIndex {
			s.scheduleReturnFault(m.getNodeID(), returned)
		}
		if returned != nil && index == cancelIndex {
			s.startAndCancelDrain(m.getNodeID(), returned)
		}
		returned = s.rebuildMachine(m)
	}
	s.runFor(maxDisturbanceDelay)
	s.stopFaults()
	s.checkConvergence()
	s.fullCopies = nil
}

// chooseNextRebuild prefers the zone of returned, as the runbook does.
func (s *simulation) chooseNextRebuild(pending []*machine, returned *machine) *machine {
	if index := slices.IndexFunc(pending, func(m *machine) bool { return returned != nil && m.zone == returned.zone }); index >= 0 {
		return pending[index]
	}
	return s.chooseControllerOrAny(pending)
}

// rebuildMachine returns at the join of m, or of the machine that replaces it in its zone.
func (s *simulation) rebuildMachine(m *machine) (returned *machine) {
	s.logger.Info(counterNames[countCampaignRebuild], "host", m.hostName)
	s.addCount(countCampaignRebuild)
	joinToken := m.joinToken
	s.executeRequest(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: m.getNodeID()}})
	s.waitForStep("the removal of "+m.name, func() bool { return m.joinToken != joinToken || !slices.Contains(s.machines, m) })
	if returned = m; !slices.Contains(s.machines, m) {
		returned = s.addMachine("")
		returned.zone = m.zone
	}
	s.waitForStep("the join of "+returned.name, func() bool { return returned.getNodeID() != 0 })
	return returned
}

func (s *simulation) scheduleReturnFault(drainedID identity.NodeID, returned *machine) {
	inject := chooseOne(s.random,
		injectKill, injectPowerLoss, injectOutage, injectDestruction, injectWipe, injectPause, injectIsolation, injectDiskStall)
	s.simulator.Schedule(drawDuration(s.random, maxDisturbanceDelay), func() {
		s.countDirectMoves(drainedID, returned)
		s.faultyNodeID = returned.getNodeID()
		inject(returned, func() {
			s.logger.Info(counterNames[countReturnFault], "host", returned.hostName)
			s.addCount(countReturnFault)
		})
	})
}

func (s *simulation) startAndCancelDrain(drainedID identity.NodeID, returned *machine) {
	s.executeRequest(controller.Request{DrainNode: &controller.DrainNode{NodeID: drainedID}})
	s.runUntil(drawDuration(s.random, maxDisturbanceDelay), nil)
	s.logger.Info(counterNames[countCanceledDrain], "node_id", drainedID)
	s.addCount(countCanceledDrain)
	s.countDirectMoves(drainedID, returned)
	s.executeRequest(controller.Request{UndrainNode: &controller.UndrainNode{NodeID: drainedID}})
	s.runUntil(drawDuration(s.random, maxDisturbanceDelay), nil)
}

func (s *simulation) countDirectMoves(drainedID identity.NodeID, returned *machine) {
	for group := range s.view.GroupsOnNode(returned.getNodeID()) {
		if group.Move.Remove.NodeID == drainedID && group.Move.Add.NodeID == returned.getNodeID() {
			s.addCount(countDirectMoveFault)
		}
	}
}

func (s *simulation) executeRequest(request controller.Request) {
	o := s.operator
	s.waitForStep("the operator's request", func() bool { return o.request == nil })
	o.request = &request
	o.sendRequest()
	s.waitForStep("the campaign's request", func() bool { return o.request != &request })
}

// waitForStep returns at the event that makes isDone true. The clients pause during a long step
// if the scenario's flow control window is so small that a learner may never reach its leader.
// An isolation lasts for the whole campaign, unless a group on that node is too small for a quorum without it.
func (s *simulation) waitForStep(description string, isDone func() bool) {
	if s.runUntil(maxOutageTime, isDone) {
		return
	}
	s.isConverging = s.scenario.mayOverloadLearner()
	for group := range s.view.GroupsOnNode(s.faultyNodeID) {
		if len(group.Voters) < minTolerantVoterCount {
			s.fabric.Heal()
		}
	}
	if !s.runUntil(convergenceTimeout, isDone) {
		reportViolation(checkCampaign, "%s has not finished after %v", description, maxOutageTime+convergenceTimeout)
	}
	s.isConverging = false
}

// fullCopies says that voterCount voters have synced a group's log up to index. Every open move
// of the group started later, so the copy that it makes includes that index.
type fullCopies struct {
	index      raft.Index
	voterCount int
}

// auditFullCopies checks each group, and raises its expectation while it has no open move.
func (s *simulation) auditFullCopies() {
	if s.fullCopies == nil {
		return
	}
	for group := range s.view.Groups() {
		if !group.IsCreating {
			s.checkFullCopies(s.histories[group.ID])
			s.recordFullCopies(group)
		}
	}
}

func (s *simulation) recordFullCopies(group metadata.Group) {
	h := s.histories[group.ID]
	if !group.IsMoving() && len(s.listHolders(group.Voters, h, h.getLastIndex())) == len(group.Voters) {
		s.fullCopies[group.ID] = fullCopies{h.getLastIndex(), len(group.Voters)}
	}
}

// checkFullCopies also runs at the commit of each configuration, whose outgoing voters do not count.
func (s *simulation) checkFullCopies(h *history) {
	expected, exists := s.fullCopies[h.groupID]
	if !exists {
		return
	}
	s.addCount(countFullCopies)
	if holders := s.listHolders(h.configuration.Voters, h, expected.index); len(holders) < expected.voterCount {
		reportViolation(checkCampaign, "entry %d of group %d: expected %d voters that have synced it, actual %v of %v",
			expected.index, h.groupID, expected.voterCount, holders, h.configuration.Voters)
	}
}
