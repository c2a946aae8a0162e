package soak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	// lagBytes is appended to every partition, besides the load, while its minority is down.
	lagBytes = 64 << 10
	// A paused node counts as live for 1 s. An attempt to open moves to it fails if the
	// controller takes longer to plan them.
	maxOpenMoveAttempts = 5
)

// prepareStorm creates the worst state for a restart: a lagging minority of each group,
// on nodes whose metadata lists a retired node, and open moves. It returns that state.
func (r *stormRun) prepareStorm(ctx context.Context, storm *Storm) (layout, error) {
	current, err := r.readLayout(ctx)
	if err != nil {
		return layout{}, err
	}
	isStale := current.chooseMinority(r.config.NodeCount - r.config.ReplicaCount - 3)
	storm.StaleNodeCount = len(isStale)
	// These nodes exit in order. After a crash, repair by risk would take their replicas before the storm, and none would lag.
	if err := r.createLag(ctx, current, isStale, (*devcluster.Node).Stop); err != nil {
		return layout{}, err
	}
	if !wakeup.Sleep(ctx, r.config.LagTime) {
		return layout{}, ctx.Err()
	}
	liveNodes := r.selectNodes(current, isStale, false)
	target := liveNodes[len(liveNodes)-1]
	for _, changesName := range []bool{false, true} {
		if err := r.rebuildNode(ctx, target, changesName); err != nil {
			return layout{}, fmt.Errorf("rebuild %s: %w", target.Name, err)
		}
	}
	for range maxOpenMoveAttempts {
		if current, err = r.openMoves(ctx, target); err != nil {
			return layout{}, fmt.Errorf("open moves to %s: %w", target.Name, err)
		}
		if storm.OpenMoveCount = current.countOpenMoves(); storm.OpenMoveCount > 0 {
			err := runOnNodes(liveNodes, (*devcluster.Node).CheckRunning)
			target.Kill()
			return current, errors.Join(err, r.completeLag(ctx, current.removeGroupsOn(isStale)))
		}
		if err := target.Signal(syscall.SIGCONT); err != nil {
			return layout{}, err
		}
	}
	return layout{}, fmt.Errorf("no move to %s was opened in %d attempts", target.Name, maxOpenMoveAttempts)
}

// createLag stops the nodes in isLagging, and appends to their partitions in l.
func (t *testbed) createLag(ctx context.Context, l layout, isLagging map[identity.NodeID]bool, stop func(*devcluster.Node) error) error {
	var partitions []int32
	for _, g := range l.groups {
		if g.partition != controllerPartition && g.hasVoterOn(isLagging) {
			partitions = append(partitions, g.partition)
		}
	}
	t.logger.Printf("stopping %d nodes with a minority of %d partitions", len(isLagging), len(partitions))
	if err := runOnNodes(t.selectNodes(l, isLagging, true), stop); err != nil {
		return err
	}
	return t.appendToPartitions(ctx, partitions, lagBytes)
}

// completeLag gives each group of remaining a lagging minority. Usually no single set of
// nodes is a minority of every group. A later set may take the quorum of a group that
// already has its lagging minority, which only stops that group's log.
func (t *testbed) completeLag(ctx context.Context, remaining layout) error {
	for len(remaining.groups) > 0 {
		isLagging := remaining.chooseMinority(len(remaining.groups))
		if err := t.createLag(ctx, remaining, isLagging, killNode); err != nil {
			return err
		}
		remaining = remaining.removeGroupsOn(isLagging)
	}
	return nil
}

// selectNodes returns the nodes whose NodeID in l has the expected value in flags.
func (t *testbed) selectNodes(l layout, flags map[identity.NodeID]bool, expected bool) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(t.cluster.Nodes), func(node *devcluster.Node) bool {
		member, _ := l.status.FindNode(admin.NodeSelector{Name: node.Name})
		return flags[member.NodeID] != expected
	})
}

// openMoves drains, pauses and undrains target, so that the moves that refill it cannot
// finish. It returns the layout once the controller has noticed the pause.
func (t *testbed) openMoves(ctx context.Context, target *devcluster.Node) (layout, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	drained, err := t.admin.DrainNode(ctx, admin.NodeSelector{Name: target.Name})
	if err != nil {
		return layout{}, err
	}
	if err := t.admin.WaitUntilDrained(ctx, drained.NodeID); err != nil {
		return layout{}, err
	}
	// The shared client may be using target, and would wait for it.
	other := t.cluster.Nodes[slices.IndexFunc(t.cluster.Nodes, func(node *devcluster.Node) bool { return node != target && node.IsRunning() })]
	client := admin.NewClient(admin.ClientConfig{Addresses: []string{other.AdminAddress}})
	defer client.Close()
	if err := errors.Join(target.Signal(syscall.SIGSTOP), changeNode(ctx, client, "undrain", drained.NodeID)); err != nil {
		return layout{}, err
	}
	err = waitUntil(ctx, func(ctx context.Context) error {
		status, err := client.GetCluster(ctx)
		if member, _ := status.FindNode(drained.NodeSelector); member.IsLive || status.IsEstimate() {
			return errors.Join(err, fmt.Errorf("the controller does not report %s as down", target.Name))
		}
		return err
	})
	if err != nil {
		return layout{}, err
	}
	return t.readLayout(ctx)
}
