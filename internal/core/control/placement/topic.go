package placement

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// topic holds what the groups of one topic add to each node. Topics differ in load and size,
// so equal totals are not enough: replicas and leaders are also even within each topic.
type topic struct {
	// Either denseShares has the share of each node by its index, or sparseShares has those that are not zero.
	denseShares  []topicShare
	sparseShares map[*node]topicShare
	groups       []*group
	// replicaCount is that of each group, as planned.
	replicaCount int
	// totalReplicaCount includes the replicas that are about to be created.
	totalReplicaCount int
}

type topicShare struct{ replicaCount, leaderCount int32 }

// maxDenseSharesPerReplica bounds the memory of topic.denseShares.
const maxDenseSharesPerReplica = 16

// getTopic takes the number of replicas that the topic will have, if it is new.
func (p *clusterModel) getTopic(id identity.Token, expectedReplicaCount int) *topic {
	t := p.topics[id]
	if t == nil {
		if t = new(topic); len(p.nodes) <= maxDenseSharesPerReplica*expectedReplicaCount {
			t.denseShares = make([]topicShare, len(p.nodes))
		} else {
			t.sparseShares = map[*node]topicShare{}
		}
		p.topics[id] = t
	}
	return t
}

func (t *topic) getShare(n *node) topicShare {
	if t.denseShares != nil {
		return t.denseShares[n.index]
	}
	return t.sparseShares[n]
}

func (t *topic) countReplicas(n *node) int { return int(t.getShare(n).replicaCount) }

func (t *topic) countLeaders(n *node) int { return int(t.getShare(n).leaderCount) }

func (t *topic) addShare(n *node, replicaCount, leaderCount int) {
	share := t.getShare(n)
	if share = (topicShare{share.replicaCount + int32(replicaCount), share.leaderCount + int32(leaderCount)}); t.denseShares != nil {
		t.denseShares[n.index] = share
	} else {
		t.sparseShares[n] = share
	}
}

// getReplicaSurplus returns how many more replicas of t are on a than on b.
func (t *topic) getReplicaSurplus(a, b *node) int {
	return t.countReplicas(a) - t.countReplicas(b)
}

// getLeaderSurplus returns how many more groups of t are led by a than by b.
func (t *topic) getLeaderSurplus(a, b *node) int {
	return t.countLeaders(a) - t.countLeaders(b)
}

// improvesLeaderBalance reports whether passing a leadership of t from donor to receiver makes
// t more even, or makes the totals more even and t no less.
func (t *topic) improvesLeaderBalance(donor, receiver *node) bool {
	surplus := t.getLeaderSurplus(donor, receiver)
	return surplus >= 2 || surplus == 1 && donor.leaderCount-receiver.leaderCount >= 2
}

// getTopicSlack returns the part of the slack that belongs to t, rounded up.
func (p *clusterModel) getTopicSlack(t *topic) int {
	return (p.slack*t.totalReplicaCount + p.totalReplicaCount - 1) / p.totalReplicaCount
}

// getTopicExcess is at most 0 while n can gain a replica of t and stay within its share, and then rises with each replica.
func (p *clusterModel) getTopicExcess(t *topic, n *node) int64 {
	limit := max(0, n.zone.share-2+p.slack)*t.totalReplicaCount/p.totalReplicaCount + p.getTopicSlack(t)
	// Without slack, every node must reach the limit before another exceeds it, or a second move would follow.
	return int64(max(min(0, p.slack-1), t.countReplicas(n)-limit))
}

// balanceTopics moves replicas until no node has more of a topic than another by over 1 plus
// the topic's part of the slack. balanceReplicaCounts then restores the totals with other topics.
func (p balancer) balanceTopics() {
	// While moves are open, only planned ones are corrected.
	minCounts, isFreeOnly := minCountCache{}, p.builder.hasOpenMoves
	for _, g := range p.groups {
		for _, donor := range g.members {
			if (isFreeOnly && !g.isNew || !g.isMovable) && !g.canRetarget(donor) || !donor.isInService() || donor.isSuccessor() || !p.builder.canSend(donor) {
				continue
			}
			if receiver := p.findTopicReceiver(g, donor, minCounts); receiver != nil {
				p.openMove(g, donor, receiver, metadata.ReasonRebalance)
				break
			}
		}
	}
}

// findTopicReceiver returns a node that would make the topic of g more even by taking its replica from donor, or nil.
func (p balancer) findTopicReceiver(g *group, donor *node, minCounts minCountCache) *node {
	var choice selection[*node]
	maxCount := g.topic.countReplicas(donor) - 2 - p.getTopicSlack(g.topic)
	for _, z := range p.zones {
		if maxCount < 0 || minCounts.getMinCount(g.topic, z) > maxCount || !g.keepsSpread(donor, z) {
			continue
		}
		for _, n := range z.nodes {
			if count := g.topic.countReplicas(n); count <= maxCount && (g.isNew || !n.awaitsDrain()) && !g.hasMember(n) && p.disks.acceptsOptionalMove(n, g) && p.builder.canReceive(n) {
				choice.offerCandidate(n, rank{int64(count), int64(n.countReplicas())})
			}
		}
	}
	return choice.best
}

type topicZone struct {
	topic *topic
	zone  *zone
}

// minCountCache has the fewest replicas of a topic on any target of a zone. Balancing only
// raises that number, so an entry remains a lower bound.
type minCountCache map[topicZone]int

func (c minCountCache) getMinCount(t *topic, z *zone) int {
	minCount, isCached := c[topicZone{t, z}]
	if !isCached {
		minCount = t.totalReplicaCount
		for _, n := range z.nodes {
			if n.isTarget {
				minCount = min(minCount, t.countReplicas(n))
			}
		}
		c[topicZone{t, z}] = minCount
	}
	return minCount
}
