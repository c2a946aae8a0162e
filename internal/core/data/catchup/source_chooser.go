package catchup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// sourceChooser selects the replicas that one transfer copies from.
type sourceChooser struct {
	current       identity.Member            // supplies the snapshots; zero after its failure
	failureCounts map[identity.ReplicaID]int // only of replicas that the last choice considered
}

// chooseSource keeps the current source while it is listed. Otherwise it prefers,
// in order: fewer failures, a follower to the leader, a node that serves fewer
// local transfers, and a random one, which spreads the receivers of a cluster.
// The last of sources is the leader. The result is zero if sources is empty.
func (c *sourceChooser) chooseSource(s *Service, sources []identity.Member) identity.Member {
	maps.DeleteFunc(c.failureCounts, func(replicaID identity.ReplicaID, _ int) bool {
		return !slices.ContainsFunc(sources, func(source identity.Member) bool { return source.ReplicaID == replicaID })
	})
	if slices.Contains(sources, c.current) {
		return c.current
	}
	c.current = identity.Member{}
	if len(sources) == 0 {
		return c.current
	}
	candidates := slices.Clone(sources)
	followers := candidates[:len(candidates)-1]
	s.config.Random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	slices.SortStableFunc(followers, func(left, right identity.Member) int {
		return cmp.Compare(s.countRounds(left.NodeID), s.countRounds(right.NodeID))
	})
	c.current = slices.MinFunc(candidates, func(left, right identity.Member) int {
		return cmp.Compare(c.failureCounts[left.ReplicaID], c.failureCounts[right.ReplicaID])
	})
	return c.current
}

// listStripeSources returns the followers, other than the current source, that have not failed.
func (c *sourceChooser) listStripeSources(sources []identity.Member) []identity.Member {
	return c.selectUnused(sources[:max(len(sources)-1, 0)])
}

// selectUnused returns the members, other than the current source, that have not failed.
func (c *sourceChooser) selectUnused(members []identity.Member) []identity.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member identity.Member) bool {
		return member == c.current || c.failureCounts[member.ReplicaID] > 0
	})
}

func (c *sourceChooser) recordFailure(member identity.Member) {
	c.failureCounts[member.ReplicaID]++
	if member == c.current {
		c.current = identity.Member{}
	}
}
