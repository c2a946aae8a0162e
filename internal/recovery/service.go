// Package recovery lets an operator restart the groups that wait for a voter which
// will not return.
//
// A rebooted replica cannot prove that its disk is current, so a group in which a
// majority has rebooted needs all its voters. The operator's assertion replaces that
// proof. Any node can coordinate, because it calls the others directly and needs no
// controller leader.
//
// Methods are called on the event loop, where all callbacks run too.
package recovery

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/cluster"
	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/replica"
	"github.com/churnlog/churnlog/internal/transport"
)

const (
	// liveNodeTimeout allows for a link with seconds of delay.
	liveNodeTimeout = 8 * time.Second
	// deadNodeTimeout applies to a node that is not believed to run.
	deadNodeTimeout = time.Second
)

var (
	surveyMethod = transport.Method[struct{}, nodeSurvey]{Name: "recovery.survey"}
	trustMethod  = transport.Method[trustRequest, struct{}]{Name: "recovery.trust"}
)

type nodeSurvey struct {
	BootID identity.BootID `cbor:"1,keyasint"`
	// LedGroupIDs are the groups that the node leads.
	LedGroupIDs []identity.GroupID `cbor:"2,keyasint"`
	// Leaderless are its replicas that know no leader.
	Leaderless []replicaState `cbor:"3,keyasint"`
}

type replicaState struct {
	GroupID       identity.GroupID   `cbor:"1,keyasint"`
	Member        identity.Member    `cbor:"2,keyasint"`
	IsRecovering  bool               `cbor:"3,keyasint"`
	LastPosition  raft.Position      `cbor:"4,keyasint"`
	Configuration raft.Configuration `cbor:"5,keyasint"`
}

type trustRequest struct {
	// BootID is the surveyed process. A later one may have another disk.
	BootID   identity.BootID                         `cbor:"1,keyasint"`
	Replicas map[identity.GroupID]identity.ReplicaID `cbor:"2,keyasint"`
}

// Config holds the dependencies of a Service.
type Config struct {
	BootID    identity.BootID
	Transport *transport.Transport
	Host      *replica.Host
	Agent     *cluster.Agent
	Logger    *slog.Logger
}

// Service coordinates recoveries and takes part in those of other nodes. It keeps no state.
type Service struct{ config Config }

// NewService returns a Service that answers on config.Transport.
func NewService(config Config) *Service {
	s := &Service{config: config}
	surveyMethod.Handle(config.Transport, s.handleSurvey)
	trustMethod.Handle(config.Transport, s.handleTrust)
	return s
}

// PlanTrust surveys all nodes and changes nothing.
func (s *Service) PlanTrust(done func(Plan, error)) {
	view := s.config.Agent.GetView()
	if view == nil {
		done(Plan{}, fmt.Errorf("this node has no cluster metadata: %w", errcode.ErrUnavailable))
		return
	}
	surveys, pendingCount := map[identity.NodeID]nodeSurvey{}, 0
	for node := range view.Nodes() {
		timeout := deadNodeTimeout
		if s.config.Agent.IsLive(node.ID) {
			timeout = liveNodeTimeout
		}
		pendingCount++
		surveyMethod.Call(s.config.Transport, node.ID, struct{}{}, timeout, func(survey nodeSurvey, err error) {
			if err == nil {
				surveys[node.ID] = survey
			}
			if pendingCount--; pendingCount == 0 {
				done(buildPlan(surveys), nil)
			}
		})
	}
}

// ApplyTrust ends the recovery of the plan's trusted replicas. Their groups then elect
// leaders by themselves. After an error, a new plan completes the work.
func (s *Service) ApplyTrust(plan Plan, done func(error)) {
	if len(plan.requests) == 0 {
		done(nil)
		return
	}
	var failures error
	pendingCount := len(plan.requests)
	for _, nodeID := range slices.Sorted(maps.Keys(plan.requests)) {
		trustMethod.Call(s.config.Transport, nodeID, plan.requests[nodeID], liveNodeTimeout, func(_ struct{}, err error) {
			failures = errors.Join(failures, err)
			if pendingCount--; pendingCount == 0 {
				done(failures)
			}
		})
	}
}

var errNotMember = fmt.Errorf("the caller is not a member: %w", errcode.ErrInvalidArgument)

func (s *Service) handleSurvey(from identity.NodeID, _ struct{}, respond func(nodeSurvey, error)) {
	if from == 0 {
		respond(nodeSurvey{}, errNotMember)
		return
	}
	survey, nodeID := nodeSurvey{BootID: s.config.BootID}, s.config.Agent.GetNodeID()
	for _, status := range s.config.Host.ListStatuses() {
		switch status.Leader.NodeID {
		case nodeID:
			survey.LedGroupIDs = append(survey.LedGroupIDs, status.GroupID)
		case 0:
			survey.Leaderless = append(survey.Leaderless, replicaState{
				GroupID:       status.GroupID,
				Member:        identity.Member{ReplicaID: status.ReplicaID, NodeID: nodeID},
				IsRecovering:  status.IsRecovering,
				LastPosition:  status.LastPosition,
				Configuration: status.Configuration,
			})
		}
	}
	respond(survey, nil)
}

func (s *Service) handleTrust(from identity.NodeID, request trustRequest, respond func(struct{}, error)) {
	switch {
	case from == 0:
		respond(struct{}{}, errNotMember)
	case request.BootID != s.config.BootID:
		respond(struct{}{}, fmt.Errorf("node %d has restarted since the survey: %w", s.config.Agent.GetNodeID(), errcode.ErrUnavailable))
	default:
		groupIDs := slices.Sorted(maps.Keys(request.Replicas))
		s.config.Logger.Warn("trusting the disk without a proof, as an operator requested", "group_ids", groupIDs, "coordinator_node_id", from)
		for _, groupID := range groupIDs {
			s.config.Host.TrustDisk(groupID, request.Replicas[groupID])
		}
		respond(struct{}{}, nil)
	}
}
