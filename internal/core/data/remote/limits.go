package remote

import (
	"cmp"
	"time"
)

const (
	// maxRollBytesDivisor bounds how far Limits.MaxActiveBytes lowers Limits.RollBytes, and with it the number of objects.
	maxRollBytesDivisor = 128
	// Limits.MaxActiveBytes holds for each replicasPerActiveBound replicas, up to maxActiveBoundScale times. A node with
	// thousands of replicas needs tens of seconds for their moves anyway, and would otherwise write very small objects.
	replicasPerActiveBound = 2048
	maxActiveBoundScale    = 4
)

// Limits are the sizes and intervals of a Service. Zero selects the default of each. A simulation
// lowers them to reach every path with little data.
type Limits struct {
	// An active segment rolls once it has both RollBytes (8 MiB) and an age of RollAge (1 minute).
	RollBytes int64
	RollAge   time.Duration
	// MaxActiveBytes (1 GiB) is the size of a node's active segments above which they roll at less than RollBytes.
	MaxActiveBytes int64
	// MaxRolledBytes (2 GiB) bounds what a node appends within the default local retention time, which otherwise shrinks.
	MaxRolledBytes int64
	// SummaryChildCount (128) is the number of entries of the segment list that one index object replaces.
	SummaryChildCount int
	// ChunkBytes (1 MiB) is the unit of file reads and ranged requests.
	ChunkBytes int64
	// CacheBytes is chunkcache.Config.CapacityBytes.
	CacheBytes int64
	// AuditInterval (24 hours) is how often a leader compares its segments with a listing.
	AuditInterval time.Duration
}

func (l Limits) getMaxActiveBytes(replicaCount int) int64 {
	return min(max(l.MaxActiveBytes*int64(replicaCount)/replicasPerActiveBound, l.MaxActiveBytes), maxActiveBoundScale*l.MaxActiveBytes)
}

func (l Limits) applyDefaults() Limits {
	l.RollBytes, l.RollAge = cmp.Or(l.RollBytes, 8<<20), cmp.Or(l.RollAge, time.Minute)
	l.MaxActiveBytes, l.SummaryChildCount = cmp.Or(l.MaxActiveBytes, 1<<30), cmp.Or(l.SummaryChildCount, 128)
	l.ChunkBytes, l.AuditInterval = cmp.Or(l.ChunkBytes, 1<<20), cmp.Or(l.AuditInterval, 24*time.Hour)
	l.MaxRolledBytes = cmp.Or(l.MaxRolledBytes, 2<<30)
	return l
}
