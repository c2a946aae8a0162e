package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// maxExamples bounds the names in one sentence of Status.Blockers, and the sentences
// that placement contributes.
const maxExamples = 8

// survey turns observations of nodes and leaders into a Status.
type survey struct {
	view          *metadata.View
	nodes         map[identity.NodeID]*surveyedNode // exactly the nodes of view
	leaders       map[identity.GroupID]surveyedLeader
	writes        WriteStatus
	creatingCount int
	warnings      []string
	// offsetResetErr is offsetResets.lastErr, which only the controller leader knows.
	offsetResetErr error

	awaitedNodes, withoutMajority, fullNodes, outOfSpace, resetting          findings
	leaderless, underReplicated, reconfiguring, misplacedLeaders, unreported findings
	unreachableNodes, unhealthyNodes, unconfirmedNodes, retiringNodes        findings
	damagedReplicas, truncatedReplicas, belowMinQuorum, lostObjects          findings
	throttled, laggingNodes, unfilledNodes                                   findings
}

type surveyedNode struct {
	NodeStatus
	// isConfirmed means that the node's replicas count as live.
	isConfirmed bool
	// isAwaited means that a leaderless group needs this node, because its other voters may be recovering.
	isAwaited bool
	// recoveringGroupIDs is that of NodeHealth, or nil if it is unknown.
	recoveringGroupIDs *[]identity.GroupID
	// health is that of a live node.
	health       health.State
	healthReason string
	isDiskFull   bool
	isLagging    bool
}

type surveyedLeader struct {
	GroupHealth
	nodeID identity.NodeID
}

// findings counts the groups or nodes that share one problem, and names the first few.
type findings struct {
	count    int
	examples []string
}

func (f *findings) add(format string, arguments ...any) {
	if f.count++; f.count <= maxExamples {
		f.examples = append(f.examples, fmt.Sprintf(format, arguments...))
	}
}

// describe returns one sentence, or none if nothing was found.
func (f *findings) describe(subject string) []string {
	if f.count == 0 {
		return nil
	}
	sentence := fmt.Sprintf("%s: %s", subject, strings.Join(f.examples, ", "))
	if omittedCount := f.count - len(f.examples); omittedCount > 0 {
		sentence += fmt.Sprintf(" and %d more", omittedCount)
	}
	return []string{sentence}
}

func newSurvey(view *metadata.View, soft SoftState) *survey {
	s := &survey{view: view, nodes: map[identity.NodeID]*surveyedNode{}, leaders: map[identity.GroupID]surveyedLeader{}}
	for node := range view.Nodes() {
		s.nodes[node.ID] = &surveyedNode{NodeStatus: newNodeStatus(view, soft, node)}
	}
	return s
}

func newNodeStatus(view *metadata.View, soft SoftState, node metadata.Node) NodeStatus {
	return NodeStatus{
		ID: node.ID, Name: node.Name, Zone: node.Zone, BrokerID: node.BrokerID, State: DescribeNodeState(view, node),
		ReplicaCount: view.CountReplicas(node.ID), Addresses: soft.GetAddresses(node.ID),
		MaintenanceEndUnixMillis: node.MaintenanceEndUnixMillis,
	}
}

func compareNodeStatuses(left, right NodeStatus) int {
	return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(right.ID, left.ID))
}

// recordLeader keeps, of the confirmed nodes that claim a group, the one with the highest term.
func (s *survey) recordLeader(nodeID identity.NodeID, group GroupHealth) {
	if node := s.nodes[nodeID]; node != nil && node.isConfirmed && group.Term > s.leaders[group.GroupID].Term {
		s.leaders[group.GroupID] = surveyedLeader{GroupHealth: group, nodeID: nodeID}
	}
}

// summarize counts what plan would start as in progress. Otherwise the cluster would
// look healthy between a request and its first move, and between two moves.
func (s *survey) summarize(plan placement.Plan) Status {
	plannedMoves, plannedLeaders := map[identity.GroupID]bool{}, map[identity.GroupID]bool{}
	for _, operation := range plan.Operations {
		switch {
		case operation.OpenMove != nil:
			plannedMoves[operation.OpenMove.GroupID] = true
			s.markAwaitingReplicas(operation.OpenMove.Add)
		case operation.SetPreferredLeader != nil:
			plannedLeaders[operation.SetPreferredLeader.GroupID] = true
		case operation.RetireNode != nil:
			s.addNode(&s.retiringNodes, operation.RetireNode.NodeID)
		}
	}
	for _, nodeID := range plan.UnfilledNodeIDs {
		if s.markAwaitingReplicas(nodeID); s.view.Settings.RefillDelayMillis > 0 {
			s.addNode(&s.unfilledNodes, nodeID)
		}
	}
	for group := range s.view.Groups() {
		s.markAwaitingReplicas(group.Move.Add.NodeID)
		s.inspectGroup(group, plan.InternalReplicaCount, plannedMoves[group.ID], plannedLeaders[group.ID])
	}
	status := Status{
		ClusterID:                 s.view.ClusterID,
		ViewVersion:               s.view.Version,
		GroupCount:                s.view.CountGroups(),
		LeaderlessGroupCount:      s.leaderless.count,
		UnderReplicatedGroupCount: s.underReplicated.count,
		ReconfiguringGroupCount:   s.reconfiguring.count,
		CreatingGroupCount:        s.creatingCount,
		LostObjectCount:           s.lostObjects.count,
		Nodes:                     s.inspectNodes(),
		Writes:                    s.writes,
	}
	status.Warnings = append(append(s.describeUnhealthyNodes(status.Nodes), describeClocks(status.Nodes)...), s.warnings...)
	status.Warnings = slices.Concat(status.Warnings,
		s.laggingNodes.describe("nodes that cannot keep up with the producers of their partitions"),
		s.throttled.describe("partitions whose appends are throttled until a required move has caught up"))
	s.evaluateConditions(&status, plan)
	return status
}

// markAwaitingReplicas accepts a zero nodeID.
func (s *survey) markAwaitingReplicas(nodeID identity.NodeID) {
	if node := s.nodes[nodeID]; node != nil {
		node.IsAwaitingReplicas = true
	}
}

func (s *survey) inspectGroup(group metadata.Group, internalReplicaCount int, isMovePlanned, isLeaderPlanned bool) {
	topic, _ := s.view.GetTopicByID(group.TopicID)
	targetCount := topic.Settings.ReplicaCount
	if topic.IsInternal() {
		targetCount = internalReplicaCount
	}
	healthyCount, failedCount := 0, 0
	for _, voter := range group.Voters {
		if node := s.nodes[voter.NodeID]; node.isConfirmed {
			healthyCount++
			if node.health.IsFailed() {
				failedCount++
			}
		}
	}
	// A leader that has lost its quorum may not have noticed yet. During a move its
	// voters may already differ from those of the view.
	leader, hasLeader := s.leaders[group.ID]
	hasLeader = hasLeader && (group.IsMoving() || 2*healthyCount > len(group.Voters))
	needsOffsetReset := s.view.NeedsOffsetReset(group.ID)
	if hasLeader && needsOffsetReset {
		s.addGroup(&s.resetting, group)
	}
	if group.IsCreating {
		s.creatingCount++
	} else if !topic.IsInternal() && !topic.IsDeleting {
		isBelowMinQuorum := group.GetQuorumSize() < topic.Settings.MinQuorumSize
		if isBelowMinQuorum {
			s.addGroup(&s.belowMinQuorum, group)
		}
		s.writes.addPartition(hasLeader && !needsOffsetReset, leader.IsOutOfSpace, isBelowMinQuorum)
	}
	if hasLeader {
		s.nodes[leader.nodeID].LeaderCount++
		healthyCount = min(healthyCount-failedCount, leader.HealthyVoterCount)
		if leader.Warning != "" && len(s.warnings) < maxExamples && !slices.Contains(s.warnings, leader.Warning) {
			s.warnings = append(s.warnings, leader.Warning)
		}
		if leader.MaxBytesPerSecond > 0 {
			s.throttled.add("%s/%d (%s/s)", topic.Name, group.Partition, humanize.IBytes(uint64(leader.MaxBytesPerSecond)))
		}
		if leader.IsOutOfSpace {
			s.addGroup(&s.outOfSpace, group)
		}
	} else {
		s.addGroup(&s.leaderless, group)
		s.explainMissingLeader(group)
	}
	if healthyCount < max(targetCount, len(group.Voters)) {
		s.addGroup(&s.underReplicated, group)
	}
	if group.IsCreating || group.IsMoving() || topic.IsDeleting || isMovePlanned {
		s.addGroup(&s.reconfiguring, group)
	}
	if (leader.nodeID != group.PreferredLeader && !leader.IsPreferredLeaderDegraded) || isLeaderPlanned {
		s.addGroup(&s.misplacedLeaders, group)
	}
}

// explainMissingLeader records the cause, unless the group can elect a leader or placement replaces it.
func (s *survey) explainMissingLeader(group metadata.Group) {
	isConfirmed := func(member identity.Member) bool { return s.nodes[member.NodeID].isConfirmed }
	isProven := func(member identity.Member) bool {
		node := s.nodes[member.NodeID]
		if !node.isConfirmed || node.recoveringGroupIDs == nil {
			return false
		}
		_, isRecovering := slices.BinarySearch(*node.recoveringGroupIDs, group.ID)
		return !isRecovering
	}
	switch {
	case group.IsCreating:
	case !hasQuorum(group, isConfirmed):
		s.addGroup(&s.withoutMajority, group)
	case !hasQuorum(group, isProven):
		for member := range group.Members() {
			node := s.nodes[member.NodeID]
			node.isAwaited = !node.IsLive
		}
	}
}

func (s *survey) addGroup(list *findings, group metadata.Group) {
	topic, _ := s.view.GetTopicByID(group.TopicID)
	list.add("%s/%d", topic.Name, group.Partition)
}

func (s *survey) addNode(list *findings, nodeID identity.NodeID) {
	list.add("%s (ID %d)", s.nodes[nodeID].Name, nodeID)
}

func (s *survey) inspectNodes() []NodeStatus {
	statuses := make([]NodeStatus, 0, len(s.nodes))
	for row := range s.view.Nodes() {
		node := s.nodes[row.ID]
		switch {
		case node.health.IsFailed():
			if node.ReplicaCount > 0 {
				s.addNode(&s.unhealthyNodes, row.ID)
			}
		case node.IsLive && !node.isConfirmed, node.health == health.Unverified:
			s.addNode(&s.unconfirmedNodes, row.ID)
		case !node.IsLive && node.ReplicaCount > 0:
			s.addNode(&s.unreachableNodes, row.ID)
		}
		if node.health > health.Unverified {
			node.Problems = append(node.Problems, node.health.String())
		}
		if node.IsLive && node.isDiskFull {
			s.addNode(&s.fullNodes, row.ID)
			node.Problems = append(node.Problems, ProblemDiskFull)
		}
		if node.IsLive && node.isLagging {
			s.addNode(&s.laggingNodes, row.ID)
			node.Problems = append(node.Problems, ProblemLagging)
		}
		if clustertime.IsSkewed(node.Clock.Skew) {
			node.Problems = append(node.Problems, ProblemClockSkew)
		}
		if node.isAwaited {
			s.addNode(&s.awaitedNodes, row.ID)
		}
		statuses = append(statuses, node.NodeStatus)
	}
	slices.SortFunc(statuses, compareNodeStatuses)
	return statuses
}

func (s *survey) evaluateConditions(status *Status, plan placement.Plan) {
	status.Blockers = slices.Concat(
		s.unreachableNodes.describe("unreachable nodes that hold replicas"),
		s.unhealthyNodes.describe("unhealthy nodes that hold replicas"),
		s.unconfirmedNodes.describe("nodes that have not answered yet"),
		s.leaderless.describe("groups without a leader"),
		s.withoutMajority.describe("groups without a majority (start their nodes or, if those are lost for good, run `churnlog recover plan`)"),
		describeIncompleteRecovery(s.view),
		s.awaitedNodes.describe("nodes that these groups need if their other voters have rebooted (see `churnlog recover trust-disk --help`)"),
		s.describeOffsetResets(),
		s.truncatedReplicas.describe("replicas that may have lost records to a restore or a damaged WAL (run `churnlog recover plan`)"),
		s.damagedReplicas.describe("replicas with damaged segments (if no other replica repairs them, restore a backup or trim the damaged records)"),
		s.lostObjects.describe("partitions with a missing or damaged object in remote storage"),
		s.outOfSpace.describe("partitions that refuse appends for lack of disk space"),
		s.belowMinQuorum.describe("partitions that refuse appends with acks=all (add nodes, or lower their topic's min.insync.replicas with a Kafka admin client)"),
		s.underReplicated.describe("groups with too few live, caught-up voters"),
		s.reconfiguring.describe("groups that are being created, moved or deleted"),
		s.retiringNodes.describe("nodes that are being retired"),
	)
	status.IsAvailable, status.IsHealthy = s.leaderless.count+s.resetting.count == 0, len(status.Blockers) == 0
	status.Blockers = append(status.Blockers,
		s.fullNodes.describe("nodes with a full disk, which can stop appends (shorten retention, grow the disk or drain the node)")...)
	for _, blocker := range plan.Blockers[:min(len(plan.Blockers), maxExamples)] {
		status.Blockers = append(status.Blockers, blocker.String())
	}
	if status.IsHealthy {
		status.Blockers = slices.Concat(status.Blockers,
			s.unfilledNodes.describe("new nodes that wait for a drain, or for the end of refill-delay"),
			s.misplacedLeaders.describe("groups whose leadership has yet to move"),
			s.unreported.describe("groups whose size and load have yet to be reported"))
	}
	status.IsBalanced = len(status.Blockers) == 0
}
