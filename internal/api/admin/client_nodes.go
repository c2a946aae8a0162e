package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// replacementTimeout is how long a rebuilt node that was just started may need to take
// over the name of its predecessor.
const replacementTimeout = 2 * time.Second

// String returns a phrase such as `node "host-1" (ID 17)`.
func (s NodeSelector) String() string {
	switch {
	case s.NodeID == 0:
		return fmt.Sprintf("node %q", s.Name)
	case s.Name == "":
		return fmt.Sprintf("node ID %d", s.NodeID)
	default:
		return fmt.Sprintf("node %q (ID %d)", s.Name, s.NodeID)
	}
}

func (n Node) getSelector() NodeSelector { return NodeSelector{Name: n.Name, NodeID: n.NodeID} }

// FindNode returns the node with selector.NodeID or, if that is 0, the newest
// incarnation of selector.Name.
func (c Cluster) FindNode(selector NodeSelector) (Node, bool) {
	for _, node := range c.Nodes {
		if node.NodeID == selector.NodeID || (selector.NodeID == 0 && node.Name == selector.Name) {
			return node, true
		}
	}
	return Node{}, false
}

// DrainNode starts to move every leader and replica off a node. See WaitUntilDrained.
func (c *Client) DrainNode(ctx context.Context, selector NodeSelector) (NodeResult, error) {
	return c.changeNode(ctx, "/v1/nodes/drain", selector, replacementTimeout)
}

// UndrainNode cancels DrainNode.
func (c *Client) UndrainNode(ctx context.Context, selector NodeSelector) (NodeResult, error) {
	return c.changeNode(ctx, "/v1/nodes/undrain", selector, replacementTimeout)
}

// RemoveNode starts to drain and retire a node. See WaitUntilRemoved. The name of a
// dead node selects that node at once, never a replacement that joins later. The error wraps
// metadata.ErrTooFewNodes if the node is live, and no node to replace it joins within joinTimeout.
func (c *Client) RemoveNode(ctx context.Context, selector NodeSelector) (NodeResult, error) {
	joinWait := gracePeriod{duration: joinTimeout}
	return c.RemoveNodeWhenPossible(ctx, selector, func(error) bool { return joinWait.isActive(ctx) })
}

// RemoveNodeWhenPossible is RemoveNode, but retries each metadata.ErrTooFewNodes for which shouldWait holds.
func (c *Client) RemoveNodeWhenPossible(ctx context.Context, selector NodeSelector, shouldWait func(refusal error) bool) (NodeResult, error) {
	selector, err := c.resolveNode(ctx, selector, 0)
	if err != nil {
		return NodeResult{}, err
	}
	return c.postNodeChange(ctx, "/v1/nodes/remove", selector, func(err error) bool { return errors.Is(err, metadata.ErrTooFewNodes) && shouldWait(err) })
}

func (c *Client) changeNode(ctx context.Context, path string, selector NodeSelector, replacementTimeout time.Duration) (NodeResult, error) {
	selector, err := c.resolveNode(ctx, selector, replacementTimeout)
	if err != nil {
		return NodeResult{}, err
	}
	return c.postNodeChange(ctx, path, selector, func(error) bool { return false })
}

// postNodeChange also retries the refusals for which shouldWait holds.
func (c *Client) postNodeChange(ctx context.Context, path string, body any, shouldWait func(error) bool) (NodeResult, error) {
	var result NodeResult
	request := newReversibleRequest(http.MethodPost, path, body)
	err := c.retry(ctx, func() error {
		err := c.callOnce(ctx, request, &result)
		if err != nil && shouldWait(err) {
			return &pendingError{Progress{Summary: err.Error()}}
		}
		return err
	})
	return result, err
}

// WaitUntilLive returns once the selected node is a live member. A name selects no
// incarnation that is being removed. It also returns for a retired NodeID.
func (c *Client) WaitUntilLive(ctx context.Context, selector NodeSelector) (result NodeResult, err error) {
	err = c.retryWait(ctx, selector, selector.isAwaitingJoin, func() error {
		cluster, err := c.pollNode(ctx, selector)
		if err == nil {
			result, err = c.selectLiveNode(ctx, cluster, selector)
		}
		return err
	})
	return result, err
}

// WaitUntilCaughtUp is WaitUntilLive, and also waits until no replica is moving to the node and
// all that it has are caught up. Other nodes matter only if its groups need them for a quorum.
func (c *Client) WaitUntilCaughtUp(ctx context.Context, selector NodeSelector) (result NodeResult, err error) {
	var steps stepCounter
	isPending := func(changes LocalChanges) bool {
		return selector.isAwaitingJoin(changes) || changes.IncomingMoveCount > 0
	}
	err = c.retryWait(ctx, selector, isPending, func() error {
		cluster, err := c.pollCluster(ctx)
		if err != nil {
			return err
		}
		if result, err = c.selectLiveNode(ctx, cluster, selector); err != nil || result.IsRetired {
			return err
		}
		node, _ := cluster.FindNode(result.NodeSelector)
		var list MoveList
		if err := c.callOnce(ctx, Request{Method: http.MethodGet, Path: movesPath}, &list); err != nil {
			return err
		}
		var check StopCheck
		if err := c.callOnce(ctx, newStopCheckRequest(result.NodeSelector), &check); err != nil {
			return err
		}
		moveCount := len(slices.DeleteFunc(list.Moves, func(move Move) bool { return move.TargetNodeID != result.NodeID }))
		if moveCount == 0 && check.LaggingReplicaCount == 0 {
			if node.IsAwaitingReplicas {
				return &pendingError{Progress{Summary: fmt.Sprintf("%s has yet to receive its replicas", node.getSelector()), Blockers: cluster.Blockers}}
			}
			return nil
		}
		summary := fmt.Sprintf("%s has %s and %s",
			result.NodeSelector, english.Plural(moveCount, "incoming move", ""), english.Plural(check.LaggingReplicaCount, "lagging replica", ""))
		return steps.reportPending(max(moveCount, check.LaggingReplicaCount), summary, cluster.Blockers)
	})
	return result, err
}

// isAwaitingJoin reports whether s is a name that no member has, except one that is being removed.
func (s NodeSelector) isAwaitingJoin(changes LocalChanges) bool {
	return s.NodeID == 0 && (changes.State == "" || changes.State == NodeRemoving)
}

// selectLiveNode returns a pendingError unless the selected node is live in cluster, or retired.
func (c *Client) selectLiveNode(ctx context.Context, cluster Cluster, selector NodeSelector) (NodeResult, error) {
	switch node, exists := cluster.FindNode(selector); {
	case selector.NodeID == 0 && (!exists || node.State == NodeRemoving):
		return NodeResult{}, &pendingError{Progress{Summary: fmt.Sprintf("%s has not joined", selector)}}
	case !exists || selector.Name != "" && selector.Name != node.Name:
		preview, err := c.PreviewDrain(ctx, selector) // tells a retired ID from a wrong one
		return preview.NodeResult, err
	case node.IsConfirmed == nil || !*node.IsConfirmed:
		return NodeResult{}, &pendingError{Progress{Summary: fmt.Sprintf("%s is not live", node.getSelector())}}
	default:
		return NodeResult{NodeSelector: node.getSelector()}, nil
	}
}

// resolveNode returns selector with a NodeID. It precedes the first attempt of a change,
// so that no retry can act on a later incarnation.
func (c *Client) resolveNode(ctx context.Context, selector NodeSelector, replacementTimeout time.Duration) (NodeSelector, error) {
	var err error
	if selector.NodeID == 0 {
		selector.NodeID, err = c.resolveName(ctx, selector, replacementTimeout)
	} else {
		_, err = c.getQueriedCluster(ctx, formatMembershipQuery(selector)) // learns other addresses, since a removal may end the node in use
	}
	return selector, err
}

// resolveName returns the newest incarnation of selector.Name. It waits up to joinTimeout
// for one to exist, and up to replacementTimeout for one that is live and not removing.
func (c *Client) resolveName(ctx context.Context, selector NodeSelector, replacementTimeout time.Duration) (identity.NodeID, error) {
	var nodeID identity.NodeID
	joinWait, replacementWait := gracePeriod{duration: joinTimeout}, gracePeriod{duration: replacementTimeout}
	err := c.retry(ctx, func() error {
		cluster, err := c.pollNode(ctx, selector)
		if err != nil {
			return err
		}
		node, exists := cluster.FindNode(selector)
		switch {
		case !exists && joinWait.isActive(ctx):
			return &pendingError{Progress{Summary: fmt.Sprintf("waiting for %s to join", selector)}}
		case !exists:
			return fmt.Errorf("%s: %w", selector, metadata.ErrNodeNotFound)
		case (!node.IsLive || node.State == NodeRemoving) && replacementWait.isActive(ctx):
			return &pendingError{Progress{Summary: fmt.Sprintf("checking whether %s is being replaced", selector)}}
		}
		nodeID = node.NodeID
		return nil
	})
	return nodeID, err
}

// WaitUntilDrained returns once a node holds no replica, or is retired. It fails if the
// drain is canceled.
func (c *Client) WaitUntilDrained(ctx context.Context, nodeID identity.NodeID) error {
	return c.waitForDrain(ctx, nodeID, func(node Node) bool { return node.ReplicaCount == 0 })
}

// WaitUntilRemoved returns once a node is retired.
func (c *Client) WaitUntilRemoved(ctx context.Context, nodeID identity.NodeID) error {
	return c.waitForDrain(ctx, nodeID, func(Node) bool { return false })
}

// WaitUntilPredecessorsAreRemoved returns once no earlier incarnation of selector is a member. The
// machine may still have the disk of one, with the only copy of a partition.
func (c *Client) WaitUntilPredecessorsAreRemoved(ctx context.Context, selector NodeSelector) error {
	poller := departurePoller{client: c, selector: selector}
	return c.retry(ctx, func() error {
		cluster, err := poller.pollCluster(ctx)
		for _, node := range cluster.Nodes {
			if err == nil && node.Name == selector.Name && node.NodeID < selector.NodeID {
				summary := fmt.Sprintf("the earlier %s still has %s", node.getSelector(), english.Plural(node.ReplicaCount, "replica", ""))
				return &pendingError{Progress{Summary: summary, Blockers: cluster.Blockers}}
			}
		}
		return err
	})
}

// waitForDrain polls a node that is being drained until it is retired or isFinished.
func (c *Client) waitForDrain(ctx context.Context, nodeID identity.NodeID, isFinished func(Node) bool) error {
	var steps stepCounter
	copies := c.newCopyMeter(nodeID)
	isPending := func(changes LocalChanges) bool {
		isLeaving := changes.State == NodeDraining || changes.State == NodeDrained || changes.State == NodeRemoving
		return isLeaving && !isFinished(Node{ReplicaCount: changes.ReplicaCount})
	}
	selector := NodeSelector{NodeID: nodeID}
	poller := departurePoller{client: c, selector: selector}
	return c.retryWait(ctx, selector, isPending, func() error {
		cluster, err := poller.pollCluster(ctx)
		node, exists := cluster.FindNode(selector)
		switch {
		case err != nil || !exists:
			return err
		case node.State == NodeActive || node.State == NodeMaintenance:
			return fmt.Errorf("%s is active: its drain was canceled", node.getSelector())
		case isFinished(node):
			return nil
		}
		summary := fmt.Sprintf("%s still has %s and %s",
			node.getSelector(), english.Plural(node.ReplicaCount, "replica", ""), english.Plural(node.LeaderCount, "leader", ""))
		pending := steps.reportPending(node.ReplicaCount, summary, cluster.Blockers)
		pending.Copy = copies.measureProgress(ctx)
		return pending
	})
}
