package admin

import "github.com/churnlog/churnlog/internal/base/identity"

// Cluster is the response of GET /v1/cluster. Group counts include internal groups.
type Cluster struct {
	ClusterID   string `json:"cluster_id"`
	IsAvailable bool   `json:"available"`
	IsHealthy   bool   `json:"healthy"`
	IsBalanced  bool   `json:"balanced"`
	Writes      Writes `json:"writes"`
	// ControllerLeader is a node name. It is empty in an estimate.
	ControllerLeader string `json:"controller_leader"`

	GroupCount                int `json:"group_count"`
	LeaderlessGroupCount      int `json:"leaderless_group_count"`
	UnderReplicatedGroupCount int `json:"under_replicated_group_count"`
	ReconfiguringGroupCount   int `json:"reconfiguring_group_count"`
	CreatingGroupCount        int `json:"creating_group_count"`
	// LostObjectCount counts the partitions with a missing or damaged object in remote storage.
	LostObjectCount int `json:"lost_object_count,omitempty"`

	// Blockers says why the three conditions do not all hold.
	Blockers []string `json:"blockers"`
	// Warnings describes problems that affect none of them.
	Warnings []string `json:"warnings"`
	// Nodes is sorted by name, then newest incarnation first.
	Nodes []Node `json:"nodes"`
}

// IsEstimate reports whether c is the last knowledge of a node that reached no
// controller leader. The three conditions are false in an estimate.
func (c Cluster) IsEstimate() bool { return c.ControllerLeader == "" }

// The values of Node.State.
const (
	NodeActive   = "active"
	NodeDraining = "draining"
	NodeDrained  = "drained"
	NodeRemoving = "removing"
	// NodeMaintenance replaces NodeActive during a maintenance.
	NodeMaintenance = "maintenance"
)

// Node is one incarnation of a member.
type Node struct {
	Name           string            `json:"name"`
	NodeID         identity.NodeID   `json:"node_id"`
	BrokerID       identity.BrokerID `json:"broker_id"`
	Zone           string            `json:"zone"`
	State          string            `json:"state"`
	IsLive         bool              `json:"live"`
	ReplicaCount   int               `json:"replica_count"`
	LeaderCount    int               `json:"leader_count"`
	KafkaAddress   string            `json:"kafka_address"`
	PeerAddress    string            `json:"peer_address"`
	AdminAddress   string            `json:"admin_address"`
	DiskUsedBytes  int64             `json:"disk_used_bytes"`
	DiskTotalBytes int64             `json:"disk_total_bytes"`
	// MaintenanceEndUnixMillis is when the node's maintenance expires, or 0 outside one.
	MaintenanceEndUnixMillis int64 `json:"maintenance_end_ms"`
	// ClockSkewMillis is how far the node's clock is ahead of the cluster time.
	ClockSkewMillis int64 `json:"clock_skew_ms"`
	// These are the fields of controller.NodeStatus.
	Problems           []string `json:"problems,omitempty"`
	IsConfirmed        *bool    `json:"confirmed,omitempty"`
	IsAwaitingReplicas bool     `json:"awaiting_replicas"`
}

// NodeList is the response of GET /v1/nodes.
type NodeList struct {
	Nodes []Node `json:"nodes"`
}

// InitResult is the response of POST /v1/cluster/init.
type InitResult struct {
	ClusterID string `json:"cluster_id"`
}

// NodeSelector is the body of a request that changes a node. Name
// alone selects its newest incarnation. If both fields are set, they must agree.
type NodeSelector struct {
	Name   string          `json:"name,omitempty"`
	NodeID identity.NodeID `json:"node_id,omitempty"`
}

// NodeResult identifies the incarnation that a NodeSelector selected.
type NodeResult struct {
	NodeSelector
	// IsRetired means that the incarnation has left the cluster.
	IsRetired bool `json:"retired"`
}

// The values of Topic.State.
const (
	TopicCreating = "creating"
	TopicActive   = "active"
	TopicDeleting = "deleting"
)

// Topic describes a topic. A retention of 0 is unlimited.
type Topic struct {
	Name            string `json:"name"`
	TopicID         string `json:"topic_id"`
	State           string `json:"state"`
	PartitionCount  int    `json:"partition_count"`
	ReplicaCount    int    `json:"replica_count"`
	RetentionMillis int64  `json:"retention_ms"`
	RetentionBytes  int64  `json:"retention_bytes"`
	MaxBatchBytes   int    `json:"max_batch_bytes"`
	LeaderZone      string `json:"leader_zone,omitempty"`
	CleanupSettings
	RemoteTopicSettings
	// Partitions is set only by GET /v1/topics/{name}.
	Partitions []Partition `json:"partitions,omitempty"`
}

// TopicList is the response of GET /v1/topics.
type TopicList struct {
	Topics []Topic `json:"topics"`
}

// Partition describes the placement of one group.
type Partition struct {
	Partition int32            `json:"partition"`
	GroupID   identity.GroupID `json:"group_id"`
	// Leader and LeaderNodeID are zero if the answering node knows of no live leader.
	Leader       string          `json:"leader"`
	LeaderNodeID identity.NodeID `json:"leader_node_id"`
	Term         uint64          `json:"term"`
	// Members includes the replica that an open move adds, which is not yet a voter.
	Members []Member `json:"members"`
	// AssignedNodes has the names of the nodes of a manual assignment, preferred leader first.
	AssignedNodes []string `json:"assigned_nodes,omitempty"`
}

// Member is one replica of a group.
type Member struct {
	ReplicaID identity.ReplicaID `json:"replica_id"`
	NodeID    identity.NodeID    `json:"node_id"`
	Name      string             `json:"name"`
	IsVoter   bool               `json:"voter"`
}

// TopicSettings is a part of two requests. A nil field selects the default in a
// CreateTopicRequest, and keeps its value in an AlterTopicRequest.
type TopicSettings struct {
	ReplicaCount    *int   `json:"replica_count,omitempty"`
	RetentionMillis *int64 `json:"retention_ms,omitempty"`
	RetentionBytes  *int64 `json:"retention_bytes,omitempty"`
	MaxBatchBytes   *int   `json:"max_batch_bytes,omitempty"`
	// LeaderZone is the zone that should have the leaders, or empty for none.
	LeaderZone *string `json:"leader_zone,omitempty"`
	CleanupSettings
	RemoteTopicSettings
}

// CreateTopicRequest is the body of POST /v1/topics.
type CreateTopicRequest struct {
	Name string `json:"name"`
	// TopicID is optional: 32 random hexadecimal digits, with which a repeated request
	// succeeds instead of finding that the topic exists.
	TopicID        string `json:"topic_id,omitempty"`
	PartitionCount int    `json:"partition_count"`
	TopicSettings
}

// AlterTopicRequest is the body of PATCH /v1/topics/{name}.
type AlterTopicRequest struct {
	// PartitionCount, unless nil, is the new total. It cannot decrease.
	PartitionCount *int `json:"partition_count,omitempty"`
	TopicSettings
}

// LocalReplicas is the response of GET /v1/local/replicas.
type LocalReplicas struct {
	Name string `json:"name"`
	// NodeID is 0 until the node is a member.
	NodeID               identity.NodeID `json:"node_id"`
	PeerCount            int             `json:"peer_count"`
	ClusterMetadataBytes int             `json:"cluster_metadata_bytes"`
	StaleMessageCount    uint64          `json:"stale_message_count"`
	Replicas             []Replica       `json:"replicas"`
}

// Replica is the state of one replica, as its own node sees it.
type Replica struct {
	Topic     string             `json:"topic"`
	Partition int32              `json:"partition"`
	GroupID   identity.GroupID   `json:"group_id"`
	ReplicaID identity.ReplicaID `json:"replica_id"`
	// Role is "leader", "follower", "candidate", "learner" or "recovering".
	Role           string `json:"role"`
	Term           uint64 `json:"term"`
	LastIndex      uint64 `json:"last_index"`
	LogStartOffset int64  `json:"log_start_offset"`
	HighWatermark  int64  `json:"high_watermark"`
	LogBytes       int64  `json:"log_bytes"`
	// MetadataBytes is the encoded size of what the replica persists besides records
	// and producer state.
	MetadataBytes int `json:"metadata_bytes"`
	// Members is the latest configuration in the replica's log.
	Members []Member `json:"members"`
	// Followers is set on a leader, and has the other members.
	Followers []Follower `json:"followers,omitempty"`
}

// Follower is a leader's record of another member.
type Follower struct {
	Member
	// MatchIndex is the last entry that the member has reported as synced in the current session.
	MatchIndex uint64 `json:"match_index"`
}
