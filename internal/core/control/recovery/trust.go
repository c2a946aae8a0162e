package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

var trustMethod = transport.Method[trustRequest, struct{}]{Name: "recovery.trust"}

type trustRequest struct {
	// BootID is the surveyed process. A later one may have another disk.
	BootID   identity.BootID                         `cbor:"1,keyasint"`
	Replicas map[identity.GroupID]identity.ReplicaID `cbor:"2,keyasint"`
}

// PlanTrust surveys all nodes and changes nothing.
func (s *Service) PlanTrust(done func(Plan, error)) {
	terms := s.captureLeaderTerms()
	s.surveyNodes(func(result *survey, err error) {
		if err != nil {
			done(Plan{}, err)
			return
		}
		done(buildPlan(result, terms), nil)
	})
}

// ApplyTrust ends the recovery of the plan's trusted replicas. Their groups then elect
// leaders by themselves. After an error, a new plan completes the work.
func (s *Service) ApplyTrust(plan Plan, done func(error)) {
	getRequest := func(nodeID identity.NodeID) trustRequest { return plan.requests[nodeID] }
	callNodes(s, trustMethod, slices.Sorted(maps.Keys(plan.requests)), getRequest, done)
}

func (s *Service) handleTrust(from identity.NodeID, request trustRequest, respond func(struct{}, error)) {
	if request.BootID != s.config.BootID {
		respond(struct{}{}, fmt.Errorf("node %d has restarted since the survey: %w", s.config.Agent.GetNodeID(), errcode.ErrUnavailable))
		return
	}
	groupIDs := slices.Sorted(maps.Keys(request.Replicas))
	s.config.Logger.Warn("trusting the disk without a proof, as an operator requested", "group_ids", groupIDs, "coordinator_node_id", from)
	for _, groupID := range groupIDs {
		s.config.Host.TrustDisk(groupID, request.Replicas[groupID])
	}
	respond(struct{}{}, nil)
}
