package controller

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
)

// expiryRetryDelay separates the proposals that end one expired maintenance.
const expiryRetryDelay = time.Second

// StartMaintenance moves the leaders off a node and suspends its repair for TTL. It is
// refused unless the node passes CheckStop. Repeating it starts the TTL again.
type StartMaintenance struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	TTL    time.Duration   `cbor:"2,keyasint"`
}

// EndMaintenance cancels StartMaintenance.
type EndMaintenance struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
}

// startMaintenance bases its command on the view from before the inspection. A maintenance
// that ends in between would otherwise count a node that answered and then stopped.
func (c *Controller) startMaintenance(request StartMaintenance, done func(error)) {
	view := c.view
	node, exists := view.GetNode(request.NodeID)
	if !exists {
		done(fmt.Errorf("start maintenance of node ID %d: %w", request.NodeID, metadata.ErrNodeNotFound))
		return
	}
	command := view.NewCommand(metadata.Operation{SetMaintenance: &metadata.SetMaintenance{
		NodeID: node.ID, EndUnixMillis: c.config.Loop.Now().Add(request.TTL).UnixMilli(),
	}})
	if node.IsInMaintenance() && !c.members[node.ID].isLive && !c.isAwaitingContact(node.ID) {
		c.proposeCommand(command, done) // the node has stopped already
		return
	}
	c.checkStop(view, []identity.NodeID{node.ID}, func(check StopCheck) {
		if err := check.getError(); err != nil {
			done(fmt.Errorf("node %q is %w", node.Name, err))
			return
		}
		c.proposeCommand(command, done)
	})
}

func (c *Controller) endMaintenance(nodeID identity.NodeID, done func(error)) {
	c.proposeOperation(metadata.Operation{SetMaintenance: &metadata.SetMaintenance{NodeID: nodeID}}, done)
}

// expireMaintenance ends each maintenance whose time has passed on this node's clock.
func (c *Controller) expireMaintenance() {
	for node := range c.view.Nodes() {
		if !node.IsInMaintenance() {
			continue
		}
		delay := time.UnixMilli(node.MaintenanceEndUnixMillis).Sub(c.config.Loop.Now())
		if delay <= 0 {
			delay = expiryRetryDelay
			c.endMaintenance(node.ID, func(err error) {
				if err == nil {
					c.config.Logger.Warn("the maintenance of a node expired", "target_name", node.Name, "target_node_id", node.ID)
				}
			})
		}
		c.maintenanceExpiry.ScheduleAfter(delay)
	}
}
