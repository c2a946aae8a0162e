package simulation

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// maxSmallVoterCount is the largest group that tolerates no old disk.
const maxSmallVoterCount = 2

// lossExtent is how much a voter has lost. Each extent includes the lower ones.
type lossExtent int

const (
	lossOfNothing lossExtent = iota
	// lossOfProof means that the replica is, or will start as, recovering.
	lossOfProof
	// lossOfState means that it has lost synced writes and has not recovered yet.
	lossOfState
	// lossOfNode means that no disk holds its NodeID.
	lossOfNode
)

// canLose reports whether a loss on m is within the fault model. Every other fault is
// unlimited. In each configuration that a group has or is moving to:
//
//  1. At most a minority has lost state. Safety depends on this.
//  2. If a voter is gone for good, at most a minority is gone or recovering. Otherwise
//     the group needs all its voters, and so waits for an operator by design.
func (m *machine) canLose(extent lossExtent) bool {
	s := m.simulation
	if extent >= lossOfState && s.copyPair.includes(m) {
		return false
	}
	nodeID := m.getNodeID()
	for group := range s.view.GroupsOnNode(nodeID) {
		if !s.isLossTolerated(group, group.Voters, nodeID, extent) || !s.isLossTolerated(group, listTargetVoters(group), nodeID, extent) {
			return false
		}
	}
	return true
}

func (s *simulation) isLossTolerated(group metadata.Group, voters []identity.Member, nodeID identity.NodeID, extent lossExtent) bool {
	var voterCounts [lossOfNode + 1]int // of those that have lost at least that much
	for _, voter := range voters {
		voterExtent := s.getLossExtent(voter)
		if voter.NodeID == nodeID {
			voterExtent = max(voterExtent, extent)
		}
		for included := range voterExtent + 1 {
			voterCounts[included]++
		}
	}
	// The group may shrink before it notices the loss.
	minorityCount := (min(len(voters), s.operator.getMinReplicaCount(group)) - 1) / 2
	return voterCounts[lossOfState] <= minorityCount && (voterCounts[lossOfNode] == 0 || voterCounts[lossOfProof] <= minorityCount)
}

func (s *simulation) getLossExtent(member identity.Member) lossExtent {
	m, r := s.findMachine(member.NodeID), s.replicas[member.ReplicaID]
	switch {
	case m == nil:
		return lossOfNode
	case s.copyPair.includes(m), r != nil && (len(r.lostStates) > 0 || r.appliedIndex < r.copyEndIndex || r.isDamaged()):
		return lossOfState
	case m.isUnproven, m.process != nil && m.process.hasDiskError,
		m.disk.readDurableState(member.ReplicaID).State.HardState.IsRecovering:
		return lossOfProof
	default:
		return lossOfNothing
	}
}

// tryLosing prepares a change to the disk of m, if the fault model allows it: it records
// what the replicas have synced, stops the machine and schedules its restart.
func (m *machine) tryLosing(extent lossExtent) bool {
	if !m.canLose(extent) {
		return false
	}
	s := m.simulation
	nodeID := m.getNodeID()
	for group := range s.view.GroupsOnNode(nodeID) {
		member, _ := group.FindMember(nodeID)
		if r := s.replicas[member.ReplicaID]; r != nil && extent >= lossOfState {
			state := m.disk.readDurableState(member.ReplicaID).State
			state.Entries = slices.Clone(state.Entries)
			r.lostStates = append(r.lostStates, state)
		}
	}
	// After a kill the marker survives, and must expose the change.
	chooseOne(s.random, m.killProcess, m.cutPower)()
	m.isUnproven = true
	m.disk.resetInspector()
	m.scheduleRestart()
	return true
}
