package cluster

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
)

const (
	// initProbeTimeout is how long a silent join address delays Init.
	initProbeTimeout = 2 * time.Second
	// initJoinDelay lets the nodes that are already waiting join before Init returns,
	// so that the operator's next command finds them.
	initJoinDelay = 2 * joinInterval
)

// ErrAlreadyInitialized marks an Init that would create a second cluster.
var ErrAlreadyInitialized = errcode.New("already_initialized", "a cluster already exists")

// Init creates a cluster whose first member is this node. It is refused if this node
// or a reachable join address belongs to a cluster, if a cluster ID is expected, or if too few
// join addresses can be checked.
func (a *Agent) Init(done func(identity.ClusterID, error)) {
	a.InitForClient(func() bool { return false }, done)
}

// InitForClient is an Init that has no effect if isAbandoned holds after the probes, because the
// client may have created the cluster on another node.
func (a *Agent) InitForClient(isAbandoned func() bool, done func(identity.ClusterID, error)) {
	e := a.enrollment
	if err := e.checkCanInit(); err != nil {
		done(identity.ClusterID{}, err)
		return
	}
	e.isBusy = true
	var refusal error
	a.seeds.probeAll(initProbeTimeout, func(address string, response probeResponse) {
		switch {
		case response.NodeID != 0:
			refusal = fmt.Errorf("%w: the --join node %s belongs to cluster %s", ErrAlreadyInitialized, address, response.ClusterID)
		case refusal == nil && response.IsEnrolling && response.Epoch != a.soft.cursor.Epoch:
			refusal = fmt.Errorf("the --join node %s is creating or joining a cluster: %w", address, errcode.ErrUnavailable)
		}
	}, func(err error) {
		if refusal == nil && err != nil {
			refusal = fmt.Errorf("%w: cannot tell whether the --join nodes have a cluster; make them reachable, or remove them from --join: %s",
				errcode.ErrUnavailable, err.Error())
		}
		if refusal == nil && isAbandoned() {
			refusal = fence.ErrAbandoned
		}
		if refusal == nil {
			refusal = e.createCluster(done)
		}
		if refusal != nil {
			e.isBusy = false
			done(identity.ClusterID{}, refusal)
		}
	})
}

func (e *enrollment) checkCanInit() error {
	switch expectedID := e.agent.config.ExpectedClusterID; {
	case !e.clusterID.IsZero():
		return fmt.Errorf("%w: this node belongs to cluster %s", ErrAlreadyInitialized, e.clusterID)
	case !expectedID.IsZero():
		return fmt.Errorf("%w: this node waits to join cluster %s (--cluster-id)", ErrAlreadyInitialized, expectedID)
	case e.isBusy:
		return fmt.Errorf("this node is creating or joining a cluster: %w", errcode.ErrUnavailable)
	default:
		return nil
	}
}

// createCluster calls done unless it returns an error. The write of the identity is
// the commit point: after an earlier crash the node is still empty, and no other node
// has seen the cluster.
func (e *enrollment) createCluster(done func(identity.ClusterID, error)) error {
	a, founder := e.agent, e.describeNode()
	if err := a.checkRunning(); err != nil {
		return err
	}
	view, err := metadata.NewInitialView(identity.ClusterID(identity.NewToken(a.config.Random)), founder)
	if err != nil {
		return fmt.Errorf("create a cluster on node %q: %w", founder.Name, err)
	}
	a.config.Store.SaveView(view.Encode, func() {
		a.config.Store.SaveIdentity(view.ClusterID, view.LastNodeID, func() {
			a.config.Logger.Info("created the cluster", "cluster_id", view.ClusterID.String(), "node_id", view.LastNodeID)
			e.foundedVersion = view.Version
			e.assumeIdentity(view)
			a.config.Loop.PostAfter(initJoinDelay, func() { done(view.ClusterID, nil) })
		})
	})
	return nil
}
