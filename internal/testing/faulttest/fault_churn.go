package faulttest

import (
	"context"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// maxDrainCancelDelay is about the duration of a drain, so that moves are aborted at any step.
const maxDrainCancelDelay = 300 * time.Millisecond

func (i *injection) rebuildNode(ctx context.Context) error {
	return i.rebuildTarget(ctx, i.churnTarget)
}

func (t *testbed) rebuildTarget(ctx context.Context, target *node) error {
	return runSteps(ctx, target, t.drainNode, t.removeNode, holdLock(waitForExit, wipeDisk, startProcess), t.waitForJoin)
}

// restoreRemovedNode starts a removed node on a disk from the time of its membership.
// It must exit again.
func (i *injection) restoreRemovedNode(ctx context.Context) error {
	return runSteps(ctx, i.churnTarget, holdLock(createBackup), i.removeNode,
		holdLock(waitForExit, restoreBackup, startProcess, waitForExit, wipeDisk, startProcess), i.waitForJoin)
}

func (i *injection) cancelDrain(ctx context.Context) error {
	return runSteps(ctx, i.churnTarget, i.startDrain, i.chooseSleep(0, maxDrainCancelDelay), i.undrainNode)
}

// rejoinGroups takes a node out of its groups and back in, while its process keeps running.
func (i *injection) rejoinGroups(ctx context.Context) error {
	return runSteps(ctx, i.churnTarget, i.drainNode, i.undrainNode)
}

func (t *testbed) startDrain(ctx context.Context, target *node) error {
	_, err := t.admin.DrainNode(ctx, admin.NodeSelector{Name: target.Name})
	return err
}

func (t *testbed) drainNode(ctx context.Context, target *node) error {
	result, err := t.admin.DrainNode(ctx, admin.NodeSelector{Name: target.Name})
	if err != nil {
		return err
	}
	return t.admin.WaitUntilDrained(ctx, result.NodeID)
}

func (t *testbed) undrainNode(ctx context.Context, target *node) error {
	_, err := t.admin.UndrainNode(ctx, admin.NodeSelector{Name: target.Name})
	return err
}

func (t *testbed) removeNode(ctx context.Context, target *node) error {
	target.isRemoved.Store(true)
	result, err := t.admin.RemoveNode(ctx, admin.NodeSelector{Name: target.Name})
	if err != nil {
		return err
	}
	return t.admin.WaitUntilRemoved(ctx, result.NodeID)
}

// waitForJoin continues across restarts of target by other faults.
func (t *testbed) waitForJoin(ctx context.Context, target *node) error {
	if err := t.admin.WaitUntilReady(ctx, target.AdminAddress); err != nil {
		return fmt.Errorf("wait for %s to join: %w", target.Name, err)
	}
	return nil
}
