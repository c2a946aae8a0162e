package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
)

// Start starts every node that is not running, and creates the cluster unless a node
// has one. It returns once every node is a member and the cluster is healthy.
func (c *Cluster) Start(ctx context.Context) error {
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	client := c.NewAdminClient()
	defer client.Close()
	return runWhileRunning(ctx, c.Nodes, func(ctx context.Context) error {
		if err := c.initialize(ctx, client); err != nil {
			return fmt.Errorf("initialize the cluster: %w", err)
		}
		for _, node := range c.Nodes {
			if err := node.WaitUntilReady(ctx); err != nil {
				return fmt.Errorf("wait for %s to join: %w", node.Name, err)
			}
		}
		status, err := client.WaitForCondition(ctx, admin.Healthy)
		if err != nil {
			return err
		}
		return c.checkMembership(ctx, status)
	})
}

// checkMembership returns the exit of a node that status does not list. A removed node is
// ready until it learns of its removal.
func (c *Cluster) checkMembership(ctx context.Context, status admin.Cluster) error {
	for _, node := range c.Nodes {
		if !slices.ContainsFunc(status.Nodes, func(member admin.Node) bool { return member.Name == node.Name }) {
			if _, err := node.WaitForExit(ctx); err != nil {
				return err
			}
			return node.CheckRunning()
		}
	}
	return nil
}

// Resume is Start for a directory in which nodes may have been removed from the cluster.
// Those exit with status 0. Resume deletes them from Nodes and returns them.
func (c *Cluster) Resume(ctx context.Context) (removed []*Node, err error) {
	for {
		err = c.Start(ctx)
		previousCount := len(removed)
		c.Nodes = slices.DeleteFunc(c.Nodes, func(node *Node) bool {
			isRemoved := node.HasExitStatus(0)
			if isRemoved {
				node.ports.Release()
				removed = append(removed, node)
			}
			return isRemoved
		})
		if len(removed) == previousCount {
			return removed, err
		}
	}
}

// initialize first waits for all nodes, so that any node with a cluster refuses a second one.
func (c *Cluster) initialize(ctx context.Context, client *admin.Client) error {
	for _, node := range c.Nodes {
		if err := node.WaitUntilListening(ctx); err != nil {
			return err
		}
	}
	if _, err := client.Init(ctx); !errors.Is(err, cluster.ErrAlreadyInitialized) {
		return err
	}
	return nil
}

// WaitUntilListening returns once the node answers requests. It fails if the process exits.
func (n *Node) WaitUntilListening(ctx context.Context) error { return n.waitForProbe(ctx, "/healthz") }

// WaitUntilReady returns once the node is a serving member. It fails if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error { return n.waitForProbe(ctx, "/readyz") }

func (n *Node) waitForProbe(ctx context.Context, path string) error {
	client := admin.NewClient(admin.ClientConfig{Addresses: []string{n.AdminAddress}, Credentials: n.cluster.Credentials})
	defer client.Close()
	return runWhileRunning(ctx, []*Node{n}, func(ctx context.Context) error {
		return client.Call(ctx, admin.Request{Method: http.MethodGet, Path: path}, &struct{}{})
	})
}

// runWhileRunning cancels operation as soon as one of nodes exits, and then returns
// the error of its CheckRunning.
func runWhileRunning(ctx context.Context, nodes []*Node, operation func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	for _, node := range nodes {
		watchers.Go(func() {
			_, _ = node.WaitForExit(ctx)
			cancel()
		})
	}
	err := operation(ctx)
	cancel()
	watchers.Wait()
	for _, node := range nodes {
		err = cmp.Or(node.CheckRunning(), err)
	}
	return err
}

// Rejoin waits until a node that was removed from the cluster exits with status 0,
// wipes it, and returns once its next incarnation is a member.
func (n *Node) Rejoin(ctx context.Context) error {
	exitStatus, err := n.WaitForExit(ctx)
	if err != nil {
		return err
	}
	if exitStatus != 0 {
		return n.CheckRunning()
	}
	if err := n.Wipe(); err != nil {
		return err
	}
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitUntilReady(ctx)
}
