package controller

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// maintenanceCheckInterval separates the checks for expiry. They are periodic because the
// cluster time may be unknown or be corrected.
const maintenanceCheckInterval = time.Second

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
func (c *Controller) startMaintenance(request StartMaintenance, propose proposer, done func(error)) {
	view := c.view
	node, exists := view.GetNode(request.NodeID)
	if !exists {
		done(fmt.Errorf("start maintenance of node ID %d: %w", request.NodeID, metadata.ErrNodeNotFound))
		return
	}
	now := c.config.Clock.GetCommandTime()
	if now.IsZero() {
		done(fmt.Errorf("start maintenance of node %q: no majority of the nodes' clocks agrees on the time: %w", node.Name, errcode.ErrUnavailable))
		return
	}
	command := view.NewCommand(metadata.Operation{SetMaintenance: &metadata.SetMaintenance{
		NodeID: node.ID, EndUnixMillis: now.Add(request.TTL).UnixMilli(),
	}})
	if node.IsInMaintenance() && !c.members[node.ID].isLive && !c.isAwaitingContact(node.ID) {
		propose(command, done) // the node has stopped already
		return
	}
	c.checkStop(view, []identity.NodeID{node.ID}, func(check StopCheck) {
		if err := check.getError(); err != nil {
			done(fmt.Errorf("node %q is %w", node.Name, err))
			return
		}
		propose(command, done)
	})
}

func (c *Controller) endMaintenance(nodeID identity.NodeID, propose proposer, done func(error)) {
	propose(c.view.NewCommand(metadata.Operation{SetMaintenance: &metadata.SetMaintenance{NodeID: nodeID}}), done)
}

// expireMaintenance ends each maintenance whose end the cluster time has passed.
func (c *Controller) expireMaintenance() {
	now := c.config.Clock.GetAgreedTime()
	for node := range c.view.Nodes() {
		if !node.IsInMaintenance() {
			continue
		}
		if now.UnixMilli() >= node.MaintenanceEndUnixMillis {
			c.endMaintenance(node.ID, c.proposeCommand, func(err error) {
				if err == nil {
					c.config.Logger.Warn("the maintenance of a node expired", "target_name", node.Name, "target_node_id", node.ID)
				}
			})
		}
		c.maintenanceExpiry.ScheduleAfter(sched.GetAlignedDelay(c.config.Loop.Now(), maintenanceCheckInterval))
	}
}
