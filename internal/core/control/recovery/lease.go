package recovery

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// leaseDuration is how long a node that agreed to one recovery of the controller refuses
// another. A coordinator has the first half to acquire its leases, and the rest to spread its view.
const leaseDuration = 10 * time.Second

// The request of leaseMethod is the version of the view from which the caller recovers.
var leaseMethod = transport.Method[uint64, struct{}]{Name: "recovery.lease"}

// lease keeps two coordinators from dividing the survivors between two histories. Safety
// does not depend on it: nodes of different histories refuse each other.
type lease struct {
	holderID  identity.NodeID
	expiresAt time.Time
}

// acquireLeases asks the first of nodeIDs before the others, so that one of two
// concurrent callers gets all leases.
func (s *Service) acquireLeases(nodeIDs []identity.NodeID, baseVersion uint64, done func(error)) {
	startTime := s.config.Loop.Now()
	getRequest := func(identity.NodeID) uint64 { return baseVersion }
	callNodes(s, leaseMethod, nodeIDs[:1], getRequest, func(err error) {
		if err != nil {
			done(err)
			return
		}
		callNodes(s, leaseMethod, nodeIDs[1:], getRequest, func(err error) {
			if elapsed := s.config.Loop.Now().Sub(startTime); err == nil && elapsed > leaseDuration/2 {
				err = fmt.Errorf("acquiring leases of %s took %s: %w", leaseDuration, elapsed, errcode.ErrUnavailable)
			}
			done(err)
		})
	})
}

func (s *Service) handleLease(from identity.NodeID, baseVersion uint64, respond func(struct{}, error)) {
	now, version := s.config.Loop.Now(), s.config.Agent.GetView().GetPosition().Version
	switch {
	case version > baseVersion:
		respond(struct{}{}, fmt.Errorf("expected view version %d, actual %d: %w", baseVersion, version, metadata.ErrStale))
	case s.lease.holderID != from && now.Before(s.lease.expiresAt):
		respond(struct{}{}, fmt.Errorf("node %d is recovering the controller: %w", s.lease.holderID, errcode.ErrUnavailable))
	default:
		s.lease = lease{holderID: from, expiresAt: now.Add(leaseDuration)}
		respond(struct{}{}, nil)
	}
}
