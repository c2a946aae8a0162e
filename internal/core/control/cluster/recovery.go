package cluster

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// The request of fetchViewMethod is the caller's view version. Any member serves it.
var fetchViewMethod = transport.Method[uint64, viewUpdate]{Name: "cluster.fetch_view"}

func (a *Agent) handleFetchView(_ identity.NodeID, sinceVersion uint64, respond func(viewUpdate, error)) {
	a.views.newViewResponder(sinceVersion, respond)(a.checkMember())
}

// FetchView advances the view to that of another member. It needs no controller.
func (a *Agent) FetchView(nodeID identity.NodeID, done func(*metadata.View, error)) {
	fetchViewMethod.Call(a.config.Transport, nodeID, a.getViewVersion(), linkCallTimeout, a.views.newViewReceiver(done))
}

// GetStoredHistory returns the History with which this node would restart.
func (a *Agent) GetStoredHistory() identity.History {
	return a.reconciler.durableView.GetPosition().History
}

// GetStoredLastGroupID returns the LastGroupID with which this node would restart, or 0.
func (a *Agent) GetStoredLastGroupID() identity.GroupID {
	if a.reconciler.durableView == nil {
		return 0
	}
	return a.reconciler.durableView.LastGroupID
}

// ListRemovedNodes returns the nodes of a forked copy's stored view that a later copy's view has retired.
// It omits lost nodes, and returns nil once the fork has a controller.
func (a *Agent) ListRemovedNodes() (nodes []metadata.Node) {
	if view, stored := a.GetView(), a.reconciler.durableView; stored != nil && view.IsForking() {
		for node := range stored.Nodes() {
			if view.IsNodeRetired(node.ID) && !node.IsLost {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// StartHistory makes this node the only controller voter, as metadata.View.StartHistory
// describes. It fails unless base is still the current view and lists this node.
func (a *Agent) StartHistory(base *metadata.View, lostNodeIDs []identity.NodeID, overrides []metadata.GroupOverride) error {
	if _, isMember := base.GetNode(a.GetNodeID()); !isMember || a.GetView() != base {
		return fmt.Errorf("recover the controller from view version %d: %w", base.Version, metadata.ErrStale)
	}
	a.advanceView(base.StartHistory(a.GetNodeID(), lostNodeIDs, identity.NewToken(a.config.Random), overrides...), nil)
	a.enrollment.foundedVersion = a.getViewVersion()
	a.reconciler.finishViewRecovery()
	return a.checkRunning()
}

// probeForRetirement lets a controller leader that misses members find out whether they
// have recovered without it. Their addresses may have changed, so it probes a join address,
// whose handshake tells it.
func (a *Agent) probeForRetirement() {
	if len(a.controller.ListUnreachableNodes()) > 0 {
		a.seeds.probeSome(1, func(string, probeResponse, error) {})
	}
}
