package health

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// A latency is worth a report once it has changed by 1/changeDivisor of both its value
// and the slowdown that matters.
const changeDivisor = 4

// Observation is what one node knows of its links and its disk.
type Observation struct {
	// The peers by the condition of their link. Each list is sorted.
	WorkingIDs     []identity.NodeID `cbor:"1,keyasint,omitempty"`
	UnreachableIDs []identity.NodeID `cbor:"2,keyasint,omitempty"`
	DelayedIDs     []identity.NodeID `cbor:"3,keyasint,omitempty"`
	// RoundTripTime is the mean of the node's fastest link, and so bounds the delay that the
	// node itself causes. It is 0 with fewer than two links.
	RoundTripTime time.Duration `cbor:"4,keyasint,omitempty"`
	// SyncTime is the mean duration of a WAL sync, or 0 without writes.
	SyncTime time.Duration `cbor:"5,keyasint,omitempty"`
	// DiskState is Healthy, DiskFaulty or DiskStalled.
	DiskState  State `cbor:"6,keyasint,omitempty"`
	IsFlapping bool  `cbor:"7,keyasint,omitempty"`
	// OtherWorkingIDs are the sorted peers of the remaining working links, which nothing keeps
	// open. Only a Disconnected node lists them, and no State depends on them.
	OtherWorkingIDs []identity.NodeID `cbor:"30,keyasint,omitempty"`
	// BottleneckIDs are the sorted peers whose link has a backlog, although another link of the node is much faster.
	BottleneckIDs []identity.NodeID `cbor:"31,keyasint,omitempty"`
	// SilentSourceIDs are the sorted peers whose files do not arrive, while none arrives from any other.
	SilentSourceIDs []identity.NodeID `cbor:"32,keyasint,omitempty"`
	// IsLosingResponses means that responses did not reach several clients, and none has arrived since the hold time.
	IsLosingResponses bool `cbor:"33,keyasint,omitempty"`
	// HasStalledClients means that the latest sample showed that loss.
	HasStalledClients bool `cbor:"39,keyasint,omitempty"`
}

// DiffersFrom reports whether o could lead to other verdicts or another Reachability than previous.
func (o *Observation) DiffersFrom(previous *Observation) bool {
	hasChanged := func(left, right, minSlowdown time.Duration) bool {
		return (left - right).Abs() > max(left, right, minSlowdown)/changeDivisor
	}
	return !slices.Equal(o.WorkingIDs, previous.WorkingIDs) ||
		!slices.Equal(o.OtherWorkingIDs, previous.OtherWorkingIDs) ||
		!slices.Equal(o.UnreachableIDs, previous.UnreachableIDs) ||
		!slices.Equal(o.DelayedIDs, previous.DelayedIDs) ||
		!slices.Equal(o.BottleneckIDs, previous.BottleneckIDs) ||
		!slices.Equal(o.SilentSourceIDs, previous.SilentSourceIDs) ||
		o.IsLosingResponses != previous.IsLosingResponses || o.HasStalledClients != previous.HasStalledClients ||
		(o.RoundTripTime == 0) != (previous.RoundTripTime == 0) ||
		hasChanged(o.RoundTripTime, previous.RoundTripTime, minRoundTripSlowdown) ||
		hasChanged(o.SyncTime, previous.SyncTime, minSyncSlowdown) ||
		o.DiskState != previous.DiskState || o.IsFlapping != previous.IsFlapping
}
