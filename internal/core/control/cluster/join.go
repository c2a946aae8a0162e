package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	joinInterval = 200 * time.Millisecond
	// idleJoinInterval applies while the node waits on joinProbeCount empty nodes or on
	// fewer that answer slowly, and after maxQuickJoinFailures.
	idleJoinInterval = time.Second
	// maxQuickJoinFailures covers an election of the controller. More suggest an overload.
	maxQuickJoinFailures = 3
	// joinProbeCount bounds the addresses that one round probes or waits on.
	joinProbeCount = 8
	// joinLogInterval separates two log lines with the same reason to wait.
	joinLogInterval = 10 * time.Second
)

var errNoCluster = errcode.NewRetryable("no_cluster", "the node has no cluster yet; run `churnlog init` once to create one")

// joinMethod is called by address on any member, which forwards it to the controller.
var joinMethod = transport.Method[joinRequest, joinResponse]{Name: "cluster.join"}

type joinRequest struct {
	// ClusterID is that of the probe, after which the address may have changed owner.
	ClusterID identity.ClusterID `cbor:"1,keyasint"`
	Join      metadata.Join      `cbor:"2,keyasint"`
	// RetiredNodeID is the highest retired ID that the token is known to have had.
	RetiredNodeID identity.NodeID `cbor:"3,keyasint,omitempty"`
}

type joinResponse struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	// IsProvisional means that NodeID comes from the member's view, which may be stale.
	IsProvisional bool `cbor:"2,keyasint,omitempty"`
	// Source supplies the first view, so that the join addresses do not serve every new node.
	Source presence `cbor:"3,keyasint"`
}

// joiner finds a member among the join addresses and joins through it.
//
// Each probe costs a connection, so nodes that start together must not poll each other.
// A node instead waits on a few empty ones, each of which answers once it has joined.
type joiner struct {
	agent *Agent
	round *sched.Trigger
	// hasFoundMember is set if a member has answered since the last round.
	hasFoundMember bool
	// failureCount is the number of consecutive joins that the controller did not answer.
	failureCount int
	// refusal is why the last member that answered did not admit this node, or nil.
	refusal error
	// memberAdminAddress belongs to the last member through which this node tried to join.
	memberAdminAddress string
	// source is zero unless this process has joined.
	source   presence
	loggedAt map[string]time.Time // by error code
}

func newJoiner(a *Agent) *joiner {
	j := &joiner{agent: a, loggedAt: map[string]time.Time{}}
	j.round = a.newTrigger(j.runRound)
	joinMethod.Handle(a.config.Transport, j.forwardJoin)
	inviteMethod.Handle(a.config.Transport, j.handleInvitation)
	return j
}

func (j *joiner) runRound() {
	a := j.agent
	if a.GetNodeID() != 0 || len(a.config.JoinAddresses) == 0 {
		return
	}
	probeCount, interval := joinProbeCount-len(a.seeds.awaited), joinInterval
	switch {
	case a.enrollment.isBusy:
		probeCount = 0
	case j.hasFoundMember:
		probeCount, j.hasFoundMember = 1, false
	case probeCount == 0 || len(a.seeds.awaited) > 0 && a.seeds.isCongested():
		probeCount, interval = 1, idleJoinInterval
	}
	if j.failureCount > maxQuickJoinFailures {
		interval = idleJoinInterval
	}
	j.round.ScheduleAfter(interval)
	a.seeds.probeSome(probeCount, j.handleProbeResponse)
}

func (j *joiner) handleProbeResponse(address string, response probeResponse, err error) {
	a := j.agent
	if a.isStopped || a.GetNodeID() != 0 {
		return
	}
	switch err = cmp.Or(err, a.enrollment.checkClusterID(response.ClusterID)); {
	case err != nil:
		if response.NodeID != 0 {
			j.refusal = err
		}
		j.logWait(address, err)
	case response.ViewVersion == 0:
		a.seeds.awaitView(address, j.handleProbeResponse)
		if isSelf := response.Epoch == a.soft.cursor.Epoch; !isSelf && response.NodeID == 0 {
			j.logWait(address, errNoCluster)
		}
	case !a.enrollment.isBusy:
		j.hasFoundMember = true
		for _, member := range response.Soft.Presences {
			j.memberAdminAddress = member.Addresses.Admin
		}
		j.join(address, response.ClusterID)
	}
}

// join may be repeated after any failure or crash: the stored token makes the
// controller return the same NodeID.
func (j *joiner) join(address string, clusterID identity.ClusterID) {
	a, e := j.agent, j.agent.enrollment
	e.isBusy = true
	request := joinRequest{ClusterID: clusterID, Join: e.describeNode(), RetiredNodeID: a.config.Store.GetIdentity().RetiredNodeID}
	joinMethod.CallAddress(a.config.Transport, address, request, linkCallTimeout, func(response joinResponse, err error) {
		switch {
		case a.isStopped:
		case err != nil:
			e.isBusy, j.refusal = false, err
			j.logWait(address, err)
			if j.failureCount++; errors.Is(err, metadata.ErrNodeNameInUse) {
				j.failureCount = 0
			}
			if j.failureCount <= maxQuickJoinFailures {
				j.round.ScheduleAfter(joinInterval)
			}
		default:
			a.config.Store.UpdateIdentity(func(joined *storage.Identity) {
				joined.ClusterID, joined.NodeID, joined.IsProvisional = clusterID, response.NodeID, response.IsProvisional
			}, func() {
				a.config.Logger.Info("joined the cluster", "cluster_id", clusterID.String(), "node_id", response.NodeID)
				j.source = response.Source
				e.assumeIdentity(nil)
			})
		}
	})
}

// describeWait returns why this node is not a member. It suggests `init` only if no member
// has answered, because a second cluster would then be a mistake.
func (j *joiner) describeWait() error {
	if j.refusal == nil && j.memberAdminAddress == "" {
		return errNoCluster
	}
	reason := cmp.Or(j.refusal, errors.New("the controller has not answered"))
	return errcode.NewRetryable(errNoCluster.Code, fmt.Sprintf("the node has found a cluster and cannot join it yet: %v", reason))
}

// GetMemberAdminAddress returns the admin address of a member that this node is trying to
// join through, or "" if there is none.
func (a *Agent) GetMemberAdminAddress() string {
	if a.GetView() != nil {
		return ""
	}
	return a.joiner.memberAdminAddress
}

func (j *joiner) logWait(address string, reason error) {
	a, code := j.agent, errcode.From(reason).Code
	if !a.enrollment.isBusy && a.now().Sub(j.loggedAt[code]) >= joinLogInterval {
		j.loggedAt[code] = a.now()
		a.config.Logger.Info("cannot join yet; retrying", "address", address, "reason", reason)
	}
}

func (j *joiner) forwardJoin(_ identity.NodeID, request joinRequest, respond func(joinResponse, error)) {
	a := j.agent
	if clusterID := a.enrollment.clusterID; request.ClusterID != clusterID {
		respond(joinResponse{}, fmt.Errorf("join cluster %s through a node of cluster %s: %w", request.ClusterID, clusterID, transport.ErrClusterMismatch))
		return
	}
	callController(a, admitMethod, request.Join, func(nodeID identity.NodeID, err error) {
		// A disk image from before the join has only its token. The controller group may
		// need that node's vote, so the node must learn its NodeID without a leader.
		if view := a.GetView(); err != nil && view != nil {
			if node, _ := view.FindJoinedNode(request.Join.Name, request.Join.Token); node.ID > request.RetiredNodeID {
				respond(joinResponse{NodeID: node.ID, IsProvisional: true, Source: a.soft.presences[a.GetNodeID()]}, nil)
				return
			}
		}
		if err != nil {
			respond(joinResponse{}, err)
			return
		}
		sourceID := cmp.Or(a.drawSource(nodeID, a.soft.isConfirmedLive), a.GetNodeID())
		respond(joinResponse{NodeID: nodeID, Source: a.soft.presences[sourceID]}, nil)
	})
}
