package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// minRecoveryTimeout covers the wait for nodes that have just started, the surveys and the steps of one request.
const minRecoveryTimeout = 15 * time.Second

// RecoveryPlan is the response to GET /v1/recover/plan.
type RecoveryPlan struct {
	// ViewVersion is that of the newest metadata on any surviving node.
	ViewVersion    uint64         `json:"view_version"`
	SurvivingNodes []NodeSelector `json:"surviving_nodes"`
	// LostNodes are the absent nodes that the recovery excludes for good.
	LostNodes []NodeSelector `json:"lost_nodes"`
	// SilentNodes are the LostNodes that are not known to have stopped.
	SilentNodes []NodeSelector `json:"silent_nodes"`
	// Groups cannot elect a leader without LostNodes.
	Groups []GroupRecovery `json:"groups"`
}

// IsEmpty reports whether a recovery would change nothing.
func (p RecoveryPlan) IsEmpty() bool { return len(p.LostNodes) == 0 && len(p.Groups) == 0 }

// GroupRecovery is the part of a RecoveryPlan for one group.
type GroupRecovery struct {
	Topic     string           `json:"topic"`
	Partition int32            `json:"partition"`
	GroupID   identity.GroupID `json:"group_id"`
	Action    recovery.Action  `json:"action"`
	LostNodes []NodeSelector   `json:"lost_nodes"`
	// Survivors are the replicas from which the group continues, the best one first.
	Survivors    []Survivor `json:"survivors"`
	PossibleLoss string     `json:"possible_loss"`
}

// Survivor describes the log of a surviving replica.
type Survivor struct {
	NodeSelector
	IsRecovering bool       `json:"recovering"`
	CommitIndex  raft.Index `json:"commit_index"`
	LastIndex    raft.Index `json:"last_index"`
	// HighWatermark follows the last record that a partition keeps if it continues from this log.
	HighWatermark int64 `json:"high_watermark"`
}

// RecoveryRequest is the body of POST /v1/recover/apply.
type RecoveryRequest struct {
	AcceptsDataLoss bool `json:"accept_data_loss"`
	// LostNodeIDs are those of the plan. The request is refused if it would exclude another node.
	LostNodeIDs []identity.NodeID `json:"lost_node_ids"`
	// AreLostNodesOff must be true if the plan has SilentNodes.
	AreLostNodesOff bool `json:"lost_nodes_are_off,omitempty"`
}

func (s *clusterService) planRecovery(request *http.Request) (RecoveryPlan, error) {
	plan, err := sched.Await(request.Context(), s.Loop, s.Core.Recovery.PlanDisaster)
	if err != nil {
		return RecoveryPlan{}, err
	}
	described := RecoveryPlan{
		ViewVersion:    plan.View.Version,
		SurvivingNodes: selectNodes(plan.View, plan.SurvivingNodeIDs),
		LostNodes:      selectNodes(plan.View, plan.LostNodeIDs),
		SilentNodes:    selectNodes(plan.View, plan.SilentNodeIDs),
		Groups:         make([]GroupRecovery, len(plan.Groups)),
	}
	for index, planned := range plan.Groups {
		described.Groups[index] = describeGroupRecovery(plan.View, planned)
	}
	return described, nil
}

func (s *clusterService) applyRecovery(request *http.Request) (struct{}, error) {
	body, err := decodeBody[RecoveryRequest](request)
	if err != nil {
		return struct{}{}, err
	}
	if !body.AcceptsDataLoss {
		return struct{}{}, fmt.Errorf("%w: a recovery can lose acknowledged records, so accept_data_loss must be true", errcode.ErrInvalidArgument)
	}
	s.getRequestLogger(request).Warn("an operator requested a disaster recovery", "lost_node_ids", body.LostNodeIDs, "lost_nodes_are_off", body.AreLostNodesOff)
	return commitChange(s.backend, request, func(isAbandoned func() bool, done func(struct{}, error)) {
		s.Core.Recovery.ApplyDisasterForClient(body.LostNodeIDs, body.AreLostNodesOff, isAbandoned, func(err error) { done(struct{}{}, err) })
	})
}

func selectNodes(view *metadata.View, nodeIDs []identity.NodeID) []NodeSelector {
	nodes := make([]NodeSelector, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		nodes[index] = newNodeSelector(view, nodeID)
	}
	return nodes
}

func newNodeSelector(view *metadata.View, nodeID identity.NodeID) NodeSelector {
	node, _ := view.GetNode(nodeID)
	return NodeSelector{Name: node.Name, NodeID: nodeID}
}

func describeGroupRecovery(view *metadata.View, planned recovery.GroupRecovery) GroupRecovery {
	group, _ := view.GetGroup(planned.GroupID)
	topic, _ := view.GetTopicByID(group.TopicID)
	described := GroupRecovery{
		Topic: topic.Name, Partition: group.Partition, GroupID: group.ID, Action: planned.Action,
		LostNodes:    selectNodes(view, planned.LostNodeIDs),
		Survivors:    make([]Survivor, len(planned.Survivors)),
		PossibleLoss: describePossibleLoss(view, group.Kind, planned),
	}
	for index, survivor := range planned.Survivors {
		described.Survivors[index] = Survivor{
			NodeSelector: newNodeSelector(view, survivor.Member.NodeID), IsRecovering: survivor.IsRecovering,
			CommitIndex: survivor.Log.Committed.Index, LastIndex: survivor.Log.Last.Index, HighWatermark: survivor.EndOffset,
		}
		for _, node := range planned.RemovedNodes {
			if node.ID == survivor.Member.NodeID {
				described.Survivors[index].Name = node.Name
			}
		}
	}
	return described
}

func describePossibleLoss(view *metadata.View, kind statemachine.Kind, planned recovery.GroupRecovery) string {
	switch isEmpty := planned.Action == recovery.ActionRestartEmpty; {
	case planned.Action == recovery.ActionTrustDisk:
		return "nothing, unless a surviving disk was restored from a backup"
	case kind == statemachine.KindMetadata:
		return fmt.Sprintf("changes of topics, users, settings and nodes after metadata version %d", view.Version)
	case kind == statemachine.KindCoordinator && isEmpty:
		return "ALL committed offsets of its consumer groups: it restarts empty"
	case kind == statemachine.KindCoordinator:
		return "the latest offset commits of its consumer groups"
	case isEmpty:
		return "ALL records: it restarts empty at offset 0"
	default:
		return fmt.Sprintf("records from offset %d on", planned.CommittedEndOffset)
	}
}

// PlanRecovery returns what ApplyRecovery would do, and changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (RecoveryPlan, error) {
	var plan RecoveryPlan
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "/v1/recover/plan", minTimeout: minRecoveryTimeout}, &plan)
	return plan, err
}

// ApplyRecovery excludes the lost nodes of plan, and returns once every group has a leader.
// Acknowledged records may be lost. See package recovery.
func (c *Client) ApplyRecovery(ctx context.Context, plan RecoveryPlan) error {
	return c.ApplyConfirmedRecovery(ctx, plan, false)
}

// ApplyConfirmedRecovery is an ApplyRecovery that, if areLostNodesOff, also excludes plan.SilentNodes.
func (c *Client) ApplyConfirmedRecovery(ctx context.Context, plan RecoveryPlan, areLostNodesOff bool) error {
	body := RecoveryRequest{AcceptsDataLoss: true, AreLostNodesOff: areLostNodesOff}
	for _, node := range plan.LostNodes {
		body.LostNodeIDs = append(body.LostNodeIDs, node.NodeID)
	}
	return c.Call(ctx, Request{Method: http.MethodPost, Path: "/v1/recover/apply", Body: body, minTimeout: minRecoveryTimeout}, &struct{}{})
}
