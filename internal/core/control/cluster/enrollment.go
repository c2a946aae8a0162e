package cluster

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// ErrMustRejoin is the failure after which the owner of the Agent starts a new one on
// the same data directory, because the NodeID of an Agent never changes.
var ErrMustRejoin = errors.New("the node ID that a peer supplied is retired, so this node joins again")

// enrollment gives the node its identity: from disk, by a join, or by Init.
type enrollment struct {
	agent     *Agent
	clusterID identity.ClusterID // zero until the node is a member
	// foundedVersion is that of the view with which this process has created the cluster or
	// restarted its controller, or 0.
	foundedVersion uint64
	// isBusy is set during a join or an Init, so that the node enters one cluster only.
	isBusy       bool
	verification *sched.Trigger
	// isProvisional leads the stored flag while that is being cleared.
	isProvisional bool
}

func newEnrollment(a *Agent) *enrollment {
	e := &enrollment{agent: a}
	e.verification = a.newTrigger(e.verifyNodeID)
	return e
}

func (e *enrollment) start() {
	a := e.agent
	stored := a.config.Store.GetIdentity()
	if err := cmp.Or(metadata.ValidateNodeName(stored.Name), metadata.ValidateZone(a.config.Zone)); err != nil {
		a.fail(err)
		return
	}
	if err := e.checkClusterID(stored.ClusterID); err != nil {
		a.fail(fmt.Errorf("resume the membership in the data directory: %w", err))
		return
	}
	if stored.NodeID == 0 {
		a.config.ExpectedClusterID = cmp.Or(stored.ClusterID, a.config.ExpectedClusterID)
		a.config.Logger.Info("waiting to join a cluster, or for `churnlog init`", "join_addresses", a.config.JoinAddresses)
		a.joiner.round.Schedule()
		return
	}
	// A view of another cluster remains from an Init that did not finish.
	view, history, err := a.viewStorage.loadView()
	switch {
	case errors.Is(err, metadata.ErrUnsupportedFormat):
		a.fail(err)
	case err != nil || view.ClusterID != stored.ClusterID:
		a.config.Logger.Warn("the stored cluster metadata is missing or damaged; recovering it from a peer or the local controller replica")
		e.assumeIdentity(nil)
		a.reconciler.startViewRecovery()
	default:
		if node, exists := view.GetNode(stored.NodeID); exists && node.Zone != a.config.Zone {
			a.config.Logger.Warn("--zone is ignored, because a member keeps the zone with which it joined",
				"zone", node.Zone, "ignored_zone", a.config.Zone)
		}
		a.views.history = history
		e.assumeIdentity(view)
	}
	if stored.IsRetired {
		a.retire()
	}
}

// storeRetirement keeps a node that was declared lost from resuming its groups after a
// restart, when it may reach only other lost nodes.
func (e *enrollment) storeRetirement() {
	store := e.agent.config.Store
	if !store.GetIdentity().IsRetired {
		store.UpdateIdentity(func(retired *storage.Identity) { retired.IsRetired, retired.IsProvisional = true, false }, func() {})
	}
}

// checkClusterID accepts the zero ID of an empty node.
func (e *enrollment) checkClusterID(actual identity.ClusterID) error {
	if expected := e.agent.config.ExpectedClusterID; !expected.IsZero() && !actual.IsZero() && expected != actual {
		return fmt.Errorf("expected cluster %s (--cluster-id), actual %s: %w", expected, actual, transport.ErrClusterMismatch)
	}
	return nil
}

// assumeIdentity starts the work of the stored member. view is durable or nil.
func (e *enrollment) assumeIdentity(view *metadata.View) {
	a, stored := e.agent, e.agent.config.Store.GetIdentity()
	if a.isStopped {
		return
	}
	e.clusterID, e.isBusy = stored.ClusterID, false
	if e.isProvisional = stored.IsProvisional; e.isProvisional {
		e.verification.Schedule()
	}
	a.nodeID.Store(uint64(stored.NodeID))
	a.hasFinalNodeID.Store(!stored.IsProvisional)
	a.config.Transport.SetIdentity(stored.ClusterID, stored.NodeID)
	a.announcePresence(0)
	if view != nil {
		if !a.publishView(view) {
			return
		}
		a.viewWaiters.answerAll()
		a.reconciler.adoptDurableView(view)
	}
	a.seeds.resolveNames()
	a.watcher.start()
	a.addTimer(sched.Repeat(a.config.Loop, controller.ReportInterval, a.reporter.sampleLoad))
	a.addTimer(sched.RepeatAligned(a.config.Loop, clustertime.CheckInterval, a.reporter.checkClock))
	a.addTimer(sched.RepeatAligned(a.config.Loop, suspicionInterval, func() {
		a.suspectUnreachablePeers()
		a.joiner.inviteEmptyNodes()
		a.announceSoleCommit()
	}))
}

func (e *enrollment) describeNode() metadata.Join {
	config := e.agent.config
	stored := config.Store.GetIdentity()
	return metadata.Join{Token: stored.JoinToken, Name: stored.Name, Zone: config.Zone, Addresses: config.Addresses, Versions: config.Versions}
}

// verifyNodeID makes a provisional NodeID final. SyncView fails on a retired node.
func (e *enrollment) verifyNodeID() {
	store := e.agent.config.Store
	e.agent.SyncView(func(_ *metadata.View, err error) {
		if err != nil {
			e.verification.ScheduleAfter(syncRetryDelay)
			return
		}
		e.isProvisional = false
		store.UpdateIdentity(func(verified *storage.Identity) { verified.IsProvisional = false }, func() { e.agent.hasFinalNodeID.Store(true) })
		e.agent.reconciler.reconciliation.Schedule()
	})
}

// discardProvisionalNodeID returns to the state before the join. The controller would
// have admitted the token as a new node, and may have done so in another attempt.
func (e *enrollment) discardProvisionalNodeID() {
	a := e.agent
	a.stop()
	a.config.Logger.Info(ErrMustRejoin.Error(), "node_id", a.GetNodeID())
	a.config.Store.UpdateIdentity(func(unjoined *storage.Identity) {
		unjoined.RetiredNodeID, unjoined.NodeID, unjoined.IsProvisional = unjoined.NodeID, 0, false
	}, func() { a.config.OnFailure(ErrMustRejoin) })
}
