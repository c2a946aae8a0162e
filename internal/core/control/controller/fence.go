package controller

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/core/peer/fence"
)

// ticketLifetime covers the round trip of a relayed call from a node with seconds of delay.
const ticketLifetime = 10 * time.Second

// ReserveTicket returns the Request.Ticket for a request with the given scope.
func (c *Controller) ReserveTicket(scope fence.Scope) fence.Ticket {
	return c.tickets.ReserveTicket(scope, c.config.Loop.Now())
}

// GetScope returns what r changes, or false if r cannot undo a later request.
func (r *Request) GetScope() (scope fence.Scope, needsTicket bool) {
	newScope := func(kind string, key any) (fence.Scope, bool) {
		return fence.Scope{Subject: fmt.Sprintf("%s %v", kind, key)}, true
	}
	switch {
	case r.CreateTopic != nil:
		return newScope("topic name", r.CreateTopic.Name)
	case r.AlterTopic != nil:
		return newScope("topic ID", r.AlterTopic.ID)
	case r.DeleteTopic != nil:
		return newScope("topic ID", r.DeleteTopic.ID)
	case r.DrainNode != nil:
		return newScope("node", r.DrainNode.NodeID)
	case r.UndrainNode != nil:
		return newScope("node", r.UndrainNode.NodeID)
	case r.RemoveNode != nil:
		return newScope("node", r.RemoveNode.NodeID)
	case r.StartMaintenance != nil:
		return newScope("node", r.StartMaintenance.NodeID)
	case r.EndMaintenance != nil:
		return newScope("node", r.EndMaintenance.NodeID)
	case r.CreateUser != nil:
		return newScope("user", r.CreateUser.Name)
	case r.DeleteUser != nil:
		return newScope("user", r.DeleteUser.Name)
	case r.SetPreferredLeader != nil:
		return newScope("group", r.SetPreferredLeader.GroupID)
	case r.ChangeSettings != nil:
		return newScope("table", "settings")
	default:
		return fence.Scope{}, false
	}
}
