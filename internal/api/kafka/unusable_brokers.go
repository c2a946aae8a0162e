package kafka

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// This file moves clients off a node whose responses do not reach them. They would wait for their request timeout,
// although the node has handed over its leaders. Some abort their requests to a broker that Metadata omits.

const (
	// maxOmissionTime exceeds the request timeout of those clients. Only a client that knows the node can show that it has recovered.
	maxOmissionTime = 30 * time.Second
	// After refreshDelay the other nodes omit it too. franz-go repeats a refresh only after 5 s.
	refreshDelay = 3 * monitorInterval
)

// omission is immutable.
type omission struct {
	nodeIDs []identity.NodeID
	// startedAt is when the latest of those was added.
	startedAt time.Time
}

// unusableBrokers is a Cluster in which the omitted nodes are departing. It is safe for concurrent use.
type unusableBrokers struct {
	Cluster
	changeCount atomic.Uint64
	// current is nil while Metadata omits no node for this reason.
	current atomic.Pointer[omission]
	// startTimes belongs to the core loop. It has the nodes that lose responses and have led nothing since that time.
	startTimes map[identity.NodeID]time.Time
}

// IsDeparting implements Cluster.
func (u *unusableBrokers) IsDeparting(nodeID identity.NodeID) bool {
	return u.Cluster.IsDeparting(nodeID) || slices.Contains(u.current.Load().listNodeIDs(), nodeID)
}

// GetSoftVersion implements Cluster.
func (u *unusableBrokers) GetSoftVersion() uint64 {
	return u.Cluster.GetSoftVersion() + u.changeCount.Load()
}

// updateOmission takes the nodes that lose responses. It runs on the core loop.
func (u *unusableBrokers) updateOmission(losingIDs []identity.NodeID, now time.Time) {
	view := u.GetView()
	if view == nil || len(losingIDs)+len(u.startTimes) == 0 {
		return
	}
	startTimes, next := map[identity.NodeID]time.Time{}, &omission{}
	for _, nodeID := range losingIDs {
		startTime, hasStarted := u.startTimes[nodeID]
		if !hasStarted && leadsAnyPartition(u.Cluster, view, nodeID) {
			continue
		}
		if !hasStarted {
			startTime = now
		}
		if startTimes[nodeID] = startTime; now.Sub(startTime) < maxOmissionTime {
			if next.nodeIDs = append(next.nodeIDs, nodeID); startTime.After(next.startedAt) {
				next.startedAt = startTime
			}
		}
	}
	if u.startTimes = startTimes; slices.Equal(next.nodeIDs, u.current.Load().listNodeIDs()) {
		return
	}
	if len(next.nodeIDs) == 0 {
		next = nil
	}
	u.current.Store(next)
	u.changeCount.Add(1)
}

func (o *omission) listNodeIDs() []identity.NodeID {
	if o == nil {
		return nil
	}
	return o.nodeIDs
}

// requestMetadataRefresh refuses the first of targets if the client may still know an omitted broker. It runs on the reader.
func (c *connection) requestMetadataRefresh(targets []target) {
	omitted := c.server.unusableBrokers.current.Load()
	if omitted == nil || !c.refreshedAt.Before(omitted.startedAt) || !c.handover.GetProfile().AbortsRequestsToOmittedBroker {
		return
	}
	if len(targets) > 0 && targets[0].errorCode == 0 && time.Since(omitted.startedAt) >= refreshDelay {
		targets[0].errorCode, c.refreshedAt = kerr.LeaderNotAvailable.Code, time.Now()
	}
}
