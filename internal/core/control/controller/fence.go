package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
)

// ticketLifetime covers the round trip of a relayed call from a node with seconds of delay.
const ticketLifetime = 10 * time.Second

// maxPreparationTime is how long the ticket of a request that has arrived stays valid. No caller waits longer.
const maxPreparationTime = 30 * time.Second

const (
	// maxPriorityWait bounds the wait for a ticket with priority, whose node may have crashed.
	maxPriorityWait      = 2 * time.Second
	priorityPollInterval = 5 * time.Millisecond
	topicNameKind        = "topic name"
	topicIDKind          = "topic ID"
)

// ErrSuperseded refuses a retry that could undo a later change.
var ErrSuperseded = errcode.New("possibly_superseded",
	"an earlier attempt of this request may have taken effect before another change, so it was not repeated; check the current state")

// NewTopicBarrier returns a request that changes nothing. Each earlier change of the topic with a valid name
// is then in the resulting view, or has lost its ticket. A node submits it before it looks up the name for
// a change, which it may refuse by itself. An earlier release executes it as the deletion of no topic.
func NewTopicBarrier(name string) Request {
	return Request{BarrierTopicName: name, DeleteTopic: &DeleteTopic{}}
}

// ReserveTicket calls done with the Request.Ticket for a request with the given scope.
func (c *Controller) ReserveTicket(scope fence.Scope, done func(fence.Ticket)) {
	now := c.config.Loop.Now()
	c.grantTicket(c.tickets.ReserveTicket(scope, now), c.expandScope(scope), now.Add(maxPriorityWait), done)
}

func (c *Controller) grantTicket(ticket fence.Ticket, scopes []fence.Scope, deadline time.Time, done func(fence.Ticket)) {
	now := c.config.Loop.Now()
	mustWait := func(scope fence.Scope) bool { return c.tickets.MustWait(ticket, scope, now) }
	if !c.isClosed && now.Before(deadline) && slices.ContainsFunc(scopes, mustWait) {
		c.config.Loop.PostAfter(priorityPollInterval, func() { c.grantTicket(ticket, scopes, deadline, done) })
		return
	}
	done(ticket)
}

func formatScope(kind string, key any) fence.Scope {
	return fence.Scope{Subject: fmt.Sprintf("%s %v", kind, key)}
}

// expandScope returns scope and, if that is the name of a topic, the scope of the topic's ID.
func (c *Controller) expandScope(scope fence.Scope) []fence.Scope {
	name, isTopicName := strings.CutPrefix(scope.Subject, topicNameKind+" ")
	if topic, exists := c.view.GetTopic(name); isTopicName && exists {
		return []fence.Scope{scope, formatScope(topicIDKind, topic.ID)}
	}
	return []fence.Scope{scope}
}

// revokeEarlierTickets covers both the name and the ID of a topic, unless request only alters it.
// It returns the indexes of those scopes in c.lastProposals.
func (c *Controller) revokeEarlierTickets(request Request) (indexes []uint64) {
	scope, _ := request.GetScope()
	if request.DeleteTopic != nil {
		if topic, exists := c.view.GetTopicByID(request.DeleteTopic.ID); exists {
			scope = formatScope(topicNameKind, topic.Name)
		} else if request.DeletedTopicName != "" {
			scope = formatScope(topicNameKind, request.DeletedTopicName)
		}
	}
	for _, revoked := range c.expandScope(scope) {
		c.tickets.RevokeEarlierTickets(request.Ticket, revoked)
		indexes = append(indexes, xxhash.Sum64String(revoked.Subject)%uint64(len(c.lastProposals)))
	}
	return indexes
}

// proposer is Controller.proposeCommand for one Request.
type proposer func(command metadata.Command, done func(error))

// executeInOrder answers request only once no earlier request for the same object can take effect.
// It redeems the ticket only at the proposal, so that a request which overtakes the preparation revokes it.
func (c *Controller) executeInOrder(request Request, isRepetition bool, done func(error)) {
	settledCount, hasProposed := c.settledProposalCount, false
	propose := func(command metadata.Command, done func(error)) {
		if err := c.tickets.RedeemTicket(request.Ticket, c.config.Loop.Now()); err != nil {
			done(err)
			return
		}
		hasProposed = true
		c.proposalCount++
		for _, index := range c.revokeEarlierTickets(request) {
			c.lastProposals[index] = c.proposalCount
		}
		c.proposeAndSettle(command, done)
	}
	c.executeRequest(request, propose, func(err error) {
		if hasProposed || isRepetition || errcode.IsRetryable(err) || request.Ticket == (fence.Ticket{}) {
			done(err) // attempts that fail retryably would otherwise revoke each other's tickets
			return
		}
		isUnsettled := func(index uint64) bool { return c.lastProposals[index] > settledCount }
		if indexes := c.revokeEarlierTickets(request); !slices.ContainsFunc(indexes, isUnsettled) {
			done(err)
			return
		}
		// The answer came from a view that may lack an earlier proposal.
		c.proposeAndSettle(c.view.NewCommand(), func(err error) {
			if err != nil {
				done(err)
				return
			}
			c.executeInOrder(request, true, done)
		})
	})
}

// proposeAndSettle is proposeCommand, and maintains settledProposalCount.
func (c *Controller) proposeAndSettle(command metadata.Command, done func(error)) {
	proposalCount := c.proposalCount
	c.proposeCommand(command, func(err error) {
		if err == nil {
			c.settledProposalCount = max(c.settledProposalCount, proposalCount)
		}
		done(err)
	})
}

// GetScope returns what r changes, or false if r cannot undo a later request. The subjects are part of the peer protocol.
func (r *Request) GetScope() (scope fence.Scope, needsTicket bool) {
	newScope := func(kind string, key any) (fence.Scope, bool) {
		return formatScope(kind, key), true
	}
	switch {
	case r.BarrierTopicName != "":
		return newScope(topicNameKind, r.BarrierTopicName)
	case r.CreateTopic != nil:
		return newScope(topicNameKind, r.CreateTopic.Name)
	case r.AlterTopic != nil:
		return newScope(topicIDKind, r.AlterTopic.ID)
	case r.DeleteTopic != nil:
		return newScope(topicIDKind, r.DeleteTopic.ID)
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
	case r.ChangeCredentials != nil:
		return newScope("user", r.ChangeCredentials.Name)
	case r.SetPreferredLeader != nil:
		return newScope("group", r.SetPreferredLeader.GroupID)
	case r.ChangeSettings != nil:
		return newScope("table", "settings")
	case r.ChangeACLs != nil:
		return newScope("table", "ACLs")
	case r.ChangeQuotas != nil:
		return newScope("table", "quotas")
	case r.SetRemoteStore != nil:
		return newScope("table", "remote store")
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
		changeVersion = topic.Version
		isInEffect = r.AlterTopic.MergeSettings(topic.Settings) == topic.Settings && view.HasAssignments(topic, r.AlterTopic.Assignments)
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
	case r.ChangeACLs != nil:
		changeVersion = r.ChangeACLs.GetReversalVersion(view)
	case r.ChangeQuotas != nil:
		changeVersion = r.ChangeQuotas.GetReversalVersion(view)
	case r.ChangeCredentials != nil:
		changeVersion = r.ChangeCredentials.GetReversalVersion(view)
	case r.SetPreferredLeader != nil:
		group, _ := view.GetGroup(r.SetPreferredLeader.GroupID)
		changeVersion, isInEffect = group.Version, !hasEffect(view, metadata.Operation{SetPreferredLeader: r.SetPreferredLeader})
		isInEffect = isInEffect && (r.SetPreferredLeader.IsPinned || group.AssignedNodes == nil)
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
