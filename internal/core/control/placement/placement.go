// Package placement decides which nodes host and lead each group.
//
// Its functions are pure and deterministic. They keep no state between calls and
// read no clock, so a new controller leader continues where the last one stopped.
// Open moves count as completed, which makes planning again at any time harmless.
// docs/control-plane.md describes the rules.
package placement

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// ErrInsufficientNodes marks a topic that needs more live nodes with free disk space.
var ErrInsufficientNodes = errcode.NewRetryable("insufficient_nodes", "too few nodes can receive replicas")

// ErrMemoryLimit marks a topic whose replicas would exceed the memory budgets of the nodes.
var ErrMemoryLimit = errcode.New("memory_limit", "the nodes have too little memory for more replicas")

// Input is the state from which a plan is computed.
type Input struct {
	View *metadata.View
	// GetNodeStatus and GetGroupLoad are called once per node and group of View.
	GetNodeStatus func(identity.NodeID) NodeStatus
	GetGroupLoad  func(identity.GroupID) GroupLoad
	Limits        Limits
	// ControllerLeaderID is the node that leads the controller group.
	ControllerLeaderID identity.NodeID
}

// NodeStatus is what the controller has observed of a node. The zero value suits a
// node that has not reported yet: it neither gains nor loses replicas.
type NodeStatus struct {
	// IsLive means that the node runs and that its Health is in service.
	IsLive bool
	// Health is set only for a node that runs. One that is not in service is treated as down,
	// except that it may complete the quorum of a move and is never retired.
	Health       health.State
	Reachability health.Reachability
	load.Assessment
	// Downtime is how long the node has not been live.
	Downtime time.Duration
	// IsExpectedBack means that the node is down as part of a restart or an outage, so DeadNodeTimeout applies to all its groups.
	IsExpectedBack bool
	// HasReplacement means that the node is unreachable, and that another has since joined its zone under a new name.
	HasReplacement bool
	// WasLagging means that the node has recently been slower than the producers of its partitions. It gets no
	// optional move. LaggingGroupIDs are the sorted groups in which it still is behind.
	WasLagging      bool
	LaggingGroupIDs []identity.GroupID
	// IsRefillDelayed means that the node has joined within Settings.RefillDelayMillis, and so waits for the replicas of a leaving node.
	IsRefillDelayed bool
	// IsStalled means that the moves to the node have made no progress. They are aborted, and it gets no other.
	IsStalled bool
	// LacksRemoteStore means that the node cannot use the object store, although most others can.
	LacksRemoteStore bool
	// The disk is not limited if DiskCapacityBytes is zero.
	DiskUsedBytes, DiskCapacityBytes int64
	// RecentlyReleasedBytes is the size of the replicas that have left the node, but may still count toward DiskUsedBytes.
	RecentlyReleasedBytes int64
	// MaxReplicaCount is what the node's memory allows, or 0 if that is unknown.
	MaxReplicaCount int
	// IsDiskUnknown means that the node has yet to report those. It gets no move until then.
	IsDiskUnknown bool
	// IsDiskExhausted means that writes fail or are about to, possibly for lack of inodes or quota.
	IsDiskExhausted bool
	// IsDiskOutdated means that the node's sole replicas await a disaster recovery. It gets no other until then.
	IsDiskOutdated bool
}

// GroupLoad is what the controller has observed of a group. Keep the last value
// while the group has no leader.
type GroupLoad struct {
	// IsUnknown marks a group that has not reported to this controller leader. While
	// any created group is unknown, bytes and leader load are not rebalanced.
	IsUnknown bool
	// SizeBytes is the size of one replica on its disk, without what is only in remote storage.
	SizeBytes int64
	// BytesPerSecond is the append rate, averaged over at least tens of seconds.
	BytesPerSecond float64
	// SteadyTime is how long that rate has stayed within a factor of 2.
	SteadyTime time.Duration
	// CopiedBytes is the part of SizeBytes that the target of the open move has reported.
	CopiedBytes int64
}

// Limits are the timeouts and bounds of placement.
type Limits struct {
	// DeadNodeTimeout is the downtime after which a node's replicas are rebuilt.
	DeadNodeTimeout time.Duration
	// RiskTimeout replaces it for a group that the next failure would stop, unless the node is expected back.
	RiskTimeout time.Duration
	// OutageDelay is added to DeadNodeTimeout while more than a third of the nodes
	// or a whole zone is down, or many nodes are unhealthy.
	OutageDelay time.Duration
	// MoveTargetTimeout is the downtime after which moves to a node, or that need it as a voter, are aborted.
	MoveTargetTimeout time.Duration
	// UnhealthyTargetTimeout replaces it for a failed node, for which no restart is under way.
	// It is also the downtime after which a voter that holds up a required move is replaced.
	UnhealthyTargetTimeout time.Duration
	// CreationTimeout is the downtime after which new replicas stop waiting for a node:
	// its creating groups are replaced, and internal groups no longer expect to grow onto it.
	// It also replaces DeadNodeTimeout for a node that has a replacement.
	CreationTimeout time.Duration
	// RetirementTimeout is the downtime after which a node without replicas is retired.
	RetirementTimeout time.Duration

	// MaxIncomingMoves and MaxOutgoingMoves bound the open moves to and from a node.
	MaxIncomingMoves, MaxOutgoingMoves int
	// MaxIncomingBytes is the total size of the open moves to a node at which it gets
	// no further move.
	MaxIncomingBytes int64
	// MaxOutageRepairs bounds the open repairs in the cluster during an outage.
	MaxOutageRepairs int
	// MaxDiskFraction is the disk usage that no move may exceed on its target, at the default disk limit.
	MaxDiskFraction float64
	// SoftPeerLimit is the number of peers above which a node is given another one
	// only if zone spread or balance requires it.
	SoftPeerLimit int
}

// DefaultLimits returns the limits for the given dead-node timeout.
func DefaultLimits(deadNodeTimeout time.Duration) Limits {
	return Limits{
		DeadNodeTimeout:        deadNodeTimeout,
		RiskTimeout:            min(deadNodeTimeout, 10*time.Second),
		OutageDelay:            2 * deadNodeTimeout,
		MoveTargetTimeout:      min(deadNodeTimeout, 30*time.Second),
		UnhealthyTargetTimeout: min(deadNodeTimeout, 10*time.Second),
		CreationTimeout:        min(deadNodeTimeout, 3*time.Second),
		RetirementTimeout:      max(deadNodeTimeout, 24*time.Hour),
		MaxIncomingMoves:       64,
		MaxOutgoingMoves:       128,
		MaxIncomingBytes:       16 << 30,
		MaxOutageRepairs:       16,
		MaxDiskFraction:        0.85,
		SoftPeerLimit:          16,
	}
}

// Plan is the next step toward a balanced cluster.
type Plan struct {
	// Operations are proposed as one command, Input.View.NewCommand(Operations...).
	// They open and abort moves, set preferred leaders, replace creating groups and
	// retire nodes. Plan again once that command is applied.
	Operations []metadata.Operation
	// Blockers explains the required changes that cannot start yet.
	Blockers []Blocker
	// BlockedMoves lists the changes that Blockers counts.
	BlockedMoves []PendingMove
	// InternalReplicaCount is the target size of internal groups. Unlike
	// View.GetTargetReplicaCount, it counts dead nodes only if they hold replicas, and only up to a size of 3.
	// It is 3 instead of 4 if only that size survives the loss of any one zone.
	InternalReplicaCount int
	// UnfilledNodeIDs are far below their share of replicas, and may get more once other moves have closed, reports have arrived or their stall or delay has ended.
	UnfilledNodeIDs []identity.NodeID
	// OutageNodeIDs are down as part of an outage. They stay expected back when the others have returned.
	OutageNodeIDs []identity.NodeID
}

// IsEmpty reports whether p changes nothing. A cluster is balanced if its plan is
// empty and has no blocker, and no move is open.
func (p Plan) IsEmpty() bool { return len(p.Operations) == 0 }
