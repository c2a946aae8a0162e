// Package remoteadmin executes an operator's requests about remote storage, on any node.
// All methods and callbacks run on the event loop.
package remoteadmin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remotegc"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	maxRunningOperationCount = 4
	statusTimeout            = 5 * time.Second
)

var (
	// ErrNoStore marks a request for a cluster without an object store.
	ErrNoStore = errcode.New("no_remote_store", "the cluster has no object store: run `churnlog remote-storage set` with a URL first")
	// ErrStoreUnusable marks a store that some node cannot use, or that lacks objects of the cluster.
	ErrStoreUnusable = errcode.New("remote_store_unusable", "the object store is not usable")
)

var (
	statusMethod = transport.Method[struct{}, NodeStatus]{Name: "remote.status"}
	clearMethod  = transport.Method[struct{}, struct{}]{Name: "remote.clear_problem"}
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Random    *rand.Rand
	Transport *transport.Transport
	Agent     *cluster.Agent
	Router    *forward.Router
	Remote    *remote.Service
	Collector *remotegc.Collector
	OpenStore objectstore.Opener
}

// Service has no state besides its requests.
type Service struct {
	config Config
	pool   *objectstore.Pool
}

// Status describes the remote storage of a cluster.
type Status struct {
	View *metadata.View
	// Nodes has the live nodes that answered.
	Nodes map[identity.NodeID]NodeStatus
	// HasForeignOwner means that garbage collection is stopped; see remotegc.ForeignOwnerWarning.
	HasForeignOwner bool
}

// NodeStatus describes one node, and the partitions that it leads.
type NodeStatus struct {
	Usage          remote.Usage `cbor:"1,keyasint"`
	InheritedBytes int64        `cbor:"2,keyasint"`
	// Problem is empty if the node uploads, reads and deletes as it should.
	Problem string        `cbor:"3,keyasint,omitempty"`
	Losses  []remote.Loss `cbor:"4,keyasint,omitempty"`
}

// NewService registers the service with the transport.
func NewService(config Config) *Service {
	s := &Service{config: config, pool: objectstore.NewPool(objectstore.PoolConfig{
		Scheduler: config.Scheduler, Loop: config.Loop, Name: "remote-admin",
		MaxRunningCount: maxRunningOperationCount, ProgressTimeout: remote.RequestProgressTimeout,
	})}
	statusMethod.Handle(config.Transport, func(_ identity.NodeID, _ struct{}, respond func(NodeStatus, error)) {
		respond(NodeStatus{
			Usage: config.Remote.GetStats().Usage, InheritedBytes: config.Remote.SumInheritedBytes(),
			Problem: s.DescribeProblem(), Losses: config.Remote.ListLosses(),
		}, nil)
	})
	clearMethod.Handle(config.Transport, func(_ identity.NodeID, _ struct{}, respond func(struct{}, error)) {
		config.Collector.ClearProblem()
		respond(struct{}{}, nil)
	})
	probeMethod.Handle(config.Transport, s.handleProbe)
	commitMethod.Handle(config.Router, s.handleCommit)
	digestsMethod.Handle(config.Router, s.handleDigestCheck)
	return s
}

// Close ends all requests to the store.
func (s *Service) Close() { s.pool.Close() }

// DescribeProblem returns NodeStatus.Problem.
func (s *Service) DescribeProblem() string {
	if problem := s.config.Remote.DescribeProblem(); problem != "" {
		return problem
	}
	return s.config.Collector.DescribeProblem()
}

// GetStatus asks every live node. It works without a store, and during an outage of it.
func (s *Service) GetStatus(done func(Status, error)) {
	s.findForeignOwners(func(view *metadata.View, foreignKeys []string, err error) {
		if view == nil || !view.Settings.RemoteStore.IsSet() {
			done(Status{View: view}, err)
			return
		}
		statusMethod.CallAll(s.config.Transport, s.listLiveNodes(view), struct{}{}, statusTimeout, func(nodes map[identity.NodeID]NodeStatus) {
			done(Status{View: view, Nodes: nodes, HasForeignOwner: len(foreignKeys) > 0}, nil)
		})
	})
}

// ClearOwners lets garbage collection resume. It also deletes all marks, which a copy of
// the cluster may have written, so no object is deleted for another deletion delay.
func (s *Service) ClearOwners(done func(foreignOwnerCount int, err error)) {
	s.findForeignOwners(func(view *metadata.View, foreignKeys []string, err error) {
		if err == nil && !view.Settings.RemoteStore.IsSet() {
			err = ErrNoStore
		}
		if err != nil {
			done(0, err)
			return
		}
		deleteObjects := func(session *objectstore.Session) error {
			if err := remotegc.DeleteMarks(session, view.ClusterID); err != nil {
				return err
			}
			return session.DeleteObjects(foreignKeys)
		}
		s.pool.Run(context.Background(), s.config.Remote.GetStore(), deleteObjects, func(err error) {
			if err != nil {
				done(0, fmt.Errorf("%w: %w", ErrStoreUnusable, err))
				return
			}
			clearMethod.CallAll(s.config.Transport, s.listLiveNodes(view), struct{}{}, statusTimeout, func(map[identity.NodeID]struct{}) {
				done(len(foreignKeys), nil)
			})
		})
	})
}

// findForeignOwners calls done with a current view, or nil. With a view, err is that of the store.
func (s *Service) findForeignOwners(done func(view *metadata.View, foreignKeys []string, err error)) {
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err == nil && s.config.Remote.GetStats().IsStoreFailing { // a request could take until its timeout
			err = fmt.Errorf("%w: %s", ErrStoreUnusable, s.config.Remote.DescribeProblem())
		}
		if err != nil || !view.Settings.RemoteStore.IsSet() {
			done(view, nil, err)
			return
		}
		var listedKeys []string
		listOwners := func(session *objectstore.Session) (err error) {
			if err = session.CheckStoreID(); err == nil {
				listedKeys, err = session.ListKeys(objectstore.FormatOwnersPrefix(view.ClusterID))
			}
			return err
		}
		s.pool.Run(context.Background(), s.config.Remote.GetStore(), listOwners, func(err error) {
			if err != nil {
				done(view, nil, fmt.Errorf("%w: %w", ErrStoreUnusable, err))
				return
			}
			s.config.Agent.SyncView(func(view *metadata.View, err error) {
				if err != nil {
					done(nil, nil, err)
				} else {
					done(view, remotegc.FindForeignOwners(view, listedKeys), nil)
				}
			})
		})
	})
}

func (s *Service) listLiveNodes(view *metadata.View) []identity.NodeID {
	return slices.DeleteFunc(view.ListNodeIDs(), func(nodeID identity.NodeID) bool { return !s.config.Agent.IsLive(nodeID) })
}
