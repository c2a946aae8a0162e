package demo

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// sampleInterval separates the samples from which Report.ChangeInProgressPercent derives.
const sampleInterval = 200 * time.Millisecond

func (r *run) rebuildNodes(ctx context.Context) error {
	var sampler sync.WaitGroup
	defer sampler.Wait()
	ctx, stopSampler := context.WithCancel(ctx)
	defer stopSampler()
	sampler.Go(func() { r.report.ChangeInProgressPercent = r.sampleChanges(ctx) })

	startTime := time.Now()
	for index := 0; index < r.RebuildCount || time.Since(startTime) < r.Load.Duration; index++ {
		node := r.cluster.Nodes[index%len(r.cluster.Nodes)]
		rebuild, err := r.rebuildNode(ctx, node)
		if err != nil {
			return fmt.Errorf("rebuild %s: %w", node.Name, err)
		}
		r.report.Rebuilds = append(r.report.Rebuilds, rebuild)
		r.reportEvent("rebuilt %s in %s: node ID %d is now %d, %d replicas and %s moved off", node.Name, formatMillis(rebuild.TotalMillis),
			rebuild.OldNodeID, rebuild.NewNodeID, rebuild.ReplicaCount, humanize.IBytes(uint64(rebuild.DrainedBytes)))
	}
	return nil
}

func (r *run) rebuildNode(ctx context.Context, node *devcluster.Node) (Rebuild, error) {
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	before, err := r.client.GetLocalReplicas(ctx, node.AdminAddress)
	if err != nil {
		return Rebuild{}, err
	}
	rebuild := Rebuild{NodeName: node.Name, OldNodeID: before.NodeID, ReplicaCount: len(before.Replicas), DrainedBytes: sumLogBytes(before)}
	selector := admin.NodeSelector{NodeID: before.NodeID}
	for _, step := range []struct {
		name          string
		elapsedMillis *int64
		run           func() error
	}{
		{"drain", &rebuild.DrainMillis, func() error { return r.drainNode(ctx, selector) }},
		{"remove and wipe", &rebuild.RejoinMillis, func() error { return r.replaceNode(ctx, node, selector) }},
		{"refill", &rebuild.RefillMillis, func() error { return r.waitUntilBalanced(ctx) }},
	} {
		startTime := time.Now()
		r.events = append(r.events, bench.Event{Time: startTime, Description: step.name + " " + node.Name})
		if err := step.run(); err != nil {
			return Rebuild{}, err
		}
		*step.elapsedMillis = time.Since(startTime).Milliseconds()
		rebuild.TotalMillis += *step.elapsedMillis
	}
	after, err := r.client.GetLocalReplicas(ctx, node.AdminAddress)
	rebuild.NewNodeID, rebuild.RefilledBytes = after.NodeID, sumLogBytes(after)
	return rebuild, err
}

func (r *run) drainNode(ctx context.Context, selector admin.NodeSelector) error {
	if _, err := r.client.DrainNode(ctx, selector); err != nil {
		return err
	}
	return r.client.WaitUntilDrained(ctx, selector.NodeID)
}

func (r *run) replaceNode(ctx context.Context, node *devcluster.Node, selector admin.NodeSelector) error {
	r.removedNode.Store(node)
	if _, err := r.client.RemoveNode(ctx, selector); err != nil {
		return err
	}
	if err := r.client.WaitUntilRemoved(ctx, selector.NodeID); err != nil {
		return err
	}
	r.Observer.ReportProgress(admin.Progress{Summary: "wiping and re-adding " + node.Name})
	if err := node.Rejoin(ctx); err != nil {
		return err
	}
	r.removedNode.Store(nil)
	return nil
}

func (r *run) waitUntilBalanced(ctx context.Context) error {
	_, err := r.client.WaitForCondition(ctx, admin.Balanced)
	return err
}

func sumLogBytes(local admin.LocalReplicas) (totalBytes int64) {
	for _, replica := range local.Replicas {
		totalBytes += replica.LogBytes
	}
	return totalBytes
}

// sampleChanges polls the cluster until ctx ends, and returns the percentage of
// samples in which a group was changing its membership.
func (r *run) sampleChanges(ctx context.Context) int {
	// The retries of r.client would appear as progress.
	client := r.cluster.NewAdminClient()
	defer client.Close()
	sampleCount, changingCount := 0, 0
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return 100 * changingCount / max(sampleCount, 1)
		case <-ticks:
		}
		if status, err := client.GetCluster(ctx); err == nil {
			sampleCount++
			changingCount += min(status.ReconfiguringGroupCount, 1)
		}
	}
}
