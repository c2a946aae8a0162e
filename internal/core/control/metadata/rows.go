// Package metadata is the state machine of the controller group: the node table,
// the topics and the placement of every group.
//
// A View is one immutable version of that state. A Command turns a View into its
// successor, and a Delta reproduces the same step on a node that hosts no
// controller replica. Both cost time proportional to the rows that they change.
//
// Nothing records the past. IDs come from counters that only increase, so an ID
// that is at or below its counter and absent from its table is retired.
//
// Rows are returned by value but share their slices with the View. Callers must
// not modify those slices.
package metadata

import (
	"fmt"
	"iter"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// NodeState is the operator's intent for a node. Its values are stored.
type NodeState uint8

const (
	// NodeActive is the only state in which a node receives replicas.
	NodeActive NodeState = 1
	// NodeDraining moves all replicas off a node, which stays a member. It is
	// drained once View.CountReplicas returns 0.
	NodeDraining NodeState = 2
	// NodeRemoving drains a node and then retires it. The state is final.
	NodeRemoving NodeState = 3
)

// String returns the name of s in the admin API.
func (s NodeState) String() string {
	switch s {
	case NodeActive:
		return "active"
	case NodeDraining:
		return "draining"
	case NodeRemoving:
		return "removing"
	default:
		return fmt.Sprintf("NodeState(%d)", uint8(s))
	}
}

// Node is one incarnation of a node.
type Node struct {
	ID identity.NodeID `cbor:"1,keyasint"`
	// Name is a label. Of the nodes that share one, all but the newest are removing.
	Name string `cbor:"2,keyasint"`
	// Zone is the failure domain, or empty.
	Zone string `cbor:"3,keyasint"`
	// BrokerID is unique in the table. It changes only when a replacement takes it.
	BrokerID  identity.BrokerID `cbor:"4,keyasint"`
	State     NodeState         `cbor:"5,keyasint"`
	JoinToken identity.Token    `cbor:"6,keyasint"`
	// Addresses is the last committed hint. A handshake supersedes it.
	Addresses network.Addresses `cbor:"7,keyasint"`
	// Version is the View.Version that last changed a field other than Lineages.
	Version uint64 `cbor:"8,keyasint"`
	// MaintenanceEndUnixMillis is when the node's maintenance expires, or 0 outside one.
	MaintenanceEndUnixMillis int64 `cbor:"24,keyasint,omitempty"`
	// IsLost marks a removing node that a disaster recovery has given up. Peers treat it as retired.
	IsLost bool `cbor:"32,keyasint,omitempty"`
	// Lineages has the last commits of CommitLineage, oldest first.
	Lineages []identity.LineageCommit `cbor:"20,keyasint,omitempty"`
}

// TopicSettings are the properties of a topic that AlterTopic can change.
type TopicSettings struct {
	ReplicaCount int `cbor:"1,keyasint"`
	// RetentionTime and RetentionBytes apply per partition. Zero is unlimited; see also GetRetention.
	RetentionTime  time.Duration `cbor:"2,keyasint"`
	RetentionBytes int64         `cbor:"3,keyasint"`
	MaxBatchBytes  int           `cbor:"4,keyasint"`
	// MinQuorumSize is Kafka's min.insync.replicas, or 0. It needs cluster version 3.
	MinQuorumSize int `cbor:"5,keyasint,omitempty"`
	// SegmentMillis is Kafka's segment.ms, or 0. It needs cluster version 3.
	SegmentMillis int64              `cbor:"6,keyasint,omitempty"`
	Remote        RemoteSettings     `cbor:"60,keyasint,omitzero"`
	Compaction    CompactionSettings `cbor:"70,keyasint,omitzero"`
	// SegmentBytes is Kafka's segment.bytes, or 0. It needs version.SegmentBytes.
	SegmentBytes int64          `cbor:"71,keyasint,omitempty"`
	Records      RecordSettings `cbor:"120,keyasint,omitzero"`
	// LeaderZone, unless empty, is where placement prefers the leaders. It needs version.LeaderZones.
	LeaderZone string `cbor:"108,keyasint,omitempty"`
}

// GetQuorumSize returns the number of replicas that have an acknowledged record.
func (s TopicSettings) GetQuorumSize() int { return s.ReplicaCount/2 + 1 }

// Topic is a named sequence of partitions.
type Topic struct {
	Name string         `cbor:"1,keyasint"`
	ID   identity.Token `cbor:"2,keyasint"`
	// Groups is indexed by partition. While IsDeleting, some of them are retired.
	Groups   []identity.GroupID `cbor:"3,keyasint"`
	Settings TopicSettings      `cbor:"4,keyasint"`
	// IsDeleting holds the name until every group has reported that it is sealed.
	IsDeleting bool `cbor:"5,keyasint"`
	// Version is the View.Version that last changed this row.
	Version uint64 `cbor:"6,keyasint"`
	// Epoch began with the topic's creation or the latest disaster recovery of one of its groups.
	Epoch TopicEpoch `cbor:"40,keyasint,omitempty"`
	// InitialTerm, unless it is 0, is the term of the first entry of each group. It keeps leader epochs
	// above those of a deleted topic with the same name, because librdkafka ignores lower ones.
	InitialTerm raft.Term `cbor:"42,keyasint,omitempty"`
	// InitialReplicaCount is 0 unless the topic FollowsNodeCount.
	InitialReplicaCount int `cbor:"100,keyasint,omitempty"`
}

// IsInternal reports whether the cluster owns t.
func (t Topic) IsInternal() bool { return isInternalName(t.Name) }

// MoveReason is why a move was opened, so that placement can abort the move when
// the reason ends. Its values are stored.
type MoveReason uint8

const (
	// ReasonEvacuate takes a replica off a draining or removing node.
	ReasonEvacuate MoveReason = 1
	// ReasonRepair replaces a replica on a dead node.
	ReasonRepair MoveReason = 2
	// ReasonResize changes the number of voters.
	ReasonResize MoveReason = 3
	// ReasonRebalance improves zone spread or balance.
	ReasonRebalance MoveReason = 4
	// ReasonRecover is a step of a disaster recovery. It copies nothing.
	ReasonRecover MoveReason = 5
)

// String returns the name of r in the admin API.
func (r MoveReason) String() string {
	switch r {
	case ReasonEvacuate:
		return "evacuate"
	case ReasonRepair:
		return "repair"
	case ReasonResize:
		return "resize"
	case ReasonRebalance:
		return "rebalance"
	case ReasonRecover:
		return "recover"
	default:
		return fmt.Sprintf("MoveReason(%d)", uint8(r))
	}
}

// Group is the placement of one Raft group. Its members are on distinct nodes, all
// of which are in the node table.
type Group struct {
	ID        identity.GroupID
	Kind      statemachine.Kind
	TopicID   identity.Token
	Partition int32
	// IsCreating holds until the group's first report. Until then the group serves
	// no client and has no move, so it can be discarded without its quorum.
	IsCreating bool
	// Voters is the configuration as of the last closed move, or the initial one.
	Voters []identity.Member
	// Move is the open move, or zero. Its version is the View.Version that opened it.
	Move       raft.Move
	MoveReason MoveReason
	// IsRefill means that the move fills a node that joined or returned with few replicas.
	IsRefill bool
	// PreferredLeader is the node of one of Voters.
	PreferredLeader identity.NodeID
	// IsLeaderPinned means that an operator chose PreferredLeader, so rebalancing keeps it.
	IsLeaderPinned bool
	// AssignedNodes is nil, or the nodes that an operator has chosen, preferred leader first. They may not be members yet, or be retired.
	// The assignment ends when a move removes one of them. It needs version.Assignments.
	AssignedNodes []identity.NodeID
	// Origin is zero until the first disaster recovery of the group.
	Origin raft.Origin
	// UncommittedTails has at most one element per generation, besides those of forks that await their offset reset.
	UncommittedTails []UncommittedTail
	// Version is the View.Version that last changed this row.
	Version uint64
}

// IsMoving reports whether g has an open move.
func (g Group) IsMoving() bool { return g.Move.Version != 0 }

// GetQuorumSize returns the lowest number of replicas that acknowledge a record until the next move opens.
func (g Group) GetQuorumSize() int {
	voterCount := len(g.Voters)
	if g.Move.Add.IsZero() && !g.Move.Remove.IsZero() {
		voterCount--
	}
	return voterCount/2 + 1
}

func (g *Group) setMove(move raft.Move, reason MoveReason) {
	g.Move, g.MoveReason, g.IsRefill = move, reason, false
}

// Members yields the voters and then the replica that the open move adds.
func (g Group) Members() iter.Seq[identity.Member] {
	return func(yield func(identity.Member) bool) {
		for _, voter := range g.Voters {
			if !yield(voter) {
				return
			}
		}
		if !g.Move.Add.IsZero() {
			yield(g.Move.Add)
		}
	}
}

// FindMember returns the member of g that nodeID hosts.
func (g Group) FindMember(nodeID identity.NodeID) (identity.Member, bool) {
	for member := range g.Members() {
		if member.NodeID == nodeID {
			return member, true
		}
	}
	return identity.Member{}, false
}
