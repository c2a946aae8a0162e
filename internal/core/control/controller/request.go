package controller

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
)

// Request is one change that a client or an operator asks for. Exactly one pointer
// is set. A caller that retries after an unknown outcome sets FirstViewVersion.
type Request struct {
	CreateTopic *CreateTopic `cbor:"1,keyasint,omitempty"`
	AlterTopic  *AlterTopic  `cbor:"2,keyasint,omitempty"`
	DeleteTopic *DeleteTopic `cbor:"3,keyasint,omitempty"`
	DrainNode   *DrainNode   `cbor:"4,keyasint,omitempty"`
	UndrainNode *UndrainNode `cbor:"5,keyasint,omitempty"`
	RemoveNode  *RemoveNode  `cbor:"6,keyasint,omitempty"`

	CreateUser         *metadata.CreateUser        `cbor:"18,keyasint,omitempty"`
	DeleteUser         *metadata.DeleteUser        `cbor:"19,keyasint,omitempty"`
	ChangeACLs         *metadata.ChangeACLs        `cbor:"90,keyasint,omitempty"`
	ChangeQuotas       *metadata.ChangeQuotas      `cbor:"92,keyasint,omitempty"`
	ChangeCredentials  *metadata.ChangeCredentials `cbor:"95,keyasint,omitempty"`
	CreateCoordinators *CreateCoordinators         `cbor:"13,keyasint,omitempty"`

	StartMaintenance   *StartMaintenance            `cbor:"24,keyasint,omitempty"`
	EndMaintenance     *EndMaintenance              `cbor:"25,keyasint,omitempty"`
	ChangeSettings     *metadata.ChangeSettings     `cbor:"26,keyasint,omitempty"`
	SetPreferredLeader *metadata.SetPreferredLeader `cbor:"27,keyasint,omitempty"`
	ActivateVersion    *metadata.ActivateVersion    `cbor:"36,keyasint,omitempty"`
	CommitLineage      *metadata.CommitLineage      `cbor:"44,keyasint,omitempty"`
	Recover            *Recover                     `cbor:"32,keyasint,omitempty"`
	SetRemoteStore     *metadata.SetRemoteStore     `cbor:"60,keyasint,omitempty"`
	AdvanceOwnerToken  *metadata.AdvanceOwnerToken  `cbor:"61,keyasint,omitempty"`

	// Ticket is set by the node that submits the request.
	Ticket fence.Ticket `cbor:"50,keyasint,omitzero"`
	// FirstViewVersion, unless zero, is the version of a view from before an attempt whose outcome
	// is unknown. The request then fails with ErrSuperseded instead of taking effect a second time.
	FirstViewVersion uint64 `cbor:"51,keyasint,omitempty"`
	// BarrierTopicName is set by NewTopicBarrier.
	BarrierTopicName string `cbor:"52,keyasint,omitempty"`
	// DeletedTopicName accompanies DeleteTopic, whose ID the controller may no longer know.
	DeletedTopicName string `cbor:"53,keyasint,omitempty"`
	// IsAbandoned, unless nil, reports whether the client has stopped waiting. It stays on that node.
	IsAbandoned func() bool `cbor:"-" json:"-"`
}

// CreateTopic adds a topic. The topic is usable once none of its groups IsCreating.
type CreateTopic struct {
	// ID is a random token of the caller and becomes the topic's ID. A retry with
	// the same ID succeeds where another caller gets metadata.ErrTopicExists.
	ID             identity.Token `cbor:"1,keyasint"`
	Name           string         `cbor:"2,keyasint"`
	PartitionCount int            `cbor:"3,keyasint"`
	// Settings selects the default with a zero ReplicaCount or MaxBatchBytes.
	Settings metadata.TopicSettings `cbor:"4,keyasint"`
	// ValidateOnly returns the outcome without creating the topic.
	ValidateOnly bool `cbor:"5,keyasint,omitempty"`
	// IgnoresRemoteDefault means that the caller has chosen Settings.Remote.IsEnabled.
	IgnoresRemoteDefault bool `cbor:"60,keyasint,omitempty"`
	// Overrides, unless nil, has the properties that the caller has chosen. The cluster's defaults supply the others, in place
	// of PartitionCount and Settings. Those serve an earlier release, whose cluster has no defaults.
	Overrides *metadata.AlterTopic `cbor:"120,keyasint,omitzero"`
	// IsAutomatic means that a client has merely used the name.
	IsAutomatic bool `cbor:"121,keyasint,omitempty"`
}

// AlterTopic changes the properties whose fields are not nil. The caller omits Placements.
type AlterTopic = metadata.AlterTopic

// DeleteTopic marks a topic IsDeleting. The topic leaves the view, and its name is
// released, after each of its groups has committed its final entry.
type DeleteTopic = metadata.DeleteTopic

// DrainNode moves every leader and replica off a node, which stays a member.
type DrainNode struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
}

// UndrainNode cancels DrainNode.
type UndrainNode struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
}

// RemoveNode drains a node and then retires it. It succeeds for a retired node.
type RemoveNode struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	// ChecksNodeCount refuses, with metadata.ErrTooFewNodes, a live node whose replicas would
	// have no node to move to. Two such removals could wait for each other forever.
	ChecksNodeCount bool `cbor:"2,keyasint,omitempty"`
}

// Submit calls done once request is committed and applied, or has failed.
func (c *Controller) Submit(request Request, done func(error)) {
	if err := c.tickets.ExtendTicket(request.Ticket, c.config.Loop.Now(), maxPreparationTime); err != nil {
		done(err)
		return
	}
	c.executeInOrder(request, false, func(err error) {
		c.tickets.ReleaseTicket(request.Ticket, c.config.Loop.Now())
		done(err)
	})
}

func (c *Controller) executeRequest(request Request, propose proposer, done func(error)) {
	proposeOperation := func(operation metadata.Operation) { propose(c.view.NewCommand(operation), done) }
	// The check must use the view from which the command is built, whose version fences later changes.
	isSuperseded := func() bool {
		return request.FirstViewVersion != 0 && request.getReversalVersion(c.view) > request.FirstViewVersion
	}
	confirmAndProceed := func(proceed func()) {
		c.runConfirmed(done, func() {
			if isSuperseded() {
				done(ErrSuperseded)
			} else {
				proceed()
			}
		})
	}
	switch {
	case isSuperseded():
		done(ErrSuperseded)
	case request.BarrierTopicName != "":
		confirmAndProceed(func() { done(nil) })
	case request.CreateTopic != nil:
		// A refusal is computed from the view, without a proposal, so the view must be current.
		confirmAndProceed(func() { c.createTopic(request.CreateTopic, propose, done) })
	case request.AlterTopic != nil:
		confirmAndProceed(func() { c.alterTopic(*request.AlterTopic, propose, done) })
	case request.DeleteTopic != nil:
		deletion := &metadata.DeleteTopic{ID: request.DeleteTopic.ID}
		if c.view.AutoCreatesTopics() {
			deletion.TimeMillis = c.config.Clock.Now().UnixMilli()
		}
		proposeOperation(metadata.Operation{DeleteTopic: deletion})
	case request.Recover != nil:
		c.recoverGroups(request.Recover, done)
	case request.CreateCoordinators != nil:
		c.createCoordinators(request.CreateCoordinators, done)
	case request.DrainNode != nil:
		proposeOperation(metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: request.DrainNode.NodeID, State: metadata.NodeDraining}})
	case request.UndrainNode != nil:
		proposeOperation(metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: request.UndrainNode.NodeID, State: metadata.NodeActive}})
	case request.RemoveNode != nil:
		confirmAndProceed(func() { c.removeNode(*request.RemoveNode, propose, done) })
	case request.StartMaintenance != nil:
		confirmAndProceed(func() { c.startMaintenance(*request.StartMaintenance, propose, done) })
	case request.EndMaintenance != nil:
		c.endMaintenance(request.EndMaintenance.NodeID, propose, done)
	case request.SetPreferredLeader != nil && !request.SetPreferredLeader.IsPinned && c.view.Supports(version.Assignments):
		propose(c.view.NewCommand(metadata.Operation{SetPreferredLeader: request.SetPreferredLeader},
			metadata.Operation{EndAssignment: &metadata.EndAssignment{GroupID: request.SetPreferredLeader.GroupID}}), done)
	case request.ChangeSettings != nil || request.SetPreferredLeader != nil:
		proposeOperation(metadata.Operation{ChangeSettings: request.ChangeSettings, SetPreferredLeader: request.SetPreferredLeader})
	case request.CreateUser != nil || request.DeleteUser != nil || request.ChangeCredentials != nil:
		proposeOperation(metadata.Operation{CreateUser: request.CreateUser, DeleteUser: request.DeleteUser, ChangeCredentials: request.ChangeCredentials})
	case request.ChangeACLs != nil || request.ChangeQuotas != nil:
		proposeOperation(metadata.Operation{ChangeACLs: request.ChangeACLs, ChangeQuotas: request.ChangeQuotas})
	case request.SetRemoteStore != nil || request.AdvanceOwnerToken != nil:
		proposeOperation(metadata.Operation{SetRemoteStore: request.SetRemoteStore, AdvanceOwnerToken: request.AdvanceOwnerToken})
	case request.CommitLineage != nil:
		proposeOperation(metadata.Operation{CommitLineage: request.CommitLineage})
	case request.ActivateVersion != nil:
		proposeOperation(metadata.Operation{ActivateVersion: request.ActivateVersion})
	default:
		done(fmt.Errorf("%w: controller request has no known field", errcode.ErrInvalidArgument))
	}
}
