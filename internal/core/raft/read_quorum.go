package raft

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// readVoter is what the confirmation of a read by probes depends on for one voter.
type readVoter struct {
	hasResponded bool
	proof        diskProof
}

// getReadVoter requires a leader, and a voter of its latest configuration.
func getReadVoter(g *Group, replicaID identity.ReplicaID) readVoter {
	if replicaID == g.config.Self.ReplicaID {
		return readVoter{hasResponded: true, proof: g.getOwnProof()}
	}
	f := g.leadership.findFollower(replicaID)
	return readVoter{hasResponded: f.hasResponded, proof: f.proof}
}

// GetReadQuorumDigest summarizes everything that HasReadQuorum depends on, except its argument. So groups with equal
// digests have equal results. It is 0 unless the group is serving.
func (g *Group) GetReadQuorumDigest() (digest uint64) {
	if !g.IsServing() {
		return 0
	}
	configuration := g.getConfiguration()
	for half, voters := range [][]identity.Member{configuration.Voters, configuration.OutgoingVoters} {
		for _, member := range voters {
			voter := getReadVoter(g, member.ReplicaID)
			encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, 11), uint64(member.NodeID))
			digest += xxhash.Sum64(codec.AppendBool(append(encoded, byte(half), byte(voter.proof)), voter.hasResponded))
		}
	}
	return digest
}

// ReadQuorum is an immutable copy of what a read quorum digest summarizes. It stands for all groups with that digest.
type ReadQuorum struct {
	configuration Configuration
	leaderID      identity.NodeID
	// members and voters are parallel.
	members []identity.Member
	voters  []readVoter
}

// NewReadQuorum requires that g is serving.
func NewReadQuorum(g *Group) *ReadQuorum {
	q := &ReadQuorum{configuration: g.GetConfiguration(), leaderID: g.config.Self.NodeID}
	for _, member := range slices.Concat(q.configuration.Voters, q.configuration.OutgoingVoters) {
		if !slices.Contains(q.members, member) {
			q.members, q.voters = append(q.members, member), append(q.voters, getReadVoter(g, member.ReplicaID))
		}
	}
	return q
}

// ListPeerIDs returns the nodes whose responses count.
func (q *ReadQuorum) ListPeerIDs() (nodeIDs []identity.NodeID) {
	for index, member := range q.members {
		if member.NodeID != q.leaderID && q.voters[index].hasResponded {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// ComputeRound returns the highest round for which Group.HasReadQuorum holds, if each node has confirmed
// the rounds up to its result of getRound.
func (q *ReadQuorum) ComputeRound(getRound func(identity.NodeID) uint64) uint64 {
	return computeQuorumValue(&q.configuration, minRecoveringReadRound, func(replicaID identity.ReplicaID) (uint64, diskProof) {
		index := findMember(q.members, replicaID)
		switch nodeID, voter := q.members[index].NodeID, q.voters[index]; {
		case nodeID == q.leaderID:
			return minRecoveringReadRound - 1, voter.proof
		case voter.hasResponded:
			return getRound(nodeID), voter.proof
		default:
			return 0, voter.proof
		}
	})
}

// minRecoveringReadRound exceeds every round. A round may be older than the process of a
// recovering voter, so only a majority confirms it.
const minRecoveringReadRound uint64 = math.MaxUint64
