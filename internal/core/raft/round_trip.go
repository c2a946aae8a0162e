package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// maxRoundTripTime bounds the round trips that extend the timeouts of elections and reads.
const maxRoundTripTime = 10 * time.Second

func (c *Config) getCappedRoundTripTime(nodeID identity.NodeID) time.Duration {
	return min(max(c.GetRoundTripTime(nodeID), 0), maxRoundTripTime)
}

// GetQuorumRoundTripTime returns the round trip to the nearest majority of the voters, or 0 if
// none is reachable. A leader counts only the followers that can vote.
func (g *Group) GetQuorumRoundTripTime() time.Duration {
	const unreachable = maxRoundTripTime + 1
	configuration := g.getConfiguration()
	members := configuration.ListMembers()
	// computeQuorumValue prefers high values, so each is the margin below unreachable.
	margin := computeQuorumValue(configuration, 0, func(replicaID identity.ReplicaID) (uint64, diskProof) {
		voter, f := members[findMember(members, replicaID)], g.leadership.findFollower(replicaID)
		switch {
		case voter == g.config.Self:
			return uint64(unreachable), proofComplete
		case g.config.Peers.GetBootID(voter.NodeID) == 0, f != nil && !f.canVote():
			return 0, proofComplete
		default:
			return uint64(unreachable - g.config.getCappedRoundTripTime(voter.NodeID)), proofComplete
		}
	})
	if margin == 0 {
		return 0
	}
	return unreachable - time.Duration(margin)
}
