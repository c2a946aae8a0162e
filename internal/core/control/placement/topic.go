package placement

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// topic holds what the groups of one topic add to each node. Topics differ in load and size,
// so equal totals are not enough: replicas and leaders are also even within each topic.
type topic struct {
	shares map[*node]topicShare
	groups []*group
	// replicaCount is that of each group, as planned.
	replicaCount int
	// totalReplicaCount includes the replicas that are about to be created.
	totalReplicaCount int
}

type topicShare struct{ replicaCount, leaderCount int }

func (p *clusterModel) getTopic(id identity.Token) *topic {
	if p.topics[id] == nil {
		p.topics[id] = &topic{shares: map[*node]topicShare{}}
	}
	return p.topics[id]
}

func (t *topic) addShare(n *node, replicaCount, leaderCount int) {
	share := t.shares[n]
	t.shares[n] = topicShare{share.replicaCount + replicaCount, share.leaderCount + leaderCount}
}

// getReplicaSurplus returns how many more replicas of t are on a than on b.
func (t *topic) getReplicaSurplus(a, b *node) int {
	return t.shares[a].replicaCount - t.shares[b].replicaCount
}

// getLeaderSurplus returns how many more groups of t are led by a than by b.
func (t *topic) getLeaderSurplus(a, b *node) int {
	return t.shares[a].leaderCount - t.shares[b].leaderCount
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
	return int64(max(min(0, p.slack-1), t.shares[n].replicaCount-limit))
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
	maxCount := g.topic.shares[donor].replicaCount - 2 - p.getTopicSlack(g.topic)
	for _, z := range p.zones {
		if maxCount < 0 || minCounts.getMinCount(g.topic, z) > maxCount || !g.keepsSpread(donor, z) {
			continue
		}
		for _, n := range z.nodes {
			if count := g.topic.shares[n].replicaCount; count <= maxCount && (g.isNew || !n.awaitsDrain()) && !g.hasMember(n) && p.disks.acceptsOptionalMove(n, g) && p.builder.canReceive(n) {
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
				minCount = min(minCount, t.shares[n].replicaCount)
			}
		}
		c[topicZone{t, z}] = minCount
	}
	return minCount
}
