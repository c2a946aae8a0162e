package controller

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// maxAlternativeNodeCount bounds the other live nodes in the status of one node, which a client needs for its failover.
const maxAlternativeNodeCount = 32

// StatusScope selects the incarnations of one name, or the whole cluster if it is zero.
type StatusScope struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// NodeID selects the name of that node, unless it is no member.
	NodeID identity.NodeID `cbor:"2,keyasint,omitempty"`
	// SkipsProbe leaves NodeStatus.IsConfirmed nil, and so opens no link.
	SkipsProbe bool `cbor:"3,keyasint,omitempty"`
}

func (s StatusScope) selectNodes(view *metadata.View) []metadata.Node {
	if node, exists := view.GetNode(s.NodeID); exists {
		return view.FindNodes(node.Name)
	}
	return view.FindNodes(s.Name)
}

// CollectNodeStatus calls done with a status that describes the nodes of scope and some other live ones, but
// no group. It polls only the former, and plans nothing. Its leader counts are those of the soft state.
func (c *Controller) CollectNodeStatus(scope StatusScope, done func(Status, error)) {
	hasAnswered := map[identity.NodeID]bool{}
	probedNodes := slices.DeleteFunc(scope.selectNodes(c.view), func(node metadata.Node) bool {
		m := c.members[node.ID]
		return scope.SkipsProbe || !m.isLive || c.isSlowToCall(m)
	})
	sched.RunForEach(probedNodes, func(_ int, node metadata.Node, finish func()) {
		InspectMethod.Call(c.config.Transport, node.ID, nil, pollTimeout, func(_ NodeInspection, err error) {
			if hasAnswered[node.ID] = err == nil; err != nil {
				c.revokeLease(node.ID)
			}
			finish()
		})
	}, func() {
		c.runConfirmed(func(err error) { done(Status{}, err) }, func() { done(c.describeScope(scope, hasAnswered), nil) })
	})
}

func (c *Controller) describeScope(scope StatusScope, hasAnswered map[identity.NodeID]bool) Status {
	status := Status{
		ClusterID: c.view.ClusterID, ViewVersion: c.view.Version, GroupCount: c.view.CountGroups(),
		ControllerLeader: getNodeName(c.view, c.config.NodeID).Name,
	}
	selectedNodes := scope.selectNodes(c.view)
	for _, node := range selectedNodes {
		described := c.describeMember(node)
		if !scope.SkipsProbe {
			described.IsConfirmed = new(c.members[node.ID].isConfirmed(hasAnswered[node.ID]))
		}
		status.Nodes = append(status.Nodes, described)
	}
	for node := range c.view.Nodes() {
		if len(status.Nodes) == len(selectedNodes)+maxAlternativeNodeCount {
			break
		}
		if c.members[node.ID].isLive && (len(selectedNodes) == 0 || node.Name != selectedNodes[0].Name) {
			status.Nodes = append(status.Nodes, c.describeMember(node))
		}
	}
	slices.SortFunc(status.Nodes, compareNodeStatuses)
	return status
}

func (c *Controller) describeMember(node metadata.Node) NodeStatus {
	m, status := c.members[node.ID], newNodeStatus(c.view, c.config.SoftState, node)
	status.IsLive, status.LeaderCount = m.isLive || c.isAwaitingContact(node.ID), c.config.SoftState.CountLeaders(node.ID)
	status.DiskUsedBytes, status.DiskTotalBytes = m.disk.UsedBytes, m.disk.TotalBytes
	return status
}

// isConfirmed returns NodeStatus.IsConfirmed. No poll waits for a node whose network has failed.
func (m *member) isConfirmed(hasAnswered bool) bool {
	return hasAnswered && m.isLive || m.getHealth().HasFailedNetwork()
}

// isSlowToCall holds if a call would take seconds, or would need a dial that is likely to fail.
func (c *Controller) isSlowToCall(m *member) bool {
	return m.id != c.config.NodeID && (m.health.MayBeDelayed() || m.health == health.Disconnected && !c.isLinked(m))
}
