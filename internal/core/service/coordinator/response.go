package coordinator

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// State is the phase of a group's membership protocol. Its values are stored.
type State uint8

const (
	// StateEmpty is a group without members.
	StateEmpty State = iota
	// StateJoining waits until every member has sent a Join.
	StateJoining
	// StateSyncing waits for the assignment of the group's leader.
	StateSyncing
	// StateStable has an assignment.
	StateStable
	// StateAssigning lacks a target. Like the next, it occurs only in the Summary of a group of the consumer protocol.
	StateAssigning
	// StateReconciling has members that move toward their targets.
	StateReconciling
)

// String returns Kafka's name of s.
func (s State) String() string {
	switch s {
	case StateEmpty:
		return "Empty"
	case StateJoining:
		return "PreparingRebalance"
	case StateSyncing:
		return "CompletingRebalance"
	case StateStable:
		return "Stable"
	case StateAssigning:
		return "Assigning"
	case StateReconciling:
		return "Reconciling"
	default:
		return fmt.Sprintf("State(%d)", uint8(s))
	}
}

// Response is the result of a Request, whose operation says which fields are set.
type Response struct {
	// SizeBytes estimates the memory of the response. If it exceeds
	// Request.MaxResponseBytes, no other field is set.
	SizeBytes  int                 `cbor:"1,keyasint,omitempty"`
	Group      Summary             `cbor:"2,keyasint,omitzero"`
	Members    []MemberDescription `cbor:"3,keyasint,omitempty"`
	Assignment []byte              `cbor:"4,keyasint,omitempty"`
	// Offsets is sorted by PartitionID.
	Offsets []Offset  `cbor:"5,keyasint,omitempty"`
	Groups  []Summary `cbor:"6,keyasint,omitempty"`
	// UnstableIDs is sorted, and has the fetched partitions whose offset an open transaction may replace.
	UnstableIDs []identity.GroupID `cbor:"80,keyasint,omitempty"`

	Heartbeat         consumergroup.Result `cbor:"150,keyasint,omitzero"`
	HeartbeatInterval time.Duration        `cbor:"151,keyasint,omitempty"`
	Consumers         *consumergroup.Group `cbor:"152,keyasint,omitzero"`
}

// limitSize returns r with its SizeBytes, or only that if it exceeds a maxBytes other than zero.
func (r Response) limitSize(maxBytes int) Response {
	r.SizeBytes = sumSizes(r.Members, (*MemberDescription).getSizeBytes) + len(r.Assignment) +
		sumSizes(r.Offsets, (*Offset).getSizeBytes) + sumSizes(r.Groups, (*Summary).getSizeBytes) + offsetOverheadBytes*len(r.UnstableIDs) +
		r.Heartbeat.GetSizeBytes() + r.Consumers.GetSizeBytes()
	if maxBytes != 0 && r.SizeBytes > maxBytes {
		return Response{SizeBytes: r.SizeBytes}
	}
	return r
}

// Summary describes a group without its members and offsets.
type Summary struct {
	Name         string `cbor:"1,keyasint"`
	State        State  `cbor:"2,keyasint"`
	Generation   int32  `cbor:"3,keyasint"`
	ProtocolType string `cbor:"4,keyasint"`
	Protocol     string `cbor:"5,keyasint"`
	LeaderID     string `cbor:"6,keyasint"`
	MemberCount  int    `cbor:"7,keyasint"`
	// HasConsumerProtocol makes Generation the group's epoch, and Protocol its assignor.
	HasConsumerProtocol bool `cbor:"150,keyasint,omitempty"`
}

// GetType returns Kafka's name of the group's protocol.
func (s *Summary) GetType() string {
	if s.HasConsumerProtocol {
		return "consumer"
	}
	return "classic"
}

func (s *Summary) getSizeBytes() int {
	return groupOverheadBytes + len(s.Name) + len(s.ProtocolType) + len(s.Protocol) + len(s.LeaderID)
}

// MemberDescription describes one member of a group.
type MemberDescription struct {
	ID         string `cbor:"1,keyasint"`
	InstanceID string `cbor:"2,keyasint,omitempty"`
	ClientID   string `cbor:"3,keyasint"`
	ClientHost string `cbor:"4,keyasint"`
	// Metadata is for the group's protocol, or during a rebalance perhaps for the member's first.
	Metadata []byte `cbor:"5,keyasint,omitempty"`
	// Assignment is empty during the rebalance of a classic group.
	Assignment []byte `cbor:"6,keyasint,omitempty"`
	// Epoch is 0 in a classic group.
	Epoch int32 `cbor:"150,keyasint,omitempty"`
}

func (d *MemberDescription) getSizeBytes() int {
	return memberOverheadBytes + len(d.ID) + len(d.InstanceID) + len(d.ClientID) + len(d.ClientHost) + len(d.Metadata) + len(d.Assignment)
}

func (g *group) summarize() Summary {
	if g.Consumers != nil {
		return g.summarizeConsumers()
	}
	return Summary{
		Name: g.Name, State: g.State, Generation: g.Generation,
		ProtocolType: g.ProtocolType, Protocol: g.Protocol, LeaderID: g.LeaderID, MemberCount: len(g.Members),
	}
}

func (g *group) describeMembers() []MemberDescription {
	if g.Consumers != nil {
		return g.describeConsumers()
	}
	descriptions := make([]MemberDescription, len(g.Members))
	for index := range g.Members {
		m := &g.Members[index]
		descriptions[index] = MemberDescription{
			ID: m.ID, InstanceID: m.InstanceID, ClientID: m.Settings.ClientID, ClientHost: m.Settings.ClientHost,
			Metadata: m.getMetadata(g.Protocol),
		}
		if g.State == StateStable {
			descriptions[index].Assignment = m.Assignment
		}
	}
	return descriptions
}
