package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

// A status makes the controller leader poll every node and plan every group. So a wait asks for one only
// when the answering node's own view shows that the wait may be over, and at a slow pace for its progress.

const (
	localChangesPath = "/v1/local/changes"
	// A wait refreshes its progress every smallRefreshInterval among up to maxSmallNodeCount nodes,
	// and otherwise every largeRefreshInterval, which is how often the nodes report it.
	smallRefreshInterval = time.Second
	largeRefreshInterval = controller.ReportInterval
	maxSmallNodeCount    = 32
	// statusDelayPerGroup makes the statuses of a wait as much rarer as each is more expensive.
	statusDelayPerGroup = 200 * time.Microsecond
)

// LocalChanges is the content of GET /v1/local/changes: the membership changes in the view of the answering node.
type LocalChanges struct {
	NodeCount  int `json:"node_count"`
	GroupCount int `json:"group_count"`
	MoveCount  int `json:"move_count"`
	// State is that of the selected node, or empty if it is no member. The other fields are then 0.
	State             string `json:"state"`
	ReplicaCount      int    `json:"replica_count"`
	IncomingMoveCount int    `json:"incoming_move_count"`
}

func (s *nodeService) getLocalChanges(request *http.Request) (LocalChanges, error) {
	view := s.Core.Agent.GetView()
	if view == nil || s.Core.Agent.IsRetired() || !s.Core.Agent.HasControllerContact() {
		return LocalChanges{}, fmt.Errorf("the view of node %q is not current: %w", s.Name, errcode.ErrUnavailable)
	}
	changes := LocalChanges{NodeCount: view.CountNodes(), GroupCount: view.CountGroups(), MoveCount: view.CountMoves()}
	if request.URL.RawQuery == "" {
		return changes, nil
	}
	selector, err := parseSingleNodeQuery(request.URL.RawQuery)
	if err != nil {
		return LocalChanges{}, err
	}
	selected, _ := selectNode(view, selector) // selects no member if it fails
	if node, exists := view.GetNode(selected.NodeID); exists {
		changes.State, changes.ReplicaCount = controller.DescribeNodeState(view, node), view.CountReplicas(node.ID)
		for group := range view.MovesOnNode(node.ID) {
			if group.Move.Add.NodeID == node.ID {
				changes.IncomingMoveCount++
			}
		}
	}
	return changes, nil
}

// retryWait is retry for an attempt that needs a status. While isPending holds for the changes of selector, it repeats
// the last pendingError instead of attempt, until the next refresh. So only attempt can end the wait.
func (c *Client) retryWait(ctx context.Context, selector NodeSelector, isPending func(LocalChanges) bool, attempt func() error) error {
	var lastErr error
	var attemptTime time.Time
	return c.retry(ctx, func() error {
		if _, wasPending := errors.AsType[*pendingError](lastErr); wasPending {
			var changes LocalChanges
			// An error, as from an earlier release, leaves the answer to attempt.
			err := c.callOnce(ctx, Request{Method: http.MethodGet, Path: localChangesPath + formatNodeQuery(selector)}, &changes)
			if err == nil && isPending(changes) && time.Now().Before(getRefreshTime(attemptTime, changes)) {
				return lastErr
			}
		}
		attemptTime = time.Now()
		lastErr = attempt()
		return lastErr
	})
}

// getRefreshTime returns a multiple of the interval, so that all waiting clients share the controller leader's polls.
func getRefreshTime(lastTime time.Time, changes LocalChanges) time.Time {
	interval := smallRefreshInterval
	if changes.NodeCount > maxSmallNodeCount {
		interval = largeRefreshInterval
	}
	interval = max(interval, getStatusDelay(changes.GroupCount).Truncate(interval))
	return lastTime.Truncate(interval).Add(interval)
}

func getStatusDelay(groupCount int) time.Duration {
	return time.Duration(groupCount) * statusDelayPerGroup
}

// departurePoller follows a node that is leaving. It asks for a whole status, which has the blockers, only while no replica leaves.
type departurePoller struct {
	client       *Client
	selector     NodeSelector
	replicaCount int
	blockers     []string
	// statusTime is when a whole status is due, or zero before the first answer.
	statusTime time.Time
}

func (p *departurePoller) pollCluster(ctx context.Context) (Cluster, error) {
	isStalled, query := !p.statusTime.IsZero() && !time.Now().Before(p.statusTime), ""
	if !isStalled {
		query = formatMembershipQuery(p.selector)
	}
	cluster, err := p.client.pollQueriedCluster(ctx, query)
	if err != nil {
		p.statusTime = time.Time{}
		return cluster, err
	}
	replicaCount := 0
	selected, _ := cluster.FindNode(p.selector)
	for _, node := range cluster.Nodes {
		if node.Name == selected.Name {
			replicaCount += node.ReplicaCount
		}
	}
	if isStalled || replicaCount != p.replicaCount || p.statusTime.IsZero() {
		p.replicaCount, p.blockers, p.statusTime = replicaCount, cluster.Blockers, time.Now().Add(getStatusDelay(cluster.GroupCount))
	}
	cluster.Blockers = p.blockers
	return cluster, nil
}
