package controller

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// Status summarizes the cluster. Group counts include internal groups.
type Status struct {
	ClusterID identity.ClusterID `cbor:"1,keyasint"`
	// ViewVersion is the version of the metadata that the status describes.
	ViewVersion uint64 `cbor:"2,keyasint"`
	// ControllerLeader is the name of the node that computed the status. It is empty
	// if no controller leader answered, in which case the status holds one node's
	// last knowledge and the three conditions are false.
	ControllerLeader string `cbor:"3,keyasint"`

	// IsAvailable means that every group has a leader.
	IsAvailable bool `cbor:"4,keyasint"`
	// IsHealthy means that the cluster is available, every group has its full count
	// of live, caught-up voters, none refuses appends for lack of disk space, and no
	// change is in progress or due.
	IsHealthy bool `cbor:"5,keyasint"`
	// IsBalanced means that the cluster is healthy, placement plans nothing, and
	// every group is led by its preferred leader.
	IsBalanced bool `cbor:"6,keyasint"`
	// Blockers explains, in a bounded number of sentences, why the three conditions
	// do not all hold. It is empty exactly if IsBalanced.
	Blockers []string `cbor:"7,keyasint"`
	// Warnings describes problems that affect none of the three conditions.
	Warnings []string `cbor:"20,keyasint,omitempty"`

	GroupCount                int `cbor:"8,keyasint"`
	LeaderlessGroupCount      int `cbor:"9,keyasint"`
	UnderReplicatedGroupCount int `cbor:"10,keyasint"`
	// ReconfiguringGroupCount counts groups that are being created, moved or deleted,
	// or for which placement plans a move.
	ReconfiguringGroupCount int `cbor:"11,keyasint"`
	// CreatingGroupCount counts those among them that are being created. They may also count as leaderless and under-replicated.
	CreatingGroupCount int `cbor:"21,keyasint,omitempty"`
	// LostObjectCount counts the partitions with a missing or damaged object in remote storage.
	LostObjectCount int `cbor:"60,keyasint,omitempty"`

	// Nodes is sorted by name, then newest incarnation first.
	Nodes  []NodeStatus `cbor:"12,keyasint"`
	Writes WriteStatus  `cbor:"13,keyasint"`
}

// NodeStatus describes one member.
type NodeStatus struct {
	ID       identity.NodeID   `cbor:"1,keyasint"`
	Name     string            `cbor:"2,keyasint"`
	Zone     string            `cbor:"3,keyasint"`
	BrokerID identity.BrokerID `cbor:"4,keyasint"`
	// State is "active", "draining", "drained", "maintenance" or "removing".
	State        string            `cbor:"5,keyasint"`
	IsLive       bool              `cbor:"6,keyasint"`
	ReplicaCount int               `cbor:"7,keyasint"`
	LeaderCount  int               `cbor:"8,keyasint"`
	Addresses    network.Addresses `cbor:"9,keyasint"`
	// DiskUsedBytes and DiskTotalBytes are 0 until the node has reported them.
	DiskUsedBytes  int64 `cbor:"10,keyasint"`
	DiskTotalBytes int64 `cbor:"11,keyasint"`
	// MaintenanceEndUnixMillis is that of metadata.Node.
	MaintenanceEndUnixMillis int64 `cbor:"24,keyasint,omitempty"`
	// Problems lists what is wrong with a live node. Status.Blockers and Status.Warnings have the details.
	Problems []string `cbor:"25,keyasint,omitempty"`
	// Clock is zero unless the node has answered.
	Clock clustertime.Health `cbor:"26,keyasint"`
	// IsConfirmed is the positive form of IsLive, which also holds for a node that a new controller leader
	// has yet to reach. It is nil in an estimate, and if the leader's release reports neither it nor IsAwaitingReplicas.
	IsConfirmed *bool `cbor:"27,keyasint,omitempty"`
	// IsAwaitingReplicas means that a move to the node is open or planned, or may still be planned.
	IsAwaitingReplicas bool `cbor:"28,keyasint,omitempty"`
}

// The values in NodeStatus.Problems. Users see them unchanged. The name of a health.State is one too.
const (
	ProblemDiskFull  = "disk-full"
	ProblemClockSkew = "clock-skew"
)

// DescribeNodeState returns the NodeStatus.State of a node of view.
func DescribeNodeState(view *metadata.View, node metadata.Node) string {
	switch {
	case node.State == metadata.NodeDraining && view.CountReplicas(node.ID) == 0:
		return "drained"
	case node.State == metadata.NodeActive && node.IsInMaintenance():
		return "maintenance"
	default:
		return node.State.String()
	}
}
