package admin

import "github.com/churnlog/churnlog/internal/base/identity"

// MoveList is the response of GET /v1/moves.
type MoveList struct {
	// Moves has the open moves by group ID, and then those that have not started.
	Moves []Move `json:"moves"`
	// CopyProgress has the totals of Moves.
	CopyProgress
}

// Move adds one replica to a group, removes one, or does both.
type Move struct {
	Topic     string           `json:"topic"`
	Partition int32            `json:"partition"`
	GroupID   identity.GroupID `json:"group_id"`
	// Source loses its replica and Target gains one. Both are node names. The name is
	// empty and the ID is 0 if the move has no such node, or has none yet.
	Source       string          `json:"source"`
	SourceNodeID identity.NodeID `json:"source_node_id"`
	Target       string          `json:"target"`
	TargetNodeID identity.NodeID `json:"target_node_id"`
	// Reason is "evacuate", "repair", "resize" or "rebalance".
	Reason string `json:"reason"`
	// State is "planned", "queued", "copying", "reconfiguring", "aborting" or "blocked".
	State string `json:"state"`
	// BlockedReason is empty unless State is "blocked".
	BlockedReason string `json:"blocked_reason"`
	CopyProgress
}

// CopyProgress describes the bytes that moves have to copy.
type CopyProgress struct {
	TotalBytes     int64 `json:"total_bytes"`
	RemainingBytes int64 `json:"remaining_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RemainingMillis is the time left at that rate. It is nil while the rate is 0.
	RemainingMillis *int64 `json:"remaining_ms"`
}
