package placement

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// slackDivisor is the ratio of the mean replica count to clusterModel.slack.
const slackDivisor = 8

// clusterModel is the cluster as it will be once all open and planned moves have closed. Each pass changes it in turn.
type clusterModel struct {
	view               *metadata.View
	limits             Limits
	controllerLeaderID identity.NodeID

	nodes        []*node
	nodesByID    map[identity.NodeID]*node
	nodesByCount countOrder
	zones        []*zone
	groups       []*group
	topics       map[identity.Token]*topic

	// stayingNodeCount counts the nodes that are not leaving. Means are taken over
	// those, so a restart changes no threshold.
	stayingNodeCount int
	// totalReplicaCount includes the replicas that are about to be created.
	totalReplicaCount int
	// slack is by how much more than 1 the replica counts of two nodes may differ.
	slack          int
	hasUnknownLoad bool
	// isLimitedByZones means that a fourth internal voter, which tolerates no further failure, would make one zone necessary.
	isLimitedByZones bool

	disks    diskModel
	failures failureModel
	peers    peerIndex
	traffic  trafficModel
	builder  planBuilder
}

// newClusterModel builds the model. It also plans aborts, because they decide how open moves are modeled.
func newClusterModel(input Input) *clusterModel {
	p := &clusterModel{
		view: input.View, limits: input.Limits, controllerLeaderID: input.ControllerLeaderID, topics: map[identity.Token]*topic{},
		disks: newDiskModel(input.View.Settings, input.Limits), builder: newPlanBuilder(input.View, input.Limits),
		peers: peerIndex{nodeCount: input.View.CountNodes(), softLimit: input.Limits.SoftPeerLimit},
	}
	p.loadNodes(input.GetNodeStatus)
	p.loadGroups(input.GetGroupLoad)
	p.traffic.markWarmPartitions(p.nodes, p.groups, p.stayingNodeCount)
	p.markControllerLeader()
	p.markRefillingNodes()
	p.computeShares(0)
	p.nodesByCount = newCountOrder(p.nodes)
	for _, g := range p.groups {
		if g.row.IsMoving() {
			p.loadOpenMove(g)
		}
	}
	p.disks.measureFill(p.nodes)
	for _, g := range p.groups {
		p.preferWorkingLinks(g)
	}
	return p
}

// computeShares sets the totals and shares of a cluster that is about to gain newReplicaCount replicas.
func (p *clusterModel) computeShares(newReplicaCount int) {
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

// isSmall reports whether no node can exceed the soft limit on peers.
func (p *clusterModel) isSmall() bool { return p.stayingNodeCount <= p.limits.SoftPeerLimit+1 }

func (p *clusterModel) loadNodes(getStatus func(identity.NodeID) NodeStatus) {
	nodes := make([]node, 0, p.view.CountNodes())
	p.nodesByID = make(map[identity.NodeID]*node, cap(nodes))
	zonesByName := map[string]*zone{}
	for row := range p.view.Nodes() {
		if zonesByName[row.Zone] == nil {
			zonesByName[row.Zone] = &zone{name: row.Zone}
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
	p.failures = failureModel{view: p.view, limits: p.limits, nodes: p.nodes, nodesByID: p.nodesByID, zones: p.zones}
	p.failures.classifyDownNodes()
	p.builder.plan.OutageNodeIDs = p.failures.outageNodeIDs
	internalHostCount, deadHostCount := 0, 0
	for _, n := range p.nodes {
		n.isTarget = p.disks.isTarget(n)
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
	p.builder.plan.InternalReplicaCount = max(1, min(internalHostCount, metadata.InternalReplicaCount))
	if count := p.builder.plan.InternalReplicaCount; count == minTolerantVoterCount+1 && !p.canSurviveZoneLoss(count) && p.canSurviveZoneLoss(minTolerantVoterCount) {
		p.builder.plan.InternalReplicaCount, p.isLimitedByZones = minTolerantVoterCount, true
	}
}

func (p *clusterModel) loadGroups(getLoad func(identity.GroupID) GroupLoad) {
	groups := make([]group, 0, p.view.CountGroups())
	p.groups = make([]*group, 0, cap(groups))
	var topicRow metadata.Topic
	var t *topic
	members := make([]*node, 0, p.countMemberSlots())
	for row := range p.view.SharedGroups() {
		if t == nil || topicRow.ID != row.TopicID {
			if topicRow, _ = p.view.GetTopicByID(row.TopicID); topicRow.IsDeleting {
				t = nil
				continue // sealing needs the same quorum as a move, and frees all replicas
			}
			if t = p.getTopic(row.TopicID, len(topicRow.Groups)*len(row.Voters)); t.replicaCount == 0 {
				t.replicaCount, t.groups = p.resizeTopic(topicRow), make([]*group, 0, len(topicRow.Groups))
			}
		}
		groups = append(groups, group{
			topic: t, isInternal: topicRow.IsInternal(), targetVoterCount: t.replicaCount, GroupLoad: getLoad(row.ID), row: row,
			hasRemoteStorage: topicRow.Settings.Remote.IsEnabled, leaderZone: topicRow.Settings.LeaderZone,
		})
		g := &groups[len(groups)-1]
		if g.isInternal {
			g.targetVoterCount = p.builder.plan.InternalReplicaCount
		}
		p.hasUnknownLoad = p.hasUnknownLoad || g.IsUnknown && !row.IsCreating
		g.topic.totalReplicaCount += len(row.Voters)
		end := len(members) + len(row.Voters)
		g.members, members = members[len(members):end:end], members[:end]
		p.loadMembers(g)
		p.groups, g.topic.groups = append(p.groups, g), append(g.topic.groups, g)
	}
}

func (p *clusterModel) countMemberSlots() (count int) {
	for _, n := range p.nodes {
		count += p.view.CountReplicas(n.id)
	}
	return count
}

func (p *clusterModel) loadMembers(g *group) {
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
