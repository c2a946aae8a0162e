package remoteadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	probeTimeout      = 2 * remote.RequestProgressTimeout
	comparisonTimeout = 5 * time.Minute
	// maxProbeAttemptCount keeps a single throttled request of one among many nodes from failing an operator's command.
	maxProbeAttemptCount = 3
)

var probeMethod = transport.Method[probeRequest, probeResponse]{Name: "remote.probe"}

type probeRequest struct {
	Location objectstore.Location `cbor:"1,keyasint"`
	StoreID  identity.Token       `cbor:"2,keyasint"`
	// ComparesListings also asks for remote.Service.CompareListings.
	ComparesListings bool `cbor:"3,keyasint,omitempty"`
	// IsReadOnly omits the test of the permissions, which a drill may lack.
	IsReadOnly bool `cbor:"4,keyasint,omitempty"`
}

type probeResponse struct {
	// Failure is empty if the node can use the store.
	Failure          string             `cbor:"1,keyasint,omitempty"`
	ComparedGroupIDs []identity.GroupID `cbor:"2,keyasint,omitempty"`
	Losses           []remote.Loss      `cbor:"3,keyasint,omitempty"`
}

// Comparison is the result of Service.CompareListings.
type Comparison struct {
	View           *metadata.View
	PartitionCount int
	// Losses has the newest missing object of each partition that lacks one, by GroupID.
	Losses []remote.Loss
}

// CompareListings checks that the store lists an object of the expected size for every remote segment of the cluster.
func (s *Service) CompareListings(done func(Comparison, error)) {
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err == nil && !view.Settings.RemoteStore.IsSet() {
			err = ErrNoStore
		}
		if err != nil {
			done(Comparison{}, err)
			return
		}
		store := view.Settings.RemoteStore
		s.probeNodes(view, probeRequest{Location: store.Location, StoreID: store.ID, ComparesListings: true, IsReadOnly: true}, done)
	})
}

// probeNodes fails unless every live node can use the store, and each partition that request asks for has a leader.
func (s *Service) probeNodes(view *metadata.View, request probeRequest, done func(Comparison, error)) {
	nodeIDs, timeout := s.listLiveNodes(view), probeTimeout
	if request.ComparesListings {
		timeout = comparisonTimeout
	}
	probeMethod.CallAll(s.config.Transport, nodeIDs, request, timeout, func(responses map[identity.NodeID]probeResponse) {
		comparison, isCompared := Comparison{View: view}, map[identity.GroupID]bool{}
		for _, nodeID := range nodeIDs {
			node, _ := view.GetNode(nodeID)
			switch response, hasAnswered := responses[nodeID]; {
			case !hasAnswered:
				done(Comparison{}, fmt.Errorf("node %q did not answer: %w", node.Name, errcode.ErrUnavailable))
				return
			case response.Failure != "":
				done(Comparison{}, fmt.Errorf("%w on node %q: %s", ErrStoreUnusable, node.Name, response.Failure))
				return
			default:
				comparison.Losses = append(comparison.Losses, response.Losses...)
				for _, groupID := range response.ComparedGroupIDs {
					isCompared[groupID] = true
				}
			}
		}
		for _, topic := range view.ListRemoteTopics() {
			if index := slices.IndexFunc(topic.Groups, func(groupID identity.GroupID) bool { return !isCompared[groupID] }); index >= 0 && request.ComparesListings {
				done(Comparison{}, fmt.Errorf("partition %s/%d has no leader: %w", topic.Name, index, errcode.ErrUnavailable))
				return
			}
			comparison.PartitionCount += len(topic.Groups)
		}
		slices.SortFunc(comparison.Losses, func(left, right remote.Loss) int { return cmp.Compare(left.GroupID, right.GroupID) })
		done(comparison, nil)
	})
}

// handleProbe first updates the view, so that a pause of the uploads is in effect before the comparison.
func (s *Service) handleProbe(from identity.NodeID, request probeRequest, respond func(probeResponse, error)) {
	if err := request.Location.Validate(); err != nil || from == 0 {
		respond(probeResponse{}, cmp.Or(err, error(errcode.ErrInvalidArgument)))
		return
	}
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err != nil {
			respond(probeResponse{}, err)
			return
		}
		store, nodeID := objectstore.NewStore(s.config.OpenStore, request.Location, request.StoreID), s.config.Agent.GetNodeID()
		check := func(session *objectstore.Session) (err error) {
			for range maxProbeAttemptCount {
				if err = session.CheckStoreID(); err == nil && !request.IsReadOnly {
					err = checkPermissions(session, view.ClusterID, nodeID)
				}
				if !errors.Is(err, objectstore.ErrUnavailable) {
					break
				}
			}
			return err
		}
		finish := func(groupIDs []identity.GroupID, losses []remote.Loss, err error) {
			if err != nil {
				respond(probeResponse{Failure: err.Error()}, nil)
			} else {
				respond(probeResponse{ComparedGroupIDs: groupIDs, Losses: losses}, nil)
			}
		}
		s.pool.Run(context.Background(), store, check, func(err error) {
			if err == nil && request.ComparesListings {
				s.config.Remote.CompareListings(store, finish)
			} else {
				finish(nil, nil, err)
			}
		})
	})
}

// checkPermissions makes one request of each further kind that a node needs.
func checkPermissions(session *objectstore.Session, clusterID identity.ClusterID, nodeID identity.NodeID) error {
	prefix := objectstore.FormatProbesPrefix(clusterID)
	key := fmt.Sprintf("%s%d", prefix, nodeID)
	if err := session.PutBytes(key, nil); err != nil {
		return err
	}
	if _, err := session.ListKeys(prefix); err != nil {
		return err
	}
	return session.DeleteObjects([]string{key})
}
