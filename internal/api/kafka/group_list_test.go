package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// clusterOfNode is a fakeCluster as another node than the first sees it.
type clusterOfNode struct {
	*fakeCluster
	nodeID identity.NodeID
}

func (c clusterOfNode) GetNodeID() identity.NodeID { return c.nodeID }

func TestNodeListsGroupsWhileItsClientsMayNotKnowTheLister(t *testing.T) {
	h := newHarness(t, Config{})
	view, second := h.cluster.GetView(), &Server{config: Config{Cluster: clusterOfNode{h.cluster, 2}}}
	require.False(t, h.server.isListGroupsDelegated(view))
	require.True(t, second.isListGroupsDelegated(view))
	for _, isDead := range []bool{true, false} {
		h.cluster.updateState(func(state *clusterState) { state.isDead[localNodeID] = isDead })
		require.False(t, second.isListGroupsDelegated(view))
	}
	second.omittedNodes.recordResponse(view, buildMetadataResponse(h.cluster, metadataQuery{view: view}).Brokers, time.Now().Add(maxClientMetadataAge))
	require.True(t, second.isListGroupsDelegated(view))
}

func TestRestartedNodeListsGroups(t *testing.T) {
	h := newHarness(t, Config{})
	config := h.server.config
	config.Cluster, config.IsRestart = clusterOfNode{h.cluster, 2}, true
	restarted := NewServer(config)
	defer func() { require.NoError(t, restarted.Shutdown(t.Context())) }()
	require.False(t, restarted.isListGroupsDelegated(h.cluster.GetView()))
	restarted.startTime = restarted.startTime.Add(-maxClientMetadataAge)
	require.True(t, restarted.isListGroupsDelegated(h.cluster.GetView()))
}

func TestNodeThatJoinsBeforeItServesListsNoGroups(t *testing.T) {
	h := newHarness(t, Config{})
	config := h.server.config
	config.Cluster = clusterOfNode{h.cluster, 2}
	joined := NewServer(config)
	defer func() { require.NoError(t, joined.Shutdown(t.Context())) }()
	require.True(t, joined.isListGroupsDelegated(h.cluster.GetView()))
}

func TestNewNodeListsGroupsOnlyIfAnOlderNodeHasLeft(t *testing.T) {
	h := newHarness(t, Config{})
	view := h.cluster.GetView()
	for retiredCount := range identity.NodeID(2) {
		server := &Server{config: Config{Cluster: clusterOfNode{h.cluster, view.LastNodeID + retiredCount + 1}}, startTime: time.Now()}
		require.Equal(t, retiredCount == 0, server.isListGroupsDelegated(view))
	}
}

func TestNodeRecordsAnOmittedListerWithoutAnyRequest(t *testing.T) {
	const otherNodeID = 2
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.isDead[otherNodeID] = true })
	h.waitUntil("the monitor has recorded the node", func() bool { return h.server.omittedNodes.contains(otherNodeID) })
}

func TestMetadataNamesItsSenderOrTheLister(t *testing.T) {
	h := newHarness(t, Config{})
	isSenderListed := func(senderID identity.NodeID) bool {
		h.cluster.updateState(func(state *clusterState) { state.departingNodeID = senderID })
		sender, _ := h.cluster.GetView().GetNode(senderID)
		brokers := buildMetadataResponse(clusterOfNode{h.cluster, senderID}, metadataQuery{view: h.cluster.GetView()}).Brokers
		return slices.ContainsFunc(brokers, func(broker kmsg.MetadataResponseBroker) bool { return broker.NodeID == int32(sender.BrokerID) })
	}
	require.True(t, isSenderListed(localNodeID), "the lister")
	require.False(t, isSenderListed(2))
	h.cluster.updateState(func(state *clusterState) { state.isDead[localNodeID] = true })
	require.True(t, isSenderListed(2))
}
