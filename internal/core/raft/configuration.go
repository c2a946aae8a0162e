package raft

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// Move is a requested membership change. The zero value means none.
type Move struct {
	// Version increases with each move of a group.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Add and Remove are the affected replicas. Either may be zero.
	Add    identity.Member `cbor:"2,keyasint,omitzero"`
	Remove identity.Member `cbor:"3,keyasint,omitzero"`
	// IsAborting asks to abandon the move. It has no effect once the leader's log
	// holds the joint configuration.
	IsAborting bool `cbor:"4,keyasint,omitempty"`
}

// MoveOutcome says how the move that produced a configuration ended.
type MoveOutcome uint8

// The values of MoveOutcome are part of the WAL format and of the peer protocol.
const (
	MoveOpen MoveOutcome = iota
	MoveCompleted
	MoveAborted
)

// Configuration is the membership of a group. It and its slices are immutable.
type Configuration struct {
	Voters []identity.Member `cbor:"1,keyasint,omitempty"`
	// OutgoingVoters is the old half of a joint configuration, and otherwise empty.
	OutgoingVoters []identity.Member `cbor:"2,keyasint,omitempty"`
	// Learners receive the log and count toward no quorum.
	Learners []identity.Member `cbor:"3,keyasint,omitempty"`
	// MoveVersion is the version of the last move that began, or 0.
	MoveVersion uint64      `cbor:"4,keyasint,omitempty"`
	MoveOutcome MoveOutcome `cbor:"5,keyasint,omitempty"`
}

// ListMembers returns each member once: voters, then outgoing voters, then learners.
func (c Configuration) ListMembers() []identity.Member {
	members := slices.Clone(c.Voters)
	for _, member := range slices.Concat(c.OutgoingVoters, c.Learners) {
		if findMember(members, member.ReplicaID) < 0 {
			members = append(members, member)
		}
	}
	return members
}

// IsVoter reports whether replicaID votes in either half of c.
func (c Configuration) IsVoter(replicaID identity.ReplicaID) bool {
	return findMember(c.Voters, replicaID) >= 0 || findMember(c.OutgoingVoters, replicaID) >= 0
}

func (c Configuration) isMember(replicaID identity.ReplicaID) bool {
	return c.IsVoter(replicaID) || findMember(c.Learners, replicaID) >= 0
}

// IsJoint reports whether a quorum of c needs both Voters and OutgoingVoters.
func (c Configuration) IsJoint() bool { return len(c.OutgoingVoters) > 0 }

// Equal reports whether c and other have equal fields.
func (c Configuration) Equal(other Configuration) bool {
	return c.MoveVersion == other.MoveVersion && c.MoveOutcome == other.MoveOutcome &&
		areMembersEqual(c.Voters, other.Voters) &&
		areMembersEqual(c.OutgoingVoters, other.OutgoingVoters) &&
		areMembersEqual(c.Learners, other.Learners)
}

// areMembersEqual reads no element of two copies of one slice.
func areMembersEqual(left, right []identity.Member) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0] || slices.Equal(left, right))
}

// findMember returns the index of replicaID in members, or -1.
func findMember(members []identity.Member, replicaID identity.ReplicaID) int {
	return slices.IndexFunc(members, func(member identity.Member) bool { return member.ReplicaID == replicaID })
}

// decodeConfiguration decodes the data of a configuration entry.
func decodeConfiguration(data []byte) (Configuration, error) {
	configuration, err := codec.Unmarshal[Configuration](data)
	if err == nil && len(configuration.Voters) == 0 {
		err = fmt.Errorf("decode configuration: expected at least 1 voter: %w", codec.ErrMalformed)
	}
	return configuration, err
}
