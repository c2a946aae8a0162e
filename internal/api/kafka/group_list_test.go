package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	require.False(t, h.server.canRelyOnLister(view))
	require.True(t, second.canRelyOnLister(view))
	for _, isDead := range []bool{true, false} {
		h.cluster.updateState(func(state *clusterState) { state.isDead[localNodeID] = isDead })
		require.False(t, second.canRelyOnLister(view))
	}
	second.omittedNodes.recordResponse(view, buildMetadataResponse(h.cluster, metadataQuery{view: view}).Brokers, time.Now().Add(maxClientMetadataAge))
	require.True(t, second.canRelyOnLister(view))
}
