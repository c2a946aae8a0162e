package controller

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
)

// ticketLifetime covers the round trip of a relayed call from a node with seconds of delay.
const ticketLifetime = 10 * time.Second

// maxPreparationTime is how long the ticket of a request that has arrived stays valid. No caller waits longer.
const maxPreparationTime = 30 * time.Second

// ErrSuperseded refuses a retry that could undo a later change.
var ErrSuperseded = errcode.New("possibly_superseded",
	"an earlier attempt of this request may have taken effect before another change, so it was not repeated; check the current state")

// ReserveTicket returns the Request.Ticket for a request with the given scope.
func (c *Controller) ReserveTicket(scope fence.Scope) fence.Ticket {
	return c.tickets.ReserveTicket(scope, c.config.Loop.Now())
}

// proposer is Controller.proposeCommand for one Request.
type proposer func(command metadata.Command, done func(error))

// newProposer redeems the ticket of request only at the proposal, so that a request which overtakes the preparation revokes it.
func (c *Controller) newProposer(request Request) proposer {
	return func(command metadata.Command, done func(error)) {
		if err := c.tickets.RedeemTicket(request.Ticket, c.config.Loop.Now()); err != nil {
			done(err)
			return
		}
		if request.DeleteTopic != nil { // a creation has another scope, but would undo it too
			topic, _ := c.view.GetTopicByID(request.DeleteTopic.ID)
			creationScope, _ := (&Request{CreateTopic: &CreateTopic{Name: topic.Name}}).GetScope()
			c.tickets.RevokeEarlierTickets(request.Ticket, creationScope)
		}
		c.proposeCommand(command, done)
	}
}

// GetScope returns what r changes, or false if r cannot undo a later request. The subjects are part of the peer protocol.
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
	case r.ActivateVersion != nil:
		return newScope("counter", "cluster version")
	default:
		return fence.Scope{}, false
	}
}

// getReversalVersion returns the version of the last change that may have reversed the effect of
// r. It returns 0 if view has that effect, or if nothing can reverse it.
func (r *Request) getReversalVersion(view *metadata.View) uint64 {
	var changeVersion uint64
	var isInEffect bool
	switch {
	case r.CreateTopic != nil && !r.CreateTopic.ValidateOnly:
		_, isInEffect = view.GetTopicByID(r.CreateTopic.ID)
		changeVersion = view.TopicDeletionVersion
	case r.AlterTopic != nil:
		topic, _ := view.GetTopicByID(r.AlterTopic.ID)
		changeVersion, isInEffect = topic.Version, r.AlterTopic.MergeSettings(topic.Settings) == topic.Settings
	case r.DrainNode != nil:
		node, _ := view.GetNode(r.DrainNode.NodeID)
		changeVersion, isInEffect = node.Version, node.State != metadata.NodeActive
	case r.UndrainNode != nil:
		node, _ := view.GetNode(r.UndrainNode.NodeID)
		changeVersion, isInEffect = node.Version, node.State != metadata.NodeDraining
	case r.StartMaintenance != nil:
		node, _ := view.GetNode(r.StartMaintenance.NodeID)
		changeVersion, isInEffect = node.Version, node.IsInMaintenance()
	case r.EndMaintenance != nil:
		node, _ := view.GetNode(r.EndMaintenance.NodeID)
		changeVersion, isInEffect = node.Version, !node.IsInMaintenance()
	case r.CreateUser != nil:
		_, isInEffect = view.GetUser(r.CreateUser.Name)
		changeVersion = view.UserDeletionVersion
	case r.SetPreferredLeader != nil:
		group, _ := view.GetGroup(r.SetPreferredLeader.GroupID)
		changeVersion, isInEffect = group.Version, !hasEffect(view, metadata.Operation{SetPreferredLeader: r.SetPreferredLeader})
	case r.ChangeSettings != nil:
		changeVersion, isInEffect = view.Settings.Version, !hasEffect(view, metadata.Operation{ChangeSettings: r.ChangeSettings})
	}
	if isInEffect {
		return 0
	}
	return changeVersion
}

func hasEffect(view *metadata.View, operation metadata.Operation) bool {
	_, delta, _ := view.ApplyCommand(view.NewCommand(operation)) // a refused operation has no delta
	return delta != nil
}
