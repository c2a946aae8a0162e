package coordinator

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// NoGeneration is the generation of a Sender that commits offsets without being a member.
const NoGeneration = -1

// Request is one operation on one group. Exactly one of its pointers is set.
type Request struct {
	Group  string `cbor:"1,keyasint,omitempty"`
	Sender Sender `cbor:"2,keyasint,omitempty"`
	// MaxResponseBytes, unless zero, is the Response.SizeBytes above which the response is omitted.
	MaxResponseBytes int `cbor:"3,keyasint,omitempty"`
	// ViewVersion, unless zero, is the version of the view that translated topic names to
	// partition IDs. The request fails with metadata.ErrStale if one of those topics was deleted since.
	ViewVersion uint64 `cbor:"4,keyasint,omitempty"`
	// UserName, unless empty, is the user whose share of the shard limits the request. Cluster version 1 ignores it.
	UserName string `cbor:"16,keyasint,omitempty"`
	// UserCount, unless zero, is the number of users that have a guaranteed share. The Service sets it from cluster version 3.
	UserCount int `cbor:"20,keyasint,omitempty"`
	// IsAbandoned, unless nil, reports whether the client has stopped waiting. It stays on the node that has the client.
	IsAbandoned func() bool `cbor:"-"`
	// Ticket is set by the Service for a request that changes its group.
	Ticket fence.Ticket `cbor:"15,keyasint,omitzero"`
	// Transaction, unless nil, makes CommitOffsets take effect only when that commits.
	Transaction *participant.Transaction `cbor:"80,keyasint,omitzero"`

	Join          *Join          `cbor:"5,keyasint,omitzero"`
	Sync          *Sync          `cbor:"6,keyasint,omitzero"`
	Heartbeat     *Heartbeat     `cbor:"7,keyasint,omitzero"`
	Leave         *Leave         `cbor:"8,keyasint,omitzero"`
	CommitOffsets *CommitOffsets `cbor:"9,keyasint,omitzero"`
	FetchOffsets  *FetchOffsets  `cbor:"10,keyasint,omitzero"`
	DeleteOffsets *DeleteOffsets `cbor:"11,keyasint,omitzero"`
	Describe      *Describe      `cbor:"12,keyasint,omitzero"`
	Delete        *Delete        `cbor:"13,keyasint,omitzero"`
	List          *List          `cbor:"14,keyasint,omitzero"`
	// ConsumerHeartbeat needs version.ConsumerProtocol.
	ConsumerHeartbeat *ConsumerHeartbeat `cbor:"150,keyasint,omitzero"`
}

// isRepeatable reports whether the request may be sent again after an unknown outcome.
// The first copy of a commit could take effect after a later commit, and undo it. A second
// copy of a static member's first Join could replace its successor.
func (r *Request) isRepeatable() bool {
	if r.Join != nil {
		return !r.Join.IsNew || r.Sender.InstanceID == ""
	}
	return r.CommitOffsets == nil && r.DeleteOffsets == nil && r.Delete == nil && r.Leave == nil
}

// listPartitionIDs returns the partitions that r names.
func (r *Request) listPartitionIDs() (partitionIDs []identity.GroupID) {
	switch {
	case r.CommitOffsets != nil:
		for _, offset := range r.CommitOffsets.Offsets {
			partitionIDs = append(partitionIDs, offset.PartitionID)
		}
	case r.DeleteOffsets != nil:
		return r.DeleteOffsets.PartitionIDs
	case r.FetchOffsets != nil:
		return r.FetchOffsets.PartitionIDs
	}
	return partitionIDs
}

// Sender is the member from which a request comes.
type Sender struct {
	MemberID string `cbor:"1,keyasint,omitempty"`
	// InstanceID is empty unless the member is static.
	InstanceID string `cbor:"2,keyasint,omitempty"`
	Generation int32  `cbor:"3,keyasint,omitempty"`
}

// Join adds the Sender to the next generation, or confirms it in the current one. The
// response has Group, and for the group's leader Members.
type Join struct {
	// IsNew admits a member ID that the group does not have. It replaces the member that
	// has the same instance ID, so a repetition after any response must clear it.
	IsNew        bool           `cbor:"1,keyasint,omitempty"`
	ProtocolType string         `cbor:"2,keyasint"`
	Member       MemberSettings `cbor:"3,keyasint"`
}

// MemberSettings is what a member declares when it joins.
type MemberSettings struct {
	ClientID         string        `cbor:"1,keyasint"`
	ClientHost       string        `cbor:"2,keyasint"`
	SessionTimeout   time.Duration `cbor:"3,keyasint"`
	RebalanceTimeout time.Duration `cbor:"4,keyasint"`
	// Protocols has the preferred one first.
	Protocols []Protocol `cbor:"5,keyasint"`
}

func (s *MemberSettings) getSizeBytes() int {
	return len(s.ClientID) + len(s.ClientHost) + sumSizes(s.Protocols, (*Protocol).getSizeBytes)
}

// Protocol is an assignor that a member supports, with the member's input to it.
type Protocol struct {
	Name     string `cbor:"1,keyasint"`
	Metadata []byte `cbor:"2,keyasint,omitempty"`
}

func (p *Protocol) getSizeBytes() int { return protocolOverheadBytes + len(p.Name) + len(p.Metadata) }

// Sync asks for the Sender's assignment. The response has Group and Assignment.
type Sync struct {
	// Assignments is ignored unless the Sender is the group's leader.
	Assignments []Assignment `cbor:"1,keyasint,omitempty"`
	// ProtocolType and Protocol, unless empty, must be those of the generation.
	ProtocolType string `cbor:"2,keyasint,omitempty"`
	Protocol     string `cbor:"3,keyasint,omitempty"`
}

// Assignment is the output of the assignor for one member.
type Assignment struct {
	MemberID string `cbor:"1,keyasint"`
	Data     []byte `cbor:"2,keyasint,omitempty"`
}

func (a *Assignment) getSizeBytes() int { return memberOverheadBytes + len(a.MemberID) + len(a.Data) }

// Heartbeat extends the Sender's session.
type Heartbeat struct{}

// ConsumerHeartbeat is the only request of a member of the consumer protocol, whose epoch is the Generation
// of the Sender. The response has Heartbeat and HeartbeatInterval.
type ConsumerHeartbeat struct {
	Heartbeat consumergroup.Heartbeat `cbor:"1,keyasint,omitzero"`
	// MayChange costs a ticket. Without it, the few heartbeats that change their group fail with ErrChangeRequired.
	MayChange bool `cbor:"2,keyasint,omitempty"`
}

// NewConsumerHeartbeat sets MayChange for a join, a leave or a subscription, even if that equals the stored one: it must revoke an abandoned other.
func NewConsumerHeartbeat(groupName string, sender Sender, h consumergroup.Heartbeat) Request {
	mayChange := sender.Generation <= consumergroup.JoinEpoch || h.HasTopics || h.HasPattern
	return Request{Group: groupName, Sender: sender, ConsumerHeartbeat: &ConsumerHeartbeat{Heartbeat: h, MayChange: mayChange}}
}

// Leave removes the Sender, which an instance ID alone may identify.
type Leave struct{}

// CommitOffsets stores all of Offsets or none. The Sender is a member of the current
// generation, or has NoGeneration while the group has no members.
type CommitOffsets struct {
	Offsets []Offset `cbor:"1,keyasint"`
}

// Offset is the position of a group in one partition.
type Offset struct {
	_           struct{} `cbor:",toarray"`
	PartitionID identity.GroupID
	Offset      int64
	LeaderEpoch int32
	Metadata    string
}

func (o *Offset) getSizeBytes() int { return offsetOverheadBytes + len(o.Metadata) }

// FetchOffsets is a linearizable read. The response has those Offsets that exist.
type FetchOffsets struct {
	// IncludesAll replaces PartitionIDs with all partitions.
	IncludesAll  bool               `cbor:"1,keyasint,omitempty"`
	PartitionIDs []identity.GroupID `cbor:"2,keyasint,omitempty"`
}

// DeleteOffsets requires that the group is still in the Sender's generation.
type DeleteOffsets struct {
	PartitionIDs []identity.GroupID `cbor:"1,keyasint"`
}

// Describe is a linearizable read. The response has Group and Members.
type Describe struct {
	// SelectsConsumers replaces Members with Consumers, which is nil for a classic group.
	SelectsConsumers bool `cbor:"150,keyasint,omitempty"`
}

// Delete removes a group that has no members, and its offsets.
type Delete struct{}

// List is a linearizable read that ignores Request.Group. The response has Groups.
type List struct {
	ShardID identity.GroupID `cbor:"1,keyasint"`
}
