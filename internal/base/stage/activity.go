package stage

// Activity is background work of a node that can delay the requests which run beside it.
type Activity string

// The activities that a node observes.
const (
	// CopyIn and CopyOut are the transfer of a replica's files to and from the node.
	CopyIn  Activity = "copy_in"
	CopyOut Activity = "copy_out"
	// Checkpoint is the sync of a replica's files, which frees the WAL.
	Checkpoint Activity = "checkpoint"
	// Deletion is the removal of a file, or the release of its blocks.
	Deletion Activity = "deletion"
	// Handover is a change of the leader or the members of any group on the node.
	Handover Activity = "handover"
	// GarbageCollection is the end of a cycle of Go's collector.
	GarbageCollection Activity = "gc"
)
