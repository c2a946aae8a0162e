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
	"github.com/churnlog/churnlog/internal/tool/timing"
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
	isComplete := func() bool {
		return len(r.report.Rebuilds) >= r.RebuildCount && time.Since(startTime) >= r.Load.Duration
	}
	for !isComplete() || r.refill != nil {
		node := r.cluster.Nodes[len(r.report.Rebuilds)%len(r.cluster.Nodes)]
		runStep := r.rebuildNode
		if r.refill != nil && (r.WaitsForBalance || isComplete()) {
			node, runStep = r.refill.node, r.waitForRefill
		}
		stepCtx, cancel := context.WithTimeout(ctx, r.StepTimeout)
		err := runStep(stepCtx, node)
		cancel()
		if err != nil {
			return fmt.Errorf("rebuild %s: %w", node.Name, err)
		}
	}
	return nil
}

// refill is the part of the latest rebuild that follows the join.
type refill struct {
	node      *devcluster.Node
	startTime time.Time
}

// rebuildNode returns once node has joined again. Its drain refills the previous node.
func (r *run) rebuildNode(ctx context.Context, node *devcluster.Node) error {
	before, err := r.client.GetLocalReplicas(ctx, node.AdminAddress)
	if err != nil {
		return err
	}
	rebuild := Rebuild{NodeName: node.Name, OldNodeID: before.NodeID, ReplicaCount: len(before.Replicas), DrainedBytes: sumLogBytes(before)}
	selector := admin.NodeSelector{NodeID: before.NodeID}

	startTime := r.recordStep("drain", node)
	if err := r.drainNode(ctx, selector); err != nil {
		return err
	}
	rebuild.DrainMillis = time.Since(startTime).Milliseconds()
	r.steps = append(r.steps, timing.Step{Kind: timing.Drain, NodeName: node.Name, StartTime: startTime, Duration: time.Since(startTime), Bytes: rebuild.DrainedBytes})
	if err := r.finishRefill(ctx); err != nil {
		return err
	}

	startTime = r.recordStep("remove and wipe", node)
	if err := r.replaceNode(ctx, node, selector); err != nil {
		return err
	}
	rebuild.RejoinMillis = time.Since(startTime).Milliseconds()
	rebuild.TotalMillis = rebuild.DrainMillis + rebuild.RejoinMillis
	r.report.Rebuilds, r.refill = append(r.report.Rebuilds, rebuild), &refill{node, time.Now()}
	return nil
}

// waitForRefill lets balancing refill node, and counts that time toward its rebuild.
func (r *run) waitForRefill(ctx context.Context, node *devcluster.Node) error {
	startTime := r.recordStep("refill", node)
	if err := r.waitUntilBalanced(ctx); err != nil {
		return err
	}
	r.report.Rebuilds[len(r.report.Rebuilds)-1].TotalMillis += time.Since(startTime).Milliseconds()
	return r.finishRefill(ctx)
}

// finishRefill completes the report of the latest rebuild, unless it is complete.
func (r *run) finishRefill(ctx context.Context) error {
	if r.refill == nil {
		return nil
	}
	rebuild := &r.report.Rebuilds[len(r.report.Rebuilds)-1]
	rebuild.RefillMillis = time.Since(r.refill.startTime).Milliseconds()
	after, err := r.client.GetLocalReplicas(ctx, r.refill.node.AdminAddress)
	if err != nil {
		return err
	}
	rebuild.NewNodeID, rebuild.RefilledBytes, r.refill = after.NodeID, sumLogBytes(after), nil
	r.reportEvent("rebuilt %s in %s: node ID %d is now %d, %d replicas and %s moved off", rebuild.NodeName, formatMillis(rebuild.TotalMillis),
		rebuild.OldNodeID, rebuild.NewNodeID, rebuild.ReplicaCount, humanize.IBytes(uint64(rebuild.DrainedBytes)))
	return nil
}

func (r *run) recordStep(name string, node *devcluster.Node) (startTime time.Time) {
	startTime = time.Now()
	r.events = append(r.events, bench.Event{Time: startTime, Description: name + " " + node.Name})
	return startTime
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
