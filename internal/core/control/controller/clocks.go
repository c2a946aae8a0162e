package controller

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// absentNodeDowntime is how long the clock of an unreachable node without replicas still counts.
const absentNodeDowntime = 30 * time.Second

// listClockNodeIDs returns the members of whose clocks a majority must agree. It omits those
// that are not expected to return, which can be most members after a scale-in or a disaster.
func (c *Controller) listClockNodeIDs() []identity.NodeID {
	return c.selectMembers(func(m *member) bool {
		if m.isLive || c.isAwaitingContact(m.id) {
			return true
		}
		node, _ := c.view.GetNode(m.id)
		return node.State != metadata.NodeRemoving && (c.view.CountReplicas(m.id) > 0 || c.getDowntime(m.id) < absentNodeDowntime)
	})
}

// describeClocks returns the warnings about the clocks of nodes.
func describeClocks(nodes []NodeStatus) []string {
	var skewed, withoutAgreement findings
	for _, node := range nodes {
		if clustertime.IsSkewed(node.Clock.Skew) {
			skewed.add("%s (ID %d) is %s", node.Name, node.ID, formatSkew(node.Clock.Skew))
		}
		if node.Clock.LacksAgreement {
			withoutAgreement.add("%s (ID %d)", node.Name, node.ID)
		}
	}
	return slices.Concat(
		skewed.describe("nodes with clock skew (check their time synchronization)"),
		withoutAgreement.describe("nodes that expire nothing by time, because no majority of the clocks agrees"),
	)
}

func formatSkew(skew time.Duration) string {
	magnitude := skew.Abs().Round(time.Second)
	if magnitude >= time.Hour {
		magnitude = magnitude.Round(time.Minute)
	}
	if skew < 0 {
		return magnitude.String() + " behind"
	}
	return magnitude.String() + " ahead"
}
