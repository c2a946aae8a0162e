package placement

import (
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// The types in this file model the cluster as it will be once all open and planned
// moves have closed. They live for one call.

type zone struct {
	name  string
	nodes []*node
	// share is the number of replicas in the zone per node that is not leaving, rounded up.
	// It disregards open moves, so that an abort cannot change the reason for it.
	share int
	// targetCount is the number of nodes that are targets.
	targetCount int
	// isExhaustedDonor caches, by node index, that no replica of the node can move
	// into this zone. It is allocated on demand.
	isExhaustedDonor []bool
}

// countNodes sets z.targetCount and z.share, for a cluster whose nodes are about to gain newReplicasPerNode.
func (z *zone) countNodes(newReplicasPerNode float64) {
	stayingCount, replicaCount := 0, 0
	z.targetCount, z.isExhaustedDonor = 0, nil
	for _, n := range z.nodes {
		replicaCount += n.countReplicas()
		if !n.isLeaving {
			stayingCount++
		}
		if n.isTarget {
			z.targetCount++
		}
	}
	z.share = int(math.Ceil(float64(replicaCount)/float64(max(1, stayingCount)) + newReplicasPerNode))
}

type node struct {
	index int
	zone  *zone
	// isLeaving means that the node must lose all replicas: it is dead or not active.
	isLeaving bool
	// isLost means that it is down and not expected back.
	isLost bool
	// isTarget means that it may gain replicas: it is live, active and has disk space.
	isTarget bool
	// isInMaintenance means that it may stop at any time, and is not dead however long it is down.
	isInMaintenance bool
	// isRefilling holds from when the node is far below its share of replicas until the last move that fills it closes.
	isRefilling bool
	// successor is the refilling node that takes over the replicas of this leaving one, or nil.
	successor *node
	// successionVersion is the highest version of a successor and of the nodes that it succeeds, and otherwise 0.
	successionVersion uint64
	// isInheriting marks a successor that is to receive a replica whose move is not open yet.
	isInheriting bool

	// fixedGroups is empty except in the model of a creation, whose groups are the new ones.
	groups, fixedGroups []*group
	sizeBytes           int64
	leaderCount         int
	// writeLoad is the append rate of all its groups, and leaderLoad that of the partitions which it leads.
	writeLoad, leaderLoad float64
	// leadsController is set on the controller leader, if it avoids warm partitions.
	leadsController bool
	// warmLeaderCount and leadsUnknownLoad describe the partitions that the node leads.
	warmLeaderCount  int
	leadsUnknownLoad bool

	incomingMoveCount, outgoingMoveCount int
	// incomingBytes and outgoingBytes are what those moves have yet to copy.
	incomingBytes, outgoingBytes int64
	// releasedBytes is the whole size of the replicas that the outgoing moves remove.
	releasedBytes int64

	// peers lists the nodes that share a group with this one, and sharedCounts counts
	// those groups by node index. Both are nil until peerIndex.loadPeers.
	peers        []*node
	sharedCounts []int32
	// followerCounts is nil until countFollowedPartitions.
	followerCounts map[*node]int
	// countIndex is the node's index in the countOrder, if it is in service.
	countIndex int
	// lastVisit is the peerIndex.visitCount at which visitPeers last reached the node.
	lastVisit int

	id      identity.NodeID
	name    string
	state   metadata.NodeState
	version uint64
	NodeStatus
}

// getID returns 0 for a nil node.
func (n *node) getID() identity.NodeID {
	if n == nil {
		return 0
	}
	return n.id
}

func (n *node) countReplicas() int { return len(n.groups) + len(n.fixedGroups) }

func (n *node) isDownFor(timeout time.Duration) bool { return !n.IsLive && n.Downtime >= timeout }

// isReplaceable reports whether a move that replaces or drops a replica on n has a reason to continue.
func (n *node) isReplaceable() bool { return n.isLeaving || !n.IsLive && !n.isInMaintenance }

// isUnhealthy reports whether n runs, but is not live.
func (n *node) isUnhealthy() bool { return !n.Health.IsInService() }

// isInService reports whether n is live, active and not in maintenance.
func (n *node) isInService() bool { return n.IsLive && !n.isLeaving && !n.isInMaintenance }

// isDiskWithin reports whether disk usage plus addedBytes is at most maxFraction.
func (n *node) isDiskWithin(maxFraction float64, addedBytes int64) bool {
	return !n.IsDiskExhausted && (n.DiskCapacityBytes == 0 || float64(n.DiskUsedBytes+addedBytes) <= maxFraction*float64(n.DiskCapacityBytes))
}

// acceptsMoves reports whether n may receive copies, given the space.
func (n *node) acceptsMoves() bool { return !n.IsStalled && !n.IsDiskUnknown }

func (n *node) addGroup(g *group) {
	n.groups = append(n.groups, g)
	g.topic.addShare(n, 1, 0)
}

func (n *node) addSharedCount(peer *node, increment int32) {
	if n.sharedCounts == nil || peer == n {
		return
	}
	if n.sharedCounts[peer.index] == 0 {
		n.peers = append(n.peers, peer)
	}
	n.sharedCounts[peer.index] += increment
	if n.sharedCounts[peer.index] == 0 {
		n.peers = removeElement(n.peers, peer)
	}
}

type group struct {
	topic   *topic
	members []*node
	// An open or planned move removes donor, and adds the member learner, which cannot lead yet.
	donor, learner *node
	// plannedMove is the operation with which this plan opens a move, or nil.
	plannedMove *metadata.OpenMove
	// laterLearners are the members whose moves cannot be opened yet.
	laterLearners []*node
	// assignedNodes is nil unless an operator's assignment is in effect.
	assignedNodes []*node
	// leaderZone is the topic's, or empty.
	leaderZone string
	// leader is the preferred leader. It is nil only for a new group.
	leader *node
	// isMovable means that a move can be planned, and isTransferable that another
	// leader can be preferred.
	isMovable, isTransferable bool
	// isNew marks a group that is not in the view yet, so that moving it is
	// free. A replica stays on a successor, because the next plan would abort a move to another node.
	isNew            bool
	isInternal       bool
	hasRemoteStorage bool
	isWarm           bool
	targetVoterCount int
	// quorumMargin is the number of live voters beyond a majority.
	quorumMargin        int
	unhealthyVoterCount int
	// downVoters are the voters of row that are not live.
	downVoters []*node
	// disconnectedVoters is empty if a voter is live. needsWorkingLink means that they all have a working link to an eligible target.
	disconnectedVoters []*node
	needsWorkingLink   bool
	GroupLoad
	row *metadata.Group
}

// mayHaveQuorum reports whether a majority of the voters runs, healthy or not, and is not cut off from the others.
func (g *group) mayHaveQuorum() bool { return g.quorumMargin+g.unhealthyVoterCount >= 0 }

// isChanging reports whether g has an open, planned or later move.
func (g *group) isChanging() bool {
	return g.row.IsMoving() || g.donor != nil || len(g.laterLearners) > 0
}

func (g *group) hasMember(n *node) bool { return slices.Contains(g.members, n) }

// countInZone returns the number of members in z other than excluded, which may be nil.
func (g *group) countInZone(z *zone, excluded *node) int {
	count := 0
	for _, member := range g.members {
		if member.zone == z && member != excluded {
			count++
		}
	}
	return count
}

// keepsSpread reports whether moving the replica on source into z leaves the zone
// spread at least as good.
func (g *group) keepsSpread(source *node, z *zone) bool {
	return source.zone == z || g.countInZone(z, source) <= g.countInZone(source.zone, source)
}

// canRetarget reports whether the replica of g on member is only planned, so that moving it is free.
func (g *group) canRetarget(member *node) bool {
	return g.plannedMove != nil && member == g.learner && (g.donor == nil || g.donor.isLeaving || g.donor.isLost)
}

func (g *group) canMove(source, target *node) bool {
	return g.isMovable && !g.hasMember(target) && g.keepsSpread(source, target.zone)
}

func (g *group) canBeLedBy(member *node) bool {
	return member.isInService() && member != g.learner && !slices.Contains(g.laterLearners, member)
}

// minBusyIncomingBytes is the size of the open moves to a node from which it is busy.
const minBusyIncomingBytes = 32 << 20

// isBusy reports whether n receives copies that would delay the partitions it leads. A quorum
// hides a follower that a copy slows down, but not a leader.
func (n *node) isBusy() bool {
	return n.incomingBytes >= minBusyIncomingBytes || n.isRefilling && (n.incomingMoveCount > 0 || n.isInheriting)
}

// canRebalanceTo reports whether an optional change may make member the leader of g.
func (g *group) canRebalanceTo(member *node) bool {
	return g.canBeLedBy(member) && member.canLeadWell(g) && !member.lacksStoreOf(g) && g.keepsLeaderZone(member)
}

func (g *group) isOutsideLeaderZone(n *node) bool {
	return g.leaderZone != "" && n.zone.name != g.leaderZone
}

// keepsLeaderZone is false if member would take the leadership out of the topic's zone.
func (g *group) keepsLeaderZone(member *node) bool {
	return !g.isOutsideLeaderZone(member) || g.isOutsideLeaderZone(g.leader)
}

// lacksStoreOf reports whether n could neither upload nor serve the remote segments of g.
func (n *node) lacksStoreOf(g *group) bool { return n.LacksRemoteStore && g.hasRemoteStorage }

func (g *group) addMember(n *node) {
	g.countFollowers(-1)
	g.members = append(g.members, n)
	g.countFollowers(1)
	n.addGroup(g)
}

func (g *group) removeMember(n *node) {
	g.countFollowers(-1)
	g.members = removeElement(g.members, n)
	g.countFollowers(1)
	n.groups = removeElement(n.groups, g)
	g.topic.addShare(n, -1, 0)
}

func (g *group) setLeader(leader *node) {
	g.countFollowers(-1)
	g.leader.countLeadership(g, -1)
	leader.countLeadership(g, 1)
	g.leader = leader
	g.countFollowers(1)
}

// countLeadership keeps internal groups out of leaderCount, so that they displace no partition leader.
func (n *node) countLeadership(g *group, increment int) {
	if n == nil {
		return
	}
	if g.topic.addShare(n, 0, increment); !g.isInternal {
		n.leaderCount += increment
		n.leaderLoad += float64(increment) * g.BytesPerSecond
		if g.isWarm {
			n.warmLeaderCount += increment
		}
	}
}

// removeElement removes an element that is present, without preserving order.
func removeElement[T comparable](elements []T, element T) []T {
	last := len(elements) - 1
	elements[slices.Index(elements, element)] = elements[last]
	return elements[:last]
}

// rank orders candidates by criteria of decreasing priority. Lower is better.
type rank [11]int64

// selection keeps the candidate with the lowest rank, and the first one on a tie.
type selection[T any] struct {
	best    T
	rank    rank
	isFound bool
}

func (s *selection[T]) offerCandidate(candidate T, r rank) {
	if !s.isFound || slices.Compare(r[:], s.rank[:]) < 0 {
		*s = selection[T]{best: candidate, rank: r, isFound: true}
	}
}

// penalizeIf returns a criterion that ranks a candidate last if condition holds.
func penalizeIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}
