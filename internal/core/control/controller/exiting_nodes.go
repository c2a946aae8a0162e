package controller

import (
	"errors"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// maxExitTime exceeds the 13.3 s for which a retired node can wait for its Kafka clients to move.
	maxExitTime = 14 * time.Second
	// exitProbeTimeout is how long a machine that was powered off after its retirement delays a join.
	exitProbeTimeout = 250 * time.Millisecond
)

// exitingNodes remembers each retired node for maxExitTime, so that no new node gets a BrokerID
// under which a process still serves. The Java client would send the requests for the new node
// over its connection to that process.
type exitingNodes struct {
	loop      sched.Queue
	transport *transport.Transport
	nodes     []metadata.Node // in the order of their retirement
}

// recordRetirements takes a delta, which may be nil, and the view before it.
func (e *exitingNodes) recordRetirements(previous *metadata.View, delta *metadata.Delta) {
	if delta == nil || previous.ClusterVersion < version.V2 { // see metadata.Join.ReservedBrokerIDs
		return
	}
	for _, nodeID := range delta.DeletedNodes {
		node, _ := previous.GetNode(nodeID)
		e.nodes = append(e.nodes, node)
		e.loop.PostAfter(maxExitTime, func() { e.nodes = slices.Delete(e.nodes, 0, 1) })
	}
}

// listServedBrokerIDs calls done with the BrokerIDs of the retired nodes whose process answers.
func (e *exitingNodes) listServedBrokerIDs(done func([]identity.BrokerID)) {
	var brokerIDs []identity.BrokerID
	sched.RunForEach(e.nodes, func(_ int, node metadata.Node, finish func()) {
		// The handshake identifies a retired node, so the method does not matter.
		InspectMethod.CallAddress(e.transport, node.Addresses.Peer, nil, exitProbeTimeout, func(_ NodeInspection, err error) {
			if errors.Is(err, transport.ErrRetired) {
				brokerIDs = append(brokerIDs, node.BrokerID)
			}
			finish()
		})
	}, func() { done(brokerIDs) })
}
