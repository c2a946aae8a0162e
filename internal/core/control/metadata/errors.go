package metadata

import "github.com/churnlog/churnlog/internal/base/errcode"

// Sentinels of refused operations and undecodable input.
var (
	// ErrStale marks an operation that was planned from an outdated view.
	ErrStale = errcode.NewRetryable("stale_metadata", "metadata changed concurrently")
	// ErrVersionGap marks a delta that does not directly follow a view.
	ErrVersionGap = errcode.New("metadata_version_gap", "delta does not follow the view")
	// ErrUnsupportedFormat marks an encoding that a newer binary wrote.
	ErrUnsupportedFormat = errcode.New("unsupported_metadata_format", "unsupported metadata format")

	ErrInvalidNodeName = errcode.New("invalid_node_name", "invalid node name")
	ErrInvalidZone     = errcode.New("invalid_zone", "invalid zone")
	ErrNodeNotFound    = errcode.New("node_not_found", "node not found")
	ErrNodeNameInUse   = errcode.NewRetryable("node_name_in_use", "node name is in use")
	ErrNodeRemoving    = errcode.New("node_removing", "a removal cannot be canceled")
	ErrLastNode        = errcode.New("last_node", "no other node is active")
	ErrTooManyNodes    = errcode.New("too_many_nodes", "too many nodes")

	ErrInvalidTopicName      = errcode.New("invalid_topic_name", "invalid topic name")
	ErrInvalidPartitionCount = errcode.New("invalid_partition_count", "invalid partition count")
	ErrInvalidReplicaCount   = errcode.New("invalid_replica_count", "invalid replica count")
	ErrInvalidTopicSettings  = errcode.New("invalid_topic_settings", "invalid topic settings")
	ErrTopicExists           = errcode.New("topic_exists", "topic already exists")
	ErrTopicNotFound         = errcode.New("topic_not_found", "topic not found")
	// ErrTopicDeleting marks a name that is released once its topic's groups are sealed.
	ErrTopicDeleting = errcode.NewRetryable("topic_deleting", "topic is being deleted")
)
