package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

// The default and the limit of MaintenanceRequest.TTLMillis.
const (
	DefaultMaintenanceTTL = 30 * time.Minute
	MaxMaintenanceTTL     = 7 * 24 * time.Hour
)

// transientCheckTimeout is how long CheckStop waits for an election or a short catch-up.
const transientCheckTimeout = 3 * time.Second

// MaintenanceRequest is the body of POST /v1/nodes/maintenance.
type MaintenanceRequest struct {
	NodeSelector
	// TTLMillis is the time after which the maintenance ends by itself. Nil selects the default.
	TTLMillis *int64 `json:"ttl_ms,omitempty"`
}

// StopCheck is the response of GET /v1/nodes/check-stop.
type StopCheck struct {
	// IsSafe means that Groups is empty.
	IsSafe bool `json:"safe"`
	// IsTransient means that Groups only wait for an election or a catch-up.
	IsTransient bool         `json:"transient"`
	Nodes       []NodeResult `json:"nodes"`
	// Groups would have no quorum without Nodes.
	Groups   []GroupName `json:"groups"`
	Blockers []string    `json:"blockers"`
	// LaggingReplicaCount counts the replicas on Nodes that no leader has confirmed as caught up.
	LaggingReplicaCount int `json:"lagging_replica_count"`
}

// GroupName identifies a group.
type GroupName struct {
	ID        identity.GroupID `json:"group_id"`
	Topic     string           `json:"topic"`
	Partition int32            `json:"partition"`
}

// Check returns an error that wraps controller.ErrQuorumAtRisk unless s is safe.
func (s StopCheck) Check() error {
	if s.IsSafe {
		return nil
	}
	return fmt.Errorf("%w: %s", controller.ErrQuorumAtRisk, strings.Join(s.Blockers, "; "))
}

// CheckStop returns the groups that would have no quorum without the selected nodes. It
// reserves nothing, so concurrent scripts need StartMaintenance.
func (c *Client) CheckStop(ctx context.Context, selectors []NodeSelector) (StopCheck, error) {
	var check StopCheck
	transientWait := gracePeriod{duration: transientCheckTimeout}
	err := c.retry(ctx, func() error {
		err := c.callOnce(ctx, newStopCheckRequest(selectors...), &check)
		if err == nil && check.IsTransient && transientWait.isActive(ctx) {
			return &pendingError{Progress{Summary: "waiting for elections and catch-ups", Blockers: check.Blockers}}
		}
		return err
	})
	return check, err
}

func newStopCheckRequest(selectors ...NodeSelector) Request {
	return Request{Method: http.MethodGet, Path: "/v1/nodes/check-stop" + formatNodeQuery(selectors...)}
}

// StartMaintenance puts a node into maintenance for ttl. See WaitUntilLeaderless. While the
// node is needed for a quorum, it waits if waitsForQuorum, and otherwise fails with
// controller.ErrQuorumAtRisk.
func (c *Client) StartMaintenance(ctx context.Context, selector NodeSelector, ttl time.Duration, waitsForQuorum bool) (NodeResult, error) {
	selector, err := c.resolveNode(ctx, selector, 0)
	if err != nil {
		return NodeResult{}, err
	}
	body := MaintenanceRequest{NodeSelector: selector, TTLMillis: new(ttl.Milliseconds())}
	return c.postNodeChange(ctx, "/v1/nodes/maintenance", body, func(err error) bool { return waitsForQuorum && errors.Is(err, controller.ErrQuorumAtRisk) })
}

// EndMaintenance cancels StartMaintenance. It succeeds for a node that is not in maintenance.
func (c *Client) EndMaintenance(ctx context.Context, selector NodeSelector) (NodeResult, error) {
	return c.changeNode(ctx, "/v1/nodes/end-maintenance", selector, 0)
}

// WaitUntilLeaderless returns once a node in maintenance leads no group, or is retired.
// It fails if the maintenance ends first.
func (c *Client) WaitUntilLeaderless(ctx context.Context, nodeID identity.NodeID) error {
	var steps stepCounter
	return c.retry(ctx, func() error {
		cluster, err := c.pollCluster(ctx)
		node, exists := cluster.FindNode(NodeSelector{NodeID: nodeID})
		switch {
		case err != nil || !exists:
			return err
		case node.MaintenanceEndUnixMillis == 0:
			return fmt.Errorf("the maintenance of %s has expired or was ended", node.getSelector())
		case node.LeaderCount == 0:
			return nil
		}
		return steps.reportPending(node.LeaderCount, fmt.Sprintf("%s is in maintenance and still leads %d of its groups", node.getSelector(), node.LeaderCount), cluster.Blockers)
	})
}

func (s *nodeService) startMaintenance(request *http.Request) (NodeResult, error) {
	body, err := decodeBody[MaintenanceRequest](request)
	if err != nil {
		return NodeResult{}, err
	}
	ttl := DefaultMaintenanceTTL
	if body.TTLMillis != nil {
		if maxMillis := MaxMaintenanceTTL.Milliseconds(); *body.TTLMillis < 1 || *body.TTLMillis > maxMillis {
			return NodeResult{}, fmt.Errorf("%w: ttl_ms is %d and must be from 1 to %d", errcode.ErrInvalidArgument, *body.TTLMillis, maxMillis)
		}
		ttl = time.Duration(*body.TTLMillis) * time.Millisecond
	}
	return s.changeSelectedNode(request, body.NodeSelector, func(nodeID identity.NodeID) controller.Request {
		return controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: nodeID, TTL: ttl}}
	})
}

func (s *nodeService) endMaintenance(request *http.Request) (NodeResult, error) {
	return s.changeNode(request, func(nodeID identity.NodeID) controller.Request {
		return controller.Request{EndMaintenance: &controller.EndMaintenance{NodeID: nodeID}}
	})
}

func (s *nodeService) checkStop(request *http.Request) (StopCheck, error) {
	nodes, err := s.selectQueriedNodes(request)
	if err != nil {
		return StopCheck{}, err
	}
	nodeIDs := make([]identity.NodeID, len(nodes))
	for index, node := range nodes {
		nodeIDs[index] = node.NodeID
	}
	check, err := sched.Await(request.Context(), s.Loop, func(done func(controller.StopCheck, error)) { s.Core.Agent.CheckStop(nodeIDs, done) })
	groups := make([]GroupName, len(check.Groups))
	for index, group := range check.Groups {
		groups[index] = GroupName(group)
	}
	return StopCheck{
		IsSafe: len(groups) == 0, IsTransient: check.IsTransient, Nodes: nodes, Groups: groups, LaggingReplicaCount: check.LaggingReplicaCount,
		Blockers: append([]string{}, check.Blockers...), // never null
	}, err
}
