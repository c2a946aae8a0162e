package cluster

import (
	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// leaderHint is the leader of a group in some term. A higher term supersedes it.
type leaderHint struct {
	GroupID identity.GroupID
	Leader  replica.Leader
}

// leaderHints has its own encoding, because a change of source exchanges one hint per group.
type leaderHints []leaderHint

// MarshalBinary encodes the group, node and term of each hint as varints.
func (h leaderHints) MarshalBinary() ([]byte, error) {
	var encoded []byte
	for _, hint := range h {
		encoded = codec.AppendUvarint(encoded, hint.GroupID)
		encoded = codec.AppendUvarint(encoded, hint.Leader.NodeID)
		encoded = codec.AppendUvarint(encoded, hint.Leader.Term)
	}
	return encoded, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (h *leaderHints) UnmarshalBinary(encoded []byte) error {
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		*h = append(*h, leaderHint{
			GroupID: identity.GroupID(reader.ReadUvarint()),
			Leader:  replica.Leader{NodeID: identity.NodeID(reader.ReadUvarint()), Term: raft.Term(reader.ReadUvarint())},
		})
	}
	return reader.Err()
}
