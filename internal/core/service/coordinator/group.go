package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// group is the replicated state of one consumer group.
//
// Invariants: State is StateEmpty exactly if there are no Members. All members support
// some common protocol. In StateSyncing and StateStable, LeaderID is a member.
type group struct {
	Name         string `cbor:"1,keyasint"`
	State        State  `cbor:"2,keyasint,omitempty"`
	Generation   int32  `cbor:"3,keyasint,omitempty"`
	ProtocolType string `cbor:"4,keyasint,omitempty"`
	Protocol     string `cbor:"5,keyasint,omitempty"`
	LeaderID     string `cbor:"6,keyasint,omitempty"`
	// IsForming marks the rebalance that follows StateEmpty. Only a timeout ends it, so
	// that members which start together share their first generation.
	IsForming bool `cbor:"7,keyasint,omitempty"`
	// ActiveUnixMillis is the time of the last command, from which an empty group expires.
	ActiveUnixMillis int64    `cbor:"8,keyasint"`
	Members          []member `cbor:"9,keyasint,omitempty"`  // sorted by ID
	Offsets          []Offset `cbor:"10,keyasint,omitempty"` // sorted by PartitionID
	// OwnerName is the Request.UserName that last enlarged the group.
	OwnerName string `cbor:"11,keyasint,omitempty"`
	// Pending is in the order of its writes. It is replaced and never modified.
	Pending []pendingOffset `cbor:"80,keyasint,omitempty"`
	// Unsubscribed has at most one element per offset, sorted by PartitionID. It is replaced and never modified.
	Unsubscribed []unsubscribedOffset `cbor:"120,keyasint,omitempty"`
	// Consumers, unless nil, replaces Members, and Generation is its epoch. It needs version.ConsumerProtocol.
	Consumers *consumergroup.Group `cbor:"150,keyasint,omitzero"`

	// The sums of the sizes of Members, Offsets and Pending.
	memberBytes, offsetBytes, pendingBytes int
	// snapshotCount is that of the Machine when it made this copy, which it may modify
	// until it takes the next snapshot.
	snapshotCount uint64
}

// member shares its strings and slices with snapshots, so they are replaced and never modified.
type member struct {
	ID         string         `cbor:"1,keyasint"`
	InstanceID string         `cbor:"2,keyasint,omitempty"`
	Settings   MemberSettings `cbor:"3,keyasint"`
	Assignment []byte         `cbor:"4,keyasint,omitempty"`
	// HasJoined is set only in StateJoining.
	HasJoined bool `cbor:"5,keyasint,omitempty"`
}

func (m *member) getSizeBytes() int {
	return memberOverheadBytes + len(m.ID) + len(m.InstanceID) + m.Settings.getSizeBytes() + len(m.Assignment)
}

// findProtocol returns the index of a protocol in m.Settings.Protocols, or -1.
func (m *member) findProtocol(name string) int {
	return slices.IndexFunc(m.Settings.Protocols, func(protocol Protocol) bool { return protocol.Name == name })
}

// getMetadata returns the metadata for a protocol, or for the member's first if it lacks that one.
func (m *member) getMetadata(protocolName string) []byte {
	return m.Settings.Protocols[max(m.findProtocol(protocolName), 0)].Metadata
}

func (m *member) hasProtocols(protocols []Protocol) bool {
	return slices.EqualFunc(m.Settings.Protocols, protocols, func(a, b Protocol) bool {
		return a.Name == b.Name && bytes.Equal(a.Metadata, b.Metadata)
	})
}

// getSizeBytes omits Protocol and LeaderID, which repeat strings of a member.
func (g *group) getSizeBytes() int {
	return groupOverheadBytes + len(g.Name) + len(g.OwnerName) + len(g.ProtocolType) + g.memberBytes + g.offsetBytes + g.pendingBytes + g.Consumers.GetSizeBytes()
}

func (g *group) clone() *group {
	cloned := *g
	cloned.Members, cloned.Offsets, cloned.Consumers = slices.Clone(g.Members), slices.Clone(g.Offsets), g.Consumers.Clone()
	return &cloned
}

func (g *group) searchMembers(memberID string) (index int, isFound bool) {
	return sort.Find(len(g.Members), func(index int) int { return cmp.Compare(memberID, g.Members[index].ID) })
}

// findMember returns nil for an unknown ID.
func (g *group) findMember(memberID string) *member {
	if index, isFound := g.searchMembers(memberID); isFound {
		return &g.Members[index]
	}
	return nil
}

// findInstance returns the static member with the given instance ID, or nil.
func (g *group) findInstance(instanceID string) *member {
	for index := 0; instanceID != "" && index < len(g.Members); index++ {
		if g.Members[index].InstanceID == instanceID {
			return &g.Members[index]
		}
	}
	return nil
}

// identifyMember returns the member that sender claims to be.
func (g *group) identifyMember(sender Sender) (*member, error) {
	if m := g.findMember(sender.MemberID); m != nil && (sender.InstanceID == "" || sender.InstanceID == m.InstanceID) {
		return m, nil
	}
	if g.findInstance(sender.InstanceID) != nil {
		return nil, fmt.Errorf("%w %q", ErrFencedInstance, sender.InstanceID)
	}
	return nil, fmt.Errorf("%w %q", ErrUnknownMember, sender.MemberID)
}

// checkSender returns nil if sender is a member and names the current generation.
func (g *group) checkSender(sender Sender) error {
	if _, err := g.identifyMember(sender); err != nil {
		return err
	}
	if sender.Generation != g.Generation {
		return fmt.Errorf("%w: expected %d, actual %d", ErrIllegalGeneration, g.Generation, sender.Generation)
	}
	return nil
}

// checkHeartbeat returns nil if sender has no reason to join again.
func (g *group) checkHeartbeat(sender Sender) error {
	err := g.checkSender(sender)
	if err == nil && g.State == StateJoining {
		return ErrRebalanceInProgress
	}
	return err
}

// putMember adds a member, or replaces the one with the same ID.
func (g *group) putMember(added member) {
	g.memberBytes += added.getSizeBytes()
	index, isFound := g.searchMembers(added.ID)
	if !isFound {
		g.Members = slices.Insert(g.Members, index, added)
		return
	}
	g.memberBytes -= g.Members[index].getSizeBytes()
	g.Members[index] = added
}

// removeMembers reports whether it removed any.
func (g *group) removeMembers(isRemoved func(member) bool) bool {
	previousCount := len(g.Members)
	g.Members = slices.Clone(slices.DeleteFunc(g.Members, isRemoved)) // releases the capacity
	g.memberBytes = sumSizes(g.Members, (*member).getSizeBytes)
	return len(g.Members) < previousCount
}
