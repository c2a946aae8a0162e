package kafka

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// departure has the handover.Redirection of this node. It is safe for concurrent use.
type departure struct {
	// redirection is nil unless this node is departing and leads no partition.
	redirection atomic.Pointer[handover.Redirection]
	// lastRedirectionUnixNanos is when a producer last needed it.
	lastRedirectionUnixNanos atomic.Int64
	// brokerID outlasts the retirement. It belongs to the core loop.
	brokerID int32
}

// update takes the advertised brokers after each change of the cluster. It runs on the core loop.
func (d *departure) update(cluster Cluster, view *metadata.View, advertised []handover.Broker) {
	nodeID := cluster.GetNodeID()
	node, isMember := view.GetNode(nodeID)
	if isMember {
		d.brokerID = int32(node.BrokerID)
	}
	if d.brokerID == 0 || isMember && (!isDeparting(cluster, nodeID) || leadsAnyPartition(cluster, view, nodeID)) {
		d.redirection.Store(nil)
		return
	}
	isLeaving := map[int32]bool{d.brokerID: true}
	for other := range view.Nodes() {
		if isDeparting(cluster, other.ID) {
			isLeaving[int32(other.BrokerID)] = true
		}
	}
	staying := slices.DeleteFunc(slices.Clone(advertised), func(broker handover.Broker) bool { return isLeaving[broker.NodeID] })
	next := &handover.Redirection{BrokerID: d.brokerID, StartTime: time.Now(), Staying: staying}
	if previous := d.redirection.Load(); previous != nil {
		next.StartTime = previous.StartTime
	}
	d.redirection.Store(next)
}

// isRedirecting reports whether unmoved producers keep arriving. They close their connections after the redirection.
func (d *departure) isRedirecting(now time.Time) bool {
	return now.Sub(time.Unix(0, d.lastRedirectionUnixNanos.Load())) < handover.IdleTime
}

// redirectProducer extends hinted, which is not empty. The client will interrupt its other requests to this
// node and repeat them after a backoff, so it must have none, and must be idempotent in case one is in transit.
func (p *produce) redirectProducer(hinted []handover.Broker) []handover.Broker {
	c, d, sequence := p.connection, &p.connection.server.departure, p.batches[0].baseSequence
	if !c.handover.GetProfile().FollowsAddressChange || !sequence.isIdempotent || c.pipeline.callCount > 1 || !isDeparting(c.server.config.Cluster, c.server.config.Cluster.GetNodeID()) {
		return hinted
	}
	d.lastRedirectionUnixNanos.Store(time.Now().UnixNano())
	return d.redirection.Load().AppendBrokers(hinted, sequence.producerID, time.Now())
}
