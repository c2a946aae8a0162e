package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// ErrNoController marks the refusal of an estimate.
var ErrNoController = fmt.Errorf("%w: no controller leader has confirmed the state of the cluster", errcode.ErrUnavailable)

// Condition is a state of the cluster to wait for. Each implies those before it.
type Condition string

const (
	// Available means that every group has a leader.
	Available Condition = "available"
	// Healthy means that every group has its full count of live, caught-up voters,
	// none refuses appends for lack of disk space, and no change is in progress.
	Healthy Condition = "healthy"
	// Balanced means that placement plans no move.
	Balanced Condition = "balanced"
)

// Satisfies reports whether condition holds in c.
func (c Cluster) Satisfies(condition Condition) bool {
	return (condition == Available && c.IsAvailable) || (condition == Healthy && c.IsHealthy) || (condition == Balanced && c.IsBalanced)
}

// Init creates a cluster on the first node that answers. It never continues with
// another node, because after a lost response that could create a second cluster.
func (c *Client) Init(ctx context.Context) (InitResult, error) {
	var founderAddress string
	err := c.retry(ctx, func() error {
		return c.useNode(ctx, 0, func(ctx context.Context, address string) error {
			founderAddress = address
			return c.CallNode(ctx, address, Request{Method: http.MethodGet, Path: "/healthz"}, &probeResult{})
		})
	})
	if err != nil {
		return InitResult{}, err
	}
	var result InitResult
	err = c.retry(ctx, func() error {
		return c.CallNode(ctx, founderAddress, Request{Method: http.MethodPost, Path: "/v1/cluster/init"}, &result)
	})
	return result, err
}

// GetCluster returns the status of the cluster. It returns an estimate only after one
// attempt per configured address has failed to reach the controller leader.
func (c *Client) GetCluster(ctx context.Context) (Cluster, error) {
	return c.getQueriedCluster(ctx, "")
}

func (c *Client) getQueriedCluster(ctx context.Context, query string) (Cluster, error) {
	var latest Cluster
	attemptCount := 0
	err := c.retry(ctx, func() error {
		cluster, err := c.pollQueriedCluster(ctx, query)
		if cluster.ClusterID != "" {
			latest = cluster
		}
		if attemptCount++; attemptCount >= len(c.config.Addresses) && latest.ClusterID != "" {
			return nil
		}
		return err
	})
	return latest, err
}

// GetConfirmedCluster is GetCluster, but it retries until the controller leader answers.
func (c *Client) GetConfirmedCluster(ctx context.Context) (cluster Cluster, err error) {
	err = c.retry(ctx, func() error {
		cluster, err = c.pollCluster(ctx)
		return err
	})
	return cluster, err
}

// WaitForCondition polls the status until it satisfies condition. With an error it
// returns the last status that it received, whose ClusterID is empty if there was none.
func (c *Client) WaitForCondition(ctx context.Context, condition Condition) (Cluster, error) {
	var latest Cluster
	var steps stepCounter
	copies := c.newCopyMeter(0)
	isPending := func(changes LocalChanges) bool { return condition != Available && changes.MoveCount > 0 }
	err := c.retryWait(ctx, NodeSelector{}, isPending, func() error {
		cluster, err := c.pollCluster(ctx)
		if cluster.ClusterID != "" {
			latest = cluster
		}
		if err != nil || cluster.Satisfies(condition) {
			return err
		}
		remainingCount := cluster.LeaderlessGroupCount
		if condition != Available {
			remainingCount = max(remainingCount, cluster.UnderReplicatedGroupCount, cluster.ReconfiguringGroupCount)
		}
		summary := fmt.Sprintf("the cluster is not %s (groups: %d leaderless, %d under-replicated, %d reconfiguring)",
			condition, cluster.LeaderlessGroupCount, cluster.UnderReplicatedGroupCount, cluster.ReconfiguringGroupCount)
		pending := steps.reportPending(remainingCount, summary, cluster.Blockers)
		if condition != Available && cluster.ReconfiguringGroupCount > 0 {
			pending.Copy = copies.measureProgress(ctx)
		}
		return pending
	})
	return latest, err
}

// pollCluster makes one attempt to get the status from the controller leader. It
// returns an estimate together with a retryable error.
func (c *Client) pollCluster(ctx context.Context) (Cluster, error) {
	return c.pollQueriedCluster(ctx, "")
}

// pollNode is pollCluster for the incarnations of one node. Its cost does not depend on the groups.
func (c *Client) pollNode(ctx context.Context, selector NodeSelector) (Cluster, error) {
	return c.pollQueriedCluster(ctx, formatNodeQuery(selector))
}

// formatMembershipQuery selects the status of a node without Node.IsConfirmed.
func formatMembershipQuery(selector NodeSelector) string {
	return formatNodeQuery(selector) + "&" + probeParameter + "=false"
}

func (c *Client) pollQueriedCluster(ctx context.Context, query string) (Cluster, error) {
	var cluster Cluster
	err := c.useNode(ctx, 0, func(ctx context.Context, address string) error {
		if err := c.CallNode(ctx, address, Request{Method: http.MethodGet, Path: "/v1/cluster" + query}, &cluster); err != nil {
			return err
		}
		c.learnCluster(cluster)
		if cluster.IsEstimate() {
			summary := fmt.Sprintf("the node at %s reaches no controller leader", address)
			return fmt.Errorf("%w: %w", ErrNoController, &pendingError{Progress{Summary: summary, Blockers: cluster.Blockers}})
		}
		return nil
	})
	return cluster, err
}

// listBlockers returns the cluster's blockers, or none if one attempt gets no status.
func (c *Client) listBlockers(ctx context.Context) []string {
	cluster, _ := c.pollCluster(ctx)
	return cluster.Blockers
}
