// Package controller makes the decisions of a cluster: it admits nodes, executes
// requests, records what groups report, and proposes what placement plans.
//
// A Controller belongs to one term of the controller group's leader, and holds only
// observations that its successor collects again. Safety does not depend on it: the
// metadata state machine validates every operation when it applies it.
//
// All methods are called on the event loop, and all callbacks run there.
package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// quorumTimeout bounds a proposal and a confirmation of leadership.
const quorumTimeout = 8 * time.Second

var errTermEnded = fmt.Errorf("the controller leader's term has ended: %w", errcode.ErrNotLeader)

// SoftState is what a node knows without the controller. It may be out of date.
type SoftState interface {
	GetAddresses(identity.NodeID) network.Addresses
	IsLive(identity.NodeID) bool
	IsDeparting(identity.NodeID) bool
	HasAnnouncedPresence(identity.NodeID) bool
	GetLeader(identity.GroupID) replica.Leader
	CountLeaders(identity.NodeID) int
	HasControllerContact() bool
}

// Config holds the dependencies of a Controller.
type Config struct {
	Loop sched.Queue
	// WorkQueue runs placement, whose cost grows with the cluster, off the loop.
	WorkQueue sched.Queue
	Logger    *slog.Logger
	Transport *transport.Transport
	Host      *replica.Host
	Clock     *clustertime.Clock
	SoftState SoftState
	JoinLog   *JoinLog
	// NodeID is the local node, which leads the controller group in Term.
	NodeID identity.NodeID
	Term   raft.Term
	Limits placement.Limits
	// Verdicts are those of the previous leader, and OnVerdicts receives each change.
	Verdicts   []health.Verdict
	OnVerdicts func([]health.Verdict)
	// ResetOffsets is coordinator.Service.ResetOffsets.
	ResetOffsets func(partitionIDs []identity.GroupID, done func(finishedIDs []identity.GroupID, err error))
}

// Controller is the active controller of a cluster.
type Controller struct {
	config   Config
	view     *metadata.View
	isClosed bool
	tickets  *fence.Table
	// proposalCount counts the proposals of requests. The first settledProposalCount are applied or never will be.
	proposalCount, settledProposalCount uint64
	// lastProposals has the proposalCount of the last proposal, by the hash of a fence.Scope.Subject. A collision costs one commit.
	lastProposals [256]uint64

	// Invariant: members has exactly the nodes of view.
	members map[identity.NodeID]*member
	health  *health.Tracker
	strains load.Tracker
	// Nodes after initialLastNodeID have joined in this term.
	initialLastNodeID identity.NodeID
	memberReview      *sched.Trigger
	reviewTicker      sched.Timer
	reviewedAt        time.Time
	exitingNodes      exitingNodes
	pollCount         uint64
	clocks            *clustertime.Tally
	// loads and unappliedReports have entries only for groups of view.
	loads            loadTable
	unappliedReports map[identity.GroupID]metadata.ReportGroup

	reportCommit       *sched.Trigger
	isCommittingReport bool
	offsetResets       offsetResets

	isCreatingCoordinators bool
	// isCheckingRemoval holds from the check of a removal until its command is applied.
	isCheckingRemoval bool
	// waitingRemovals start again afterwards. Each belongs to a pending request, which bounds them.
	waitingRemovals   []func()
	maintenanceExpiry *sched.Trigger

	// Only tasks of the WorkQueue use placer, which is nil while no topic is being created.
	placer       *placement.Placer
	placerExpiry *sched.Trigger

	plans *planLoop
}

// Start returns a running Controller. view includes every command of earlier terms.
func Start(config Config, view *metadata.View) *Controller {
	c := &Controller{
		config:            config,
		tickets:           fence.NewTable(config.Term, ticketLifetime),
		members:           map[identity.NodeID]*member{},
		health:            health.NewTracker(config.Verdicts, config.Limits.DeadNodeTimeout, config.Loop.Now()),
		exitingNodes:      exitingNodes{loop: config.Loop, transport: config.Transport},
		initialLastNodeID: view.LastNodeID,
		unappliedReports:  map[identity.GroupID]metadata.ReportGroup{},
	}
	c.clocks = clustertime.NewTally(config.Clock, c.listClockNodeIDs)
	c.reportCommit = sched.NewTrigger(config.Loop, c.commitReports)
	c.offsetResets = offsetResets{reports: map[identity.GroupID]metadata.ReportGroup{}, start: sched.NewTrigger(config.Loop, c.startOffsetReset)}
	c.maintenanceExpiry = sched.NewTrigger(config.Loop, c.expireMaintenance)
	c.placerExpiry = sched.NewTrigger(config.Loop, func() { c.placer = nil })
	c.plans = newPlanLoop(planLoopConfig{
		loop: config.Loop, workQueue: config.WorkQueue, logger: config.Logger, getView: func() *metadata.View { return c.view },
		captureInput: c.capturePlacementInput, listAddressChanges: c.listAddressChanges, hasDownMember: c.hasDownMember,
		recordOutage: c.recordOutage, proposeCommand: c.proposeCommand,
	})
	c.memberReview = sched.NewTrigger(config.Loop, c.reviewMembers)
	c.reviewTicker = sched.RepeatAligned(config.Loop, memberReviewInterval, c.memberReview.Schedule)
	config.Logger.Info("became the controller leader", "term", config.Term, "view_version", view.Version)
	c.HandleViewChange(view, nil)
	return c
}

// GetTerm returns the term to which c belongs.
func (c *Controller) GetTerm() raft.Term { return c.config.Term }

// Close ends the term. Operations that are in progress still call their callbacks.
func (c *Controller) Close() {
	c.isClosed = true
	c.reportCommit.Stop()
	c.offsetResets.start.Stop()
	c.maintenanceExpiry.Stop()
	c.plans.close()
	c.placerExpiry.Stop()
	c.memberReview.Stop()
	c.reviewTicker.Stop()
	for node := range c.view.Nodes() {
		c.releaseLink(c.members[node.ID])
	}
}

// HandleViewChange receives each newer view, with the delta from the last one or nil.
func (c *Controller) HandleViewChange(view *metadata.View, delta *metadata.Delta) {
	c.exitingNodes.recordRetirements(c.view, delta)
	c.recordReleases(delta)
	c.plans.handleViewChange(c.view, delta)
	c.view = view
	c.updateMembers(delta)
	if delta == nil || len(delta.Nodes) > 0 || len(delta.DeletedNodes) > 0 {
		c.maintenanceExpiry.Schedule()
	}
	if delta == nil {
		c.loads.deleteLoadsIf(view.IsGroupRetired)
	} else {
		for _, groupID := range delta.DeletedGroups {
			c.loads.deleteLoad(groupID)
		}
	}
	maps.DeleteFunc(c.unappliedReports, func(_ identity.GroupID, report metadata.ReportGroup) bool {
		return !view.NeedsReport(report)
	})
}

// ConfirmLeadership calls done with nil once the local view includes every command
// that was committed before the call.
func (c *Controller) ConfirmLeadership(done func(error)) {
	c.runConfirmed(done, func() { done(nil) })
}

// runConfirmed calls either fail or, after a confirmation of leadership, proceed.
func (c *Controller) runConfirmed(fail func(error), proceed func()) {
	reads := []replica.Read{{GroupID: identity.ControllerGroupID, IsUrgent: true}}
	c.config.Host.ConfirmReads(reads, quorumTimeout, func() {
		switch {
		case reads[0].Err != nil:
			fail(fmt.Errorf("confirm the controller leader: %w", reads[0].Err))
		case c.isClosed:
			fail(errTermEnded)
		default:
			proceed()
		}
	})
}

// proposeCommand calls done with the failure to commit, or else the first refusal.
func (c *Controller) proposeCommand(command metadata.Command, done func(error)) {
	if c.isClosed {
		done(errTermEnded)
		return
	}
	c.markRepeatableJoins(command)
	proposal := &replica.Proposal{GroupID: identity.ControllerGroupID, Command: command.Encode()}
	c.config.Host.Propose([]*replica.Proposal{proposal}, quorumTimeout, func() {
		done(cmp.Or(proposal.Err, proposal.Result.Err))
	})
}
