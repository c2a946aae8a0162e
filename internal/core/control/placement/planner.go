package placement

import (
	"cmp"
	"slices"
	"sort"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// maxMovesPerPlan bounds the planning time and the size of the command.
	maxMovesPerPlan = 512
	// groupsPerLimit is the number of groups to which the limits on the count of moves apply unscaled.
	groupsPerLimit = 5000
	// slackDivisor is the ratio of the mean replica count to planner.slack.
	slackDivisor = 8
)

type planner struct {
	view                *metadata.View
	limits              Limits
	plan                Plan
	maxPlannedMoveCount int

	controllerLeaderID identity.NodeID
	// diskScale is the ratio of the cluster's disk limit to the default. It multiplies each disk threshold.
	diskScale float64

	nodes     []*node
	nodesByID map[identity.NodeID]*node
	zones     []*zone
	groups    []*group
	topics    map[identity.Token]*topic
	// nodesByCount holds the nodes in service, by ascending replica count.
	nodesByCount []*node
	// visitCount is the number of calls of visitPeers.
	visitCount int

	// stayingNodeCount counts the nodes that are not leaving. Means are taken over
	// those, so a restart changes no threshold.
	stayingNodeCount int
	// totalReplicaCount includes the replicas that are about to be created.
	totalReplicaCount int
	// fixedReplicaCount counts the replicas of node.fixedGroups, without those of the controller group.
	fixedReplicaCount int
	// slack is by how much more than 1 the replica counts of two nodes may differ.
	slack                 int
	hasUnknownLoad        bool
	isOutage              bool
	replacesLaggingVoters bool
	// isLimitedByZones means that a fourth internal voter, which tolerates no further failure, would make one zone necessary.
	isLimitedByZones bool

	meanLeaderLoad, meanWriteLoad, hotBytesPerSecond float64
	// meanReplicaFill is the part of meanFill that is due to replicas.
	meanFill, meanReplicaFill float64

	// hasOpenMoves and openRepairCount include planned moves.
	hasOpenMoves                      bool
	openRepairCount, plannedMoveCount int
	// hasBacklog means that a limit postponed a move that outranks balancing.
	hasBacklog     bool
	blockerIndexes map[blockerKey]int
}

// PlanChanges returns the next step toward a balanced cluster.
//
// Planning converges. Apart from the moves that operators and failures require, each
// change strictly improves one of these measures and worsens no earlier one: zone
// spread, then the variance over nodes of replicas within each topic, all replicas, bytes or write load,
// leaders within each topic, all leaders and leader load.
// The exceptions are nodes that are nearly full, are strained or lead a hot partition. They shed
// replicas or leaders above one threshold, and accept them only below a lower one.
func PlanChanges(input Input) Plan {
	p := newPlanner(input)
	p.retireNodes()
	p.replaceCreatingGroups()
	p.planSuccessions()
	p.evacuateLeaders() // the new leaders determine which targets add no follower
	p.planRequiredMoves()
	if !p.view.Settings.IsRebalancing {
		p.evacuateLeaders()
		p.emitLeaders()
		return p.plan
	}
	p.relieveDisks()
	p.spreadZones()
	// Balancing before a backlog has its targets would fill the same nodes twice.
	if !p.hasBacklog {
		p.balanceReplicaCounts()
		p.balanceTopics()
	}
	if !p.hasOpenMoves && !p.hasUnknownLoad {
		p.balanceReplicaWeights()
	}
	p.evacuateLeaders()
	p.relieveStrainedLeaders()
	p.balanceLeaderCounts()
	if !p.hasUnknownLoad {
		p.balanceLeaderLoad()
		p.relieveHotLeaders()
	}
	p.emitLeaders()
	p.plan.UnfilledNodeIDs = p.listUnfilledNodes()
	return p.plan
}

// newPlanner builds the model. It also plans aborts, because they decide how open moves are modeled.
func newPlanner(input Input) *planner {
	p := &planner{view: input.View, limits: input.Limits, topics: map[identity.Token]*topic{}, blockerIndexes: map[blockerKey]int{}}
	p.controllerLeaderID = input.ControllerLeaderID
	p.diskScale = float64(input.View.Settings.DiskLimitPercent) / float64(metadata.DefaultSettings().DiskLimitPercent)
	p.scaleMoveLimits()
	p.loadNodes(input.GetNodeStatus)
	p.loadGroups(input.GetGroupLoad)
	p.markWarmPartitions()
	p.markControllerLeader()
	p.markRefillingNodes()
	p.computeShares(0)
	for _, n := range p.nodes {
		if n.isInService() {
			p.nodesByCount = append(p.nodesByCount, n)
		}
	}
	slices.SortFunc(p.nodesByCount, func(a, b *node) int { return cmp.Or(a.countReplicas()-b.countReplicas(), a.index-b.index) })
	for i, n := range p.nodesByCount {
		n.countIndex = i
	}
	for _, g := range p.groups {
		if g.row.IsMoving() {
			p.loadOpenMove(g)
		}
	}
	p.measureFill()
	for _, g := range p.groups {
		p.preferWorkingLinks(g)
	}
	return p
}

// computeShares sets the totals and shares of a cluster that is about to gain newReplicaCount replicas.
func (p *planner) computeShares(newReplicaCount int) {
	for _, z := range p.zones {
		z.countNodes(float64(newReplicaCount) / float64(max(1, p.stayingNodeCount)))
	}
	p.totalReplicaCount = newReplicaCount
	for _, n := range p.nodes {
		p.totalReplicaCount += n.countReplicas()
	}
	// Slack is only spent on avoiding new peers, which a small cluster never needs.
	if !p.isSmall() {
		p.slack = p.totalReplicaCount / p.stayingNodeCount / slackDivisor
	}
}

func (p *planner) isTarget(n *node) bool {
	return n.isInService() && n.isDiskWithin(p.diskScale*p.limits.MaxDiskFraction, 0)
}

// scaleMoveLimits lets a plan open more moves in a larger cluster. Its cost grows with the
// number of groups, so that per move stays constant. The limit on bytes still applies.
func (p *planner) scaleMoveLimits() {
	scale := max(1, p.view.CountGroups()/groupsPerLimit)
	p.maxPlannedMoveCount = max(maxMovesPerPlan, scale*p.limits.MaxOutgoingMoves)
	p.limits.MaxIncomingMoves *= scale
	p.limits.MaxOutgoingMoves *= scale
}

// isSmall reports whether no node can exceed the soft limit on peers.
func (p *planner) isSmall() bool { return p.stayingNodeCount <= p.limits.SoftPeerLimit+1 }

func (p *planner) loadNodes(getStatus func(identity.NodeID) NodeStatus) {
	nodes := make([]node, 0, p.view.CountNodes())
	p.nodesByID = make(map[identity.NodeID]*node, cap(nodes))
	zonesByName := map[string]*zone{}
	for row := range p.view.Nodes() {
		if zonesByName[row.Zone] == nil {
			zonesByName[row.Zone] = &zone{}
			p.zones = append(p.zones, zonesByName[row.Zone])
		}
		nodes = append(nodes, node{
			index: len(nodes), zone: zonesByName[row.Zone], groups: make([]*group, 0, p.view.CountReplicas(row.ID)),
			id: row.ID, name: row.Name, state: row.State, version: row.Version, NodeStatus: getStatus(row.ID),
		})
		n := &nodes[len(nodes)-1]
		n.isInMaintenance = row.IsInMaintenance()
		p.nodes, n.zone.nodes = append(p.nodes, n), append(n.zone.nodes, n)
		p.nodesByID[row.ID] = n
	}
	p.classifyDownNodes()
	internalHostCount, deadHostCount := 0, 0
	for _, n := range p.nodes {
		n.isTarget = p.isTarget(n)
		if !n.isLeaving {
			p.stayingNodeCount++
		}
		if n.state == metadata.NodeActive && (p.view.CountReplicas(n.id) > 0 || !n.isDownFor(p.limits.CreationTimeout)) {
			internalHostCount++
			deadHostCount += int(penalizeIf(n.isLeaving))
		}
	}
	// A dead voter only raises the quorum, unless the group would otherwise be too small to tolerate a failure after its return.
	internalHostCount = max(internalHostCount-deadHostCount, min(internalHostCount, minTolerantVoterCount))
	p.plan.InternalReplicaCount = max(1, min(internalHostCount, metadata.InternalReplicaCount))
	if count := p.plan.InternalReplicaCount; count == minTolerantVoterCount+1 && !p.canSurviveZoneLoss(count) && p.canSurviveZoneLoss(minTolerantVoterCount) {
		p.plan.InternalReplicaCount, p.isLimitedByZones = minTolerantVoterCount, true
	}
}

func (p *planner) loadGroups(getLoad func(identity.GroupID) GroupLoad) {
	groups := make([]group, 0, p.view.CountGroups())
	p.groups = make([]*group, 0, cap(groups))
	var topic metadata.Topic
	for row := range p.view.Groups() {
		if topic.Name == "" || topic.ID != row.TopicID {
			topic, _ = p.view.GetTopicByID(row.TopicID)
		}
		if topic.IsDeleting {
			continue // sealing needs the same quorum as a move, and frees all replicas
		}
		t := p.getTopic(row.TopicID)
		if t.replicaCount == 0 {
			t.replicaCount = p.resizeTopic(topic)
		}
		groups = append(groups, group{
			topic: t, isInternal: topic.IsInternal(), targetVoterCount: t.replicaCount, GroupLoad: getLoad(row.ID), row: row,
			hasRemoteStorage: topic.Settings.Remote.IsEnabled,
		})
		g := &groups[len(groups)-1]
		if g.isInternal {
			g.targetVoterCount = p.plan.InternalReplicaCount
		}
		p.hasUnknownLoad = p.hasUnknownLoad || g.IsUnknown && !row.IsCreating
		g.topic.totalReplicaCount += len(row.Voters)
		p.loadMembers(g)
		p.groups = append(p.groups, g)
	}
}

func (p *planner) loadMembers(g *group) {
	g.members = make([]*node, len(g.row.Voters))
	g.quorumMargin = -(len(g.members)/2 + 1)
	for i, voter := range g.row.Voters {
		g.members[i] = p.nodesByID[voter.NodeID]
		if g.members[i].IsLive {
			g.quorumMargin++
			continue
		}
		g.downVoters = append(g.downVoters, g.members[i])
		if g.members[i].isUnhealthy() && !g.members[i].Reachability.IsCutOffFrom(g.row.Voters, voter.NodeID) {
			g.unhealthyVoterCount++
		}
	}
	g.markDisconnectedVoters()
	g.setLeader(p.nodesByID[g.row.PreferredLeader])
	g.isTransferable = !g.row.IsCreating
	g.isMovable = !g.row.IsCreating && !g.row.IsMoving() && !g.IsUnknown && !raft.EndangersQuorum(len(g.members), len(g.downVoters))
	for _, member := range g.members {
		member.addGroup(g)
		member.sizeBytes += g.SizeBytes
		member.writeLoad += g.BytesPerSecond
	}
}

func (p *planner) loadPeers(n *node) {
	if n.sharedCounts != nil {
		return
	}
	n.sharedCounts = make([]int32, len(p.nodes))
	for _, g := range slices.Concat(n.fixedGroups, n.groups) {
		for _, member := range g.members {
			n.addSharedCount(member, 1)
		}
	}
}

func (p *planner) addMember(g *group, n *node) {
	// Swapping n with the last node of the same count keeps p.nodesByCount sorted.
	if n.isInService() {
		p.swapNodes(n.countIndex, p.countNodesBelow(n.countReplicas()+1)-1)
	}
	g.addMember(n)
	accountMember(g, n, 1)
}

func (p *planner) removeMember(g *group, n *node) {
	if n.isInService() {
		p.swapNodes(n.countIndex, p.countNodesBelow(n.countReplicas()))
	}
	g.removeMember(n)
	accountMember(g, n, -1)
}

func accountMember(g *group, n *node, sign int32) {
	n.sizeBytes += int64(sign) * g.SizeBytes
	n.writeLoad += float64(sign) * g.BytesPerSecond
	for _, member := range g.members {
		member.addSharedCount(n, sign)
		n.addSharedCount(member, sign)
	}
}

func (p *planner) countNodesBelow(replicaCount int) int {
	return sort.Search(len(p.nodesByCount), func(i int) bool { return p.nodesByCount[i].countReplicas() >= replicaCount })
}

func (p *planner) swapNodes(i, j int) {
	p.nodesByCount[i], p.nodesByCount[j] = p.nodesByCount[j], p.nodesByCount[i]
	p.nodesByCount[i].countIndex, p.nodesByCount[j].countIndex = i, j
}

func (p *planner) emitOperation(operation metadata.Operation) {
	p.plan.Operations = append(p.plan.Operations, operation)
}
