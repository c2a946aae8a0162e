package cluster

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// verdictStore holds the controller leader's health verdicts, which travel down the tree with
// its heartbeats, and keeps the links that they ask this node to observe.
type verdictStore struct {
	monitor   *health.Monitor
	transport *transport.Transport

	verdicts []health.Verdict
	// version is the first heartbeat that carried verdicts. It is zero if there are none.
	version     heartbeat
	retainedIDs []identity.NodeID
}

func (s *verdictStore) replaceVerdicts(localID identity.NodeID, verdicts []health.Verdict, version heartbeat) {
	if len(verdicts) == 0 {
		version = heartbeat{}
	}
	previousIDs := s.retainedIDs
	s.verdicts, s.version, s.retainedIDs = verdicts, version, s.monitor.SetVerdicts(localID, verdicts)
	for _, nodeID := range s.retainedIDs {
		s.transport.Retain(nodeID)
	}
	for _, nodeID := range previousIDs {
		s.transport.Release(nodeID)
	}
}
