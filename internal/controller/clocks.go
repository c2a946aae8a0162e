package controller

import (
	"time"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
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
