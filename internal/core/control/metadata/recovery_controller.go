package metadata

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// A new History skips at least this many values of each counter. The previous controller
// may have issued some in entries that are lost, and issues more if its majority returns.
const (
	nodeIDGap  = 1_000_000
	counterGap = 1_000_000_000
)

// GetPosition identifies v, which may be nil, across histories.
func (v *View) GetPosition() identity.ViewPosition {
	if v == nil {
		return identity.ViewPosition{}
	}
	return identity.ViewPosition{History: v.History, Version: v.Version}
}

// GroupOverride is a GroupRestart at the start of a History.
type GroupOverride struct {
	GroupID identity.GroupID
	// Voters may be retired. If there are none, the group restarts empty.
	Voters []identity.Member
	Log    raft.LogSummary
	// IsRestartDeferred makes Voters the only members, but starts no generation. That is left to Recover.
	IsRestartDeferred bool
	// RemovedNodes are the retired nodes of Voters. They become members again, in state NodeRemoving.
	RemovedNodes []Node
	// UncommittedTail, if set, is the only change. Such an override follows any other of its group.
	UncommittedTail *UncommittedTail
	// SkippedTermCount, unless 0, is the only change, and applies to all groups. It needs version.ForkEpochs.
	SkippedTermCount uint32
}

// StartHistory returns the successor of v for a cluster that has lost its controller. It is
// the only view after the first that no Raft log has committed. founderID, a node of v that
// is not lost, becomes the only controller voter.
func (v *View) StartHistory(founderID identity.NodeID, lostNodeIDs []identity.NodeID, token identity.Token, overrides ...GroupOverride) *View {
	nodes := slices.Collect(v.Nodes())
	founderIndex := slices.IndexFunc(nodes, func(node Node) bool { return node.ID == founderID })

	t := beginTransaction(v, v.Version)
	t.History.RecoveryCount++
	t.History.BaseVersion, t.History.Token = v.Version, token
	v.markPendingOffsetResets(&t.History)
	if v.IsForking() {
		t.History.CompletedCount = t.History.RecoveryCount // a fork has no previous controller that could return
	}
	t.Version = skipCounter(v.Version, counterGap, founderIndex)
	t.LastNodeID = skipCounter(v.LastNodeID, nodeIDGap, founderIndex)
	t.LastGroupID = skipCounter(v.LastGroupID, counterGap, founderIndex)
	t.LastReplicaID = skipCounter(v.LastReplicaID, counterGap, founderIndex)
	t.advanceTopicEpoch(topicEpochGap)

	t.declareLost(lostNodeIDs, nodes[founderIndex])
	t.restartGroup(GroupRestart{GroupID: identity.ControllerGroupID, NodeIDs: []identity.NodeID{founderID}})
	for group := range v.Groups() {
		if group.ID != identity.ControllerGroupID {
			// The group may have served clients after a report that v lacks, so placement must not replace it.
			group.IsCreating = false
			t.writeGroup(t.openVoterQuery(group))
		}
	}
	for _, override := range overrides {
		t.overrideGroup(override)
	}
	return t.View
}

func (t *transaction) overrideGroup(override GroupOverride) {
	if override.SkippedTermCount != 0 {
		t.History.SkippedTermCount = override.SkippedTermCount
		return
	}
	if override.UncommittedTail != nil {
		t.addUncommittedTail(override.GroupID, override.UncommittedTail)
		return
	}
	for _, node := range override.RemovedNodes {
		if t.IsNodeRetired(node.ID) {
			node.State, node.BrokerID = NodeRemoving, t.findFreeBrokerID(nil)
			t.writeNode(node)
		}
	}
	group, _ := t.GetGroup(override.GroupID)
	if override.IsRestartDeferred {
		group.Voters, group.PreferredLeader, group.IsLeaderPinned = override.Voters, override.Voters[0].NodeID, false
		group.setMove(raft.Move{}, 0)
		t.writeGroup(t.openVoterQuery(group))
		return
	}
	if len(override.Voters) == 0 {
		override.Voters = []identity.Member{t.issueMember(group.PreferredLeader)}
	}
	t.startGeneration(group, override.Voters, override.Log)
	restarted, _ := t.GetGroup(group.ID)
	if _, isVoter := restarted.FindMember(group.PreferredLeader); isVoter {
		restarted.PreferredLeader, restarted.IsLeaderPinned = group.PreferredLeader, group.IsLeaderPinned
		t.writeGroup(restarted)
	}
}

// skipCounter gives each founder its own range, in case another one starts a History
// from the same node table.
func skipCounter[Counter ~uint64](last, gap Counter, founderIndex int) Counter {
	return (last/gap + 2 + Counter(founderIndex)) * gap
}

// openVoterQuery supersedes every move of the previous History with one that is already
// aborting. That changes no voter, and its report lists the actual voters, which differ
// from group.Voters if the group has carried out a move whose entries are lost.
func (t *transaction) openVoterQuery(group Group) Group {
	group.Move.Version, group.Move.IsAborting, group.MoveReason = t.Version, true, ReasonRecover
	return group
}

// closeRecoveryMove returns group with the voters of report. It removes those that the
// metadata never listed with one move each, and queries the voters again after each.
func (t *transaction) closeRecoveryMove(group Group, report *ReportGroup) Group {
	closed := closeMove(group, raft.MoveAborted)
	closed.UncommittedTails = finishTailResets(group.UncommittedTails)
	if group.IsRestarting() {
		return closed
	}
	if report.MoveOutcome == raft.MoveCompleted {
		return t.openVoterQuery(closed)
	}
	var voters []identity.Member
	for member := range group.Members() {
		if slices.Contains(report.Voters[:], member) {
			voters = append(voters, member)
		}
	}
	if len(voters) == 0 {
		return closed // no leader reports this, because it is one of them
	}
	if closed.Voters = voters; !slices.ContainsFunc(voters, func(voter identity.Member) bool { return voter.NodeID == closed.PreferredLeader }) {
		closed.PreferredLeader, closed.IsLeaderPinned = voters[0].NodeID, false
	}
	for _, voter := range report.Voters {
		if !voter.IsZero() && !slices.Contains(voters, voter) {
			closed.setMove(raft.Move{Version: t.Version, Remove: voter}, ReasonRecover)
		}
	}
	return closed
}

// NewGroupReport returns the report of a group whose committed configuration is committed.
func NewGroupReport(groupID identity.GroupID, committed raft.Configuration, isSealed bool) ReportGroup {
	report := ReportGroup{GroupID: groupID, MoveVersion: committed.MoveVersion, MoveOutcome: committed.MoveOutcome, IsSealed: isSealed}
	if committed.MoveOutcome == raft.MoveAborted {
		copy(report.Voters[:], committed.Voters)
	}
	return report
}
