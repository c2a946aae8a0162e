package metadata

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/statemachine"
)

// FormatVersion is the version of encoded views, deltas and commands. Each has it
// in field 1.
const FormatVersion = 1

func checkFormatVersion(version uint32) error {
	if version != FormatVersion {
		return fmt.Errorf("%w: version %d, but this binary reads version %d", ErrUnsupportedFormat, version, FormatVersion)
	}
	return nil
}

// decodeDocument checks the format version first, because the other fields of a
// newer format may not decode.
func decodeDocument[T any](encoded []byte) (document T, err error) {
	header, err := codec.Unmarshal[struct {
		FormatVersion uint32 `cbor:"1,keyasint"`
	}](encoded)
	if err != nil {
		return document, err
	}
	if err := checkFormatVersion(header.FormatVersion); err != nil {
		return document, err
	}
	return codec.Unmarshal[T](encoded)
}

// Encode returns v as a delta from the empty view. Equal views have equal encodings.
func (v *View) Encode() []byte {
	return codec.Marshal(Delta{
		FormatVersion: FormatVersion,
		ClusterID:     v.ClusterID,
		Version:       v.Version,
		Counters:      v.Counters,
		Nodes:         slices.Collect(v.Nodes()),
		Topics:        slices.Collect(v.Topics()),
		Groups:        slices.AppendSeq(make([]Group, 0, v.CountGroups()), v.Groups()),
		Users:         slices.Collect(v.Users()),
		Settings:      &v.Settings,
	})
}

// DecodeView is the inverse of View.Encode.
func DecodeView(encoded []byte) (*View, error) {
	delta, err := decodeDocument[Delta](encoded)
	if err != nil {
		return nil, fmt.Errorf("decode metadata view: %w", err)
	}
	view := newEmptyView(delta.ClusterID)
	if err := view.loadDelta(&delta); err != nil {
		return nil, err
	}
	return view, nil
}

// groupHeader is the fixed-size part of an encoded Group. The voters follow it, and then
// the Origin unless that is zero.
type groupHeader struct {
	ID              identity.GroupID
	Kind            statemachine.Kind
	TopicID         identity.Token
	Partition       int32
	IsCreating      bool
	MoveVersion     uint64
	Add, Remove     identity.Member
	IsAborting      bool
	MoveReason      MoveReason
	PreferredLeader identity.NodeID
	IsLeaderPinned  bool
	Version         uint64
	VoterCount      uint8
}

// MarshalBinary encodes g with fixed-width, little-endian integers. A group consists
// mostly of IDs, so with variable-length integers a view would grow with its counters.
func (g Group) MarshalBinary() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.LittleEndian, &groupHeader{
		ID: g.ID, Kind: g.Kind, TopicID: g.TopicID, Partition: g.Partition, IsCreating: g.IsCreating,
		MoveVersion: g.Move.Version, Add: g.Move.Add, Remove: g.Move.Remove, IsAborting: g.Move.IsAborting,
		MoveReason: g.MoveReason, PreferredLeader: g.PreferredLeader, IsLeaderPinned: g.IsLeaderPinned,
		Version: g.Version, VoterCount: uint8(len(g.Voters)),
	})
	if err != nil {
		return nil, err
	}
	if encoded, err = binary.Append(encoded, binary.LittleEndian, g.Voters); err != nil || g.Origin.Generation == 0 {
		return encoded, err
	}
	return binary.Append(encoded, binary.LittleEndian, g.Origin)
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (g *Group) UnmarshalBinary(encoded []byte) error {
	var h groupHeader
	headerBytes, err := binary.Decode(encoded, binary.LittleEndian, &h)
	if err != nil {
		return fmt.Errorf("decode group header from %d bytes: %w", len(encoded), err)
	}
	voters := make([]identity.Member, h.VoterCount)
	voterBytes, err := binary.Decode(encoded[headerBytes:], binary.LittleEndian, voters)
	if err != nil {
		return fmt.Errorf("decode %d voters of group %d: %w", h.VoterCount, h.ID, err)
	}
	*g = Group{
		ID: h.ID, Kind: h.Kind, TopicID: h.TopicID, Partition: h.Partition, IsCreating: h.IsCreating, Voters: voters,
		Move:       raft.Move{Version: h.MoveVersion, Add: h.Add, Remove: h.Remove, IsAborting: h.IsAborting},
		MoveReason: h.MoveReason, PreferredLeader: h.PreferredLeader, IsLeaderPinned: h.IsLeaderPinned, Version: h.Version,
	}
	if origin := encoded[headerBytes+voterBytes:]; len(origin) > 0 {
		if _, err := binary.Decode(origin, binary.LittleEndian, &g.Origin); err != nil {
			return fmt.Errorf("decode the origin of group %d: %w", h.ID, err)
		}
	}
	return nil
}
