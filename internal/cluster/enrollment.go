package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
	"github.com/churnlog/churnlog/internal/sched"
	"github.com/churnlog/churnlog/internal/transport"
)

const (
	joinInterval = 200 * time.Millisecond
	// joinProbeCount bounds the addresses that one attempt to join probes.
	joinProbeCount = 8
	// joinLogInterval separates two log lines with the same reason to wait.
	joinLogInterval = 10 * time.Second
)

var errNoCluster = errcode.NewRetryable("no_cluster", "the node has no cluster yet; run `churnlog init` once to create one")

// joinMethod is called by address on any member, which forwards it to the controller.
var joinMethod = transport.Method[joinRequest, identity.NodeID]{Name: "cluster.join"}

type joinRequest struct {
	// ClusterID is that of the probe, after which the address may have changed owner.
	ClusterID identity.ClusterID `cbor:"1,keyasint"`
	Join      metadata.Join      `cbor:"2,keyasint"`
}

// enrollment gives the node its identity: from disk, by a join, or by Init.
type enrollment struct {
	agent     *Agent
	clusterID identity.ClusterID // zero until the node is a member
	// isFounder is set if this process has created the cluster.
	isFounder bool
	// isBusy is set during a join or an Init, so that the node enters one cluster only.
	isBusy   bool
	attempt  *sched.Trigger
	loggedAt map[string]time.Time // by error code
}

func newEnrollment(a *Agent) *enrollment {
	e := &enrollment{agent: a, loggedAt: map[string]time.Time{}}
	e.attempt = a.newTrigger(e.findCluster)
	joinMethod.Handle(a.config.Transport, e.forwardJoin)
	return e
}

func (e *enrollment) start() {
	a := e.agent
	stored, encodedView := a.config.Store.GetIdentity(), a.config.Store.TakeView()
	if err := cmp.Or(metadata.ValidateNodeName(stored.Name), metadata.ValidateZone(a.config.Zone)); err != nil {
		a.fail(err)
		return
	}
	if stored.NodeID == 0 {
		a.config.Logger.Info("waiting to join a cluster, or for `churnlog init`", "join_addresses", a.config.JoinAddresses)
		e.attempt.Schedule()
		return
	}
	if err := e.checkClusterID(stored.ClusterID); err != nil {
		a.fail(fmt.Errorf("resume the membership in the data directory: %w", err))
		return
	}
	// A view of another cluster remains from an Init that did not finish.
	view, err := metadata.DecodeView(encodedView)
	switch {
	case errors.Is(err, metadata.ErrUnsupportedFormat):
		a.fail(err)
	case err != nil || view.ClusterID != stored.ClusterID:
		a.config.Logger.Warn("the stored cluster metadata is missing or damaged; fetching it from a peer")
		e.assumeIdentity(stored.ClusterID, stored.NodeID, nil)
	default:
		if node, exists := view.GetNode(stored.NodeID); exists && node.Zone != a.config.Zone {
			a.config.Logger.Warn("--zone is ignored, because a member keeps the zone with which it joined",
				"zone", node.Zone, "ignored_zone", a.config.Zone)
		}
		e.assumeIdentity(stored.ClusterID, stored.NodeID, view)
	}
}

func (e *enrollment) checkClusterID(actual identity.ClusterID) error {
	if expected := e.agent.config.ExpectedClusterID; !expected.IsZero() && expected != actual {
		return fmt.Errorf("expected cluster %s (--cluster-id), actual %s: %w", expected, actual, transport.ErrClusterMismatch)
	}
	return nil
}

// assumeIdentity starts the work of a member. The identity is durable, and so is
// view, unless it is nil.
func (e *enrollment) assumeIdentity(clusterID identity.ClusterID, nodeID identity.NodeID, view *metadata.View) {
	a := e.agent
	if a.isStopped {
		return
	}
	e.clusterID, e.isBusy = clusterID, false
	a.nodeID.Store(uint64(nodeID))
	a.config.Transport.SetIdentity(clusterID, nodeID)
	a.announcePresence(0)
	if view != nil {
		a.view.Store(view)
		a.reconciler.adoptDurableView(view)
	}
	a.watcher.start()
	a.repeatTask(loadSampleInterval, a.reporter.sampleLoad)
	a.repeatTask(suspicionInterval, a.suspectUnreachablePeers)
}

func (e *enrollment) describeNode() metadata.Join {
	config := &e.agent.config
	stored := config.Store.GetIdentity()
	return metadata.Join{Token: stored.JoinToken, Name: stored.Name, Zone: config.Zone, Addresses: config.Addresses}
}

func (e *enrollment) findCluster() {
	if a := e.agent; a.GetNodeID() == 0 && len(a.config.JoinAddresses) > 0 {
		e.attempt.ScheduleAfter(joinInterval)
		a.seeds.probeSome(joinProbeCount, e.handleProbeResponse)
	}
}

func (e *enrollment) handleProbeResponse(address string, response probeResponse, err error) {
	a := e.agent
	if isSelf := response.Epoch == a.soft.cursor.Epoch; isSelf || e.isBusy || a.isStopped || a.GetNodeID() != 0 {
		return
	}
	if err == nil && response.NodeID == 0 {
		err = errNoCluster
	}
	if err = cmp.Or(err, e.checkClusterID(response.ClusterID)); err != nil {
		e.logWait(address, err)
	} else if response.ViewVersion > 0 {
		e.join(address, response.ClusterID)
	}
}

// join may be repeated after any failure or crash: the stored token makes the
// controller return the same NodeID.
func (e *enrollment) join(address string, clusterID identity.ClusterID) {
	a := e.agent
	e.isBusy = true
	request := joinRequest{ClusterID: clusterID, Join: e.describeNode()}
	joinMethod.CallAddress(a.config.Transport, address, request, linkCallTimeout, func(nodeID identity.NodeID, err error) {
		switch {
		case a.isStopped:
		case err != nil:
			e.isBusy = false
			e.logWait(address, err)
		default:
			a.config.Store.SaveIdentity(clusterID, nodeID, func() {
				a.config.Logger.Info("joined the cluster", "cluster_id", clusterID.String(), "node_id", nodeID)
				e.assumeIdentity(clusterID, nodeID, nil)
				probeMethod.CallAddress(a.config.Transport, address, a.describePresence(), probeTimeout, a.watcher.considerSource)
			})
		}
	})
}

func (e *enrollment) logWait(address string, reason error) {
	a, code := e.agent, errcode.From(reason).Code
	if a.now().Sub(e.loggedAt[code]) >= joinLogInterval {
		e.loggedAt[code] = a.now()
		a.config.Logger.Info("cannot join yet; retrying", "address", address, "reason", reason)
	}
}

func (e *enrollment) forwardJoin(_ identity.NodeID, request joinRequest, respond func(identity.NodeID, error)) {
	if request.ClusterID != e.clusterID {
		respond(0, fmt.Errorf("join cluster %s through a node of cluster %s: %w", request.ClusterID, e.clusterID, transport.ErrClusterMismatch))
		return
	}
	callController(e.agent, admitMethod, request.Join, func(nodeID identity.NodeID, err error) {
		// A disk image from before the join has only its token. The controller group may
		// need that node's vote, so the node must learn its NodeID without a leader.
		if view := e.agent.GetView(); err != nil && view != nil {
			if node, hasJoined := view.FindJoinedNode(request.Join.Name, request.Join.Token); hasJoined {
				nodeID, err = node.ID, nil
			}
		}
		respond(nodeID, err)
	})
}
