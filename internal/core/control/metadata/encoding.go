package metadata

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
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
		ACLs:          v.acls.ListRules(),
		Quotas:        v.quotas.ListRules(),
		Settings:      &v.Settings,
		RetiredJoins:  v.retiredJoins,

		ReleasedBrokerIDs: v.releasedBrokerIDs,
	})
}

// DecodeView is the inverse of View.Encode.
func DecodeView(encoded []byte) (*View, error) {
	delta, err := DecodeDelta(encoded)
	if err != nil {
		return nil, err
	}
	view := newEmptyView(delta.ClusterID)
	if err := view.loadDelta(delta); err != nil {
		return nil, err
	}
	return view, nil
}

// DecodeDelta decodes a Delta that package codec has encoded.
func DecodeDelta(encoded []byte) (*Delta, error) {
	delta, err := decodeDocument[Delta](encoded)
	if err != nil {
		return nil, fmt.Errorf("decode metadata: %w", err)
	}
	return &delta, nil
}

// The size of an encoded Group is groupHeaderBytes, plus memberBytes per voter. Any AssignedNodes
// follow, and then the Origin and the UncommittedTails unless both are zero.
const (
	groupHeaderBytes = 90
	memberBytes      = 16
)

// refillFlag is the bit of the encoded MoveReason that holds Group.IsRefill.
const refillFlag = 0x80

// assignmentFlag is the bit of the encoded voter count that announces Group.AssignedNodes.
const assignmentFlag = 0x80

// MarshalBinary encodes g with fixed-width, little-endian integers. A group consists
// mostly of IDs, so with variable-length integers a view would grow with its counters.
func (g Group) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, groupHeaderBytes+memberBytes*len(g.Voters))
	encoded = append(appendUint64(encoded, g.ID), byte(g.Kind))
	encoded = append(encoded, g.TopicID[:]...)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(g.Partition))
	encoded = codec.AppendBool(encoded, g.IsCreating)
	encoded = appendUint64(encoded, g.Move.Version)
	encoded = appendMembers(encoded, g.Move.Add, g.Move.Remove)
	encoded = append(codec.AppendBool(encoded, g.Move.IsAborting), byte(g.MoveReason))
	if g.IsRefill {
		encoded[len(encoded)-1] |= refillFlag
	}
	encoded = codec.AppendBool(appendUint64(encoded, g.PreferredLeader), g.IsLeaderPinned)
	encoded = append(appendUint64(encoded, g.Version), byte(len(g.Voters)))
	if encoded = appendMembers(encoded, g.Voters...); g.AssignedNodes != nil {
		encoded[groupHeaderBytes-1] |= assignmentFlag
		encoded = append(encoded, byte(len(g.AssignedNodes)))
		for _, nodeID := range g.AssignedNodes {
			encoded = appendUint64(encoded, nodeID)
		}
	}
	if g.Origin.Generation == 0 && len(g.UncommittedTails) == 0 {
		return encoded, nil
	}
	encoded, err := binary.Append(encoded, binary.LittleEndian, g.Origin)
	if err != nil {
		return nil, err
	}
	return binary.Append(encoded, binary.LittleEndian, g.UncommittedTails)
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (g *Group) UnmarshalBinary(encoded []byte) error {
	reader := codec.NewReader(encoded)
	*g = Group{ID: identity.GroupID(reader.ReadUint64()), Kind: statemachine.Kind(reader.ReadUint8())}
	copy(g.TopicID[:], reader.ReadFixed(len(g.TopicID)))
	g.Partition, g.IsCreating = int32(reader.ReadUint32()), reader.ReadBool()
	g.Move = raft.Move{Version: reader.ReadUint64(), Add: readMember(&reader), Remove: readMember(&reader), IsAborting: reader.ReadBool()}
	reason := reader.ReadUint8()
	g.MoveReason, g.IsRefill = MoveReason(reason&^refillFlag), reason&refillFlag != 0
	g.PreferredLeader = identity.NodeID(reader.ReadUint64())
	g.IsLeaderPinned, g.Version = reader.ReadBool(), reader.ReadUint64()
	voterCount := reader.ReadUint8()
	g.Voters = make([]identity.Member, voterCount&^assignmentFlag)
	for index := range g.Voters {
		g.Voters[index] = readMember(&reader)
	}
	if voterCount&assignmentFlag != 0 {
		for range reader.ReadUint8() {
			g.AssignedNodes = append(g.AssignedNodes, identity.NodeID(reader.ReadUint64()))
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode group %d: %w", g.ID, err)
	}
	remaining := reader.ReadFixed(reader.Len())
	if len(remaining) == 0 {
		return nil
	}
	decodedBytes, err := binary.Decode(remaining, binary.LittleEndian, &g.Origin)
	if err != nil {
		return fmt.Errorf("decode the origin of group %d: %w", g.ID, err)
	}
	for remaining = remaining[decodedBytes:]; len(remaining) > 0; remaining = remaining[decodedBytes:] {
		var tail UncommittedTail
		if decodedBytes, err = binary.Decode(remaining, binary.LittleEndian, &tail); err != nil {
			return fmt.Errorf("decode an uncommitted tail of group %d: %w", g.ID, err)
		}
		g.UncommittedTails = append(g.UncommittedTails, tail)
	}
	return nil
}

func appendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

func appendMembers(buffer []byte, members ...identity.Member) []byte {
	for _, member := range members {
		buffer = appendUint64(appendUint64(buffer, member.ReplicaID), member.NodeID)
	}
	return buffer
}

func readMember(reader *codec.Reader) identity.Member {
	return identity.Member{ReplicaID: identity.ReplicaID(reader.ReadUint64()), NodeID: identity.NodeID(reader.ReadUint64())}
}
