package transport

import (
	"errors"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Reasons to refuse a handshake, besides version.ErrUnsupported. The error of a call that
// one of them prevented wraps both errcode.ErrUnavailable and the reason.
var (
	// ErrClusterMismatch marks a peer with another ClusterID.
	ErrClusterMismatch = errcode.New("cluster_mismatch", "nodes belong to different clusters")
	// ErrHistoryMismatch marks a peer on the other side of a disaster recovery.
	ErrHistoryMismatch = errcode.New("history_mismatch", "the metadata of the nodes has diverged in a disaster recovery")
	// ErrCopiedCluster marks a peer on the other side of a start from copied data directories.
	ErrCopiedCluster = errcode.New("copied_cluster", "the nodes belong to different copies of one cluster")
	// ErrLineageSuperseded marks a process whose node has since recovered on another data directory.
	ErrLineageSuperseded = errcode.New("lineage_superseded", "another copy of the data directory has replaced this one")
	// ErrDuplicateNode marks a process whose node has a link from another data directory.
	ErrDuplicateNode = errcode.NewRetryable("duplicate_node", "another process of the node is connected")
	// ErrNodeMismatch marks an address that does not belong to the dialed NodeID.
	ErrNodeMismatch = errcode.NewRetryable("node_mismatch", "address belongs to another node")
	// ErrRetired marks a connection from a retired NodeID.
	ErrRetired = errcode.New("peer_retired", "node is retired")
)

// ErrUnknownMethod marks a call for which the peer has no handler.
var ErrUnknownMethod = errcode.New("unknown_method", "unknown method")

// Local reasons to end a connection or a call.
var (
	errClosed     = errors.New("transport is closed")
	errIdle       = errors.New("link is unused")
	errNoAddress  = errors.New("peer address is unknown")
	errNotPeer    = errors.New("node is not a current peer")
	errQueueFull  = errors.New("send queue is full")
	errSilent     = errors.New("silence timeout expired")
	errSuperseded = errors.New("superseded by another connection")
	errTimeout    = errors.New("timeout expired")
)
