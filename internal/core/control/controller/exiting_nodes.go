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
	// probes holds the pending probe of each address, which all its retired nodes and concurrent joins share.
	// Otherwise the connections of a join would grow with the rate of rebuilds.
	probes []*exitProbe
}

type exitProbe struct {
	address   string
	callbacks []func(isServing bool)
}

// recordRetirements takes a delta, which may be nil, and the view before it.
func (e *exitingNodes) recordRetirements(previous *metadata.View, delta *metadata.Delta) {
	if delta == nil || !previous.Supports(version.ReservedBrokerIDs) { // see metadata.Join.ReservedBrokerIDs
		return
	}
	for _, nodeID := range delta.DeletedNodes {
		node, _ := previous.GetNode(nodeID)
		e.nodes = append(e.nodes, node)
		// An earlier probe may have reached the node before its retirement.
		e.probes = slices.DeleteFunc(e.probes, func(probe *exitProbe) bool { return probe.address == node.Addresses.Peer })
		e.loop.PostAfter(maxExitTime, func() { e.nodes = slices.Delete(e.nodes, 0, 1) })
	}
}

// listServedBrokerIDs calls done with the BrokerIDs of the retired nodes whose process answers.
func (e *exitingNodes) listServedBrokerIDs(done func([]identity.BrokerID)) {
	var brokerIDs []identity.BrokerID
	sched.RunForEach(e.nodes, func(_ int, node metadata.Node, finish func()) {
		e.probeAddress(node.Addresses.Peer, func(isServing bool) {
			if isServing {
				brokerIDs = append(brokerIDs, node.BrokerID)
			}
			finish()
		})
	}, func() { done(brokerIDs) })
}

// probeAddress calls done with whether the process of a retired node answers at address.
func (e *exitingNodes) probeAddress(address string, done func(isServing bool)) {
	if index := slices.IndexFunc(e.probes, func(probe *exitProbe) bool { return probe.address == address }); index >= 0 {
		e.probes[index].callbacks = append(e.probes[index].callbacks, done)
		return
	}
	probe := &exitProbe{address: address, callbacks: []func(bool){done}}
	e.probes = append(e.probes, probe)
	// The handshake identifies a retired node, so the method does not matter.
	InspectMethod.CallAddress(e.transport, address, nil, exitProbeTimeout, func(_ NodeInspection, err error) {
		e.probes = slices.DeleteFunc(e.probes, func(other *exitProbe) bool { return other == probe })
		for _, callback := range probe.callbacks {
			callback(errors.Is(err, transport.ErrRetired))
		}
	})
}
