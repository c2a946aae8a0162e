package kafka

import (
	"net"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// noValue is the protocol's absent broker ID, epoch, offset or timestamp.
const noValue = -1

// getLeaderEpoch returns the Raft term as a Kafka leader epoch.
func getLeaderEpoch(leader replica.Leader) int32 { return leader.Term.GetLeaderEpoch() }

// describeBroker returns the endpoint of node, or false if it has no valid one.
func describeBroker(cluster Cluster, node metadata.Node) (kmsg.MetadataResponseBroker, bool) {
	host, portText, err := net.SplitHostPort(cluster.GetAddresses(node.ID).Kafka)
	if err != nil {
		return kmsg.MetadataResponseBroker{}, false
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	broker := kmsg.MetadataResponseBroker{NodeID: int32(node.BrokerID), Host: host, Port: int32(port)}
	if node.Zone != "" {
		broker.Rack = new(node.Zone)
	}
	return broker, err == nil
}

// leaderHints builds the leader hints (KIP-951) of one response, and collects the
// endpoints that they refer to.
type leaderHints struct {
	cluster Cluster
	brokers []kmsg.MetadataResponseBroker
}

// addHint returns the newest known leader of the group, or noValue twice. observed
// is the local replica's knowledge. Even an outdated hint is useful: without one,
// franz-go waits up to 5 s for metadata.
func (h *leaderHints) addHint(groupID identity.GroupID, observed replica.Leader) (brokerID, epoch int32) {
	leader := h.cluster.GetLeader(groupID)
	if observed.NodeID != 0 && observed.Term >= leader.Term {
		leader = observed
	}
	view := h.cluster.GetView()
	node, ok := view.GetNode(leader.NodeID)
	if !ok || !isGroupUsable(view, groupID) || node.ID == h.cluster.GetNodeID() && isLeaderWithoutQuorum(h.cluster, groupID) {
		return noValue, noValue
	}
	broker, ok := describeBroker(h.cluster, node)
	if !ok {
		return noValue, noValue
	}
	if !slices.ContainsFunc(h.brokers, func(listed kmsg.MetadataResponseBroker) bool { return listed.NodeID == broker.NodeID }) {
		h.brokers = append(h.brokers, broker)
	}
	return broker.NodeID, getLeaderEpoch(leader)
}
