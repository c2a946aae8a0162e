package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// node is one machine.
type node struct {
	*devcluster.Node
	endpoint        int // in the proxy network
	backupDirectory string
	// copy is the machine on which a copy of the data directory runs.
	copy *devcluster.Node

	// mutex is held by the fault that signals the process or changes its files.
	mutex sync.Mutex
	// isRemoved permits an exit with status 0, from the request for a removal to the wipe.
	isRemoved atomic.Bool
	// isCloned permits an exit with refusedExitStatus, while a copy competes with the node.
	isCloned atomic.Bool
	// isDamaged permits `verify` to find damage, until the end of the round.
	isDamaged atomic.Bool
}

// checkProcess returns nil if the process runs, or has exited because of its removal or its copy.
func (n *node) checkProcess() error {
	err := n.CheckRunning()
	if err == nil {
		return nil
	}
	if n.HasExitStatus(0) && n.isRemoved.Load() || n.HasExitStatus(refusedExitStatus) && n.isCloned.Load() {
		return nil
	}
	return fmt.Errorf("unexpected process exit: %w", err)
}

func (n *node) sendSignal(signal syscall.Signal) error {
	if err := n.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return n.checkProcess()
}

// step is one action of a fault on one node. A step that ends a process first checks
// that it has not ended by itself.
type step func(context.Context, *node) error

// runSteps returns the error of the first step that fails.
func runSteps(ctx context.Context, target *node, steps ...step) error {
	for _, runStep := range steps {
		if err := runStep(ctx, target); err != nil {
			return err
		}
	}
	return nil
}

// runOnNodes calls runSteps for all targets concurrently.
func runOnNodes(ctx context.Context, targets []*node, steps ...step) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, target := range targets {
		group.Go(func() error { return runSteps(ctx, target, steps...) })
	}
	return group.Wait()
}

// holdLock returns a step that runs steps under the node's mutex.
func holdLock(steps ...step) step {
	return func(ctx context.Context, target *node) error {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		return runSteps(ctx, target, steps...)
	}
}

func startProcess(ctx context.Context, target *node) error {
	if err := target.Start(); err != nil {
		return err
	}
	if err := target.WaitUntilListening(ctx); err != nil && target.IsRunning() {
		return fmt.Errorf("wait for %s to listen: %w", target.Name, err)
	}
	return target.checkProcess()
}

func pauseProcess(_ context.Context, target *node) error { return target.sendSignal(syscall.SIGSTOP) }

func resumeProcess(_ context.Context, target *node) error { return target.sendSignal(syscall.SIGCONT) }

func killProcess(_ context.Context, target *node) error {
	defer target.Kill()
	return target.checkProcess()
}

// terminateProcess requires exit status 0 after SIGTERM.
func terminateProcess(_ context.Context, target *node) error {
	if err := target.checkProcess(); err != nil {
		return err
	}
	if err := target.Stop(); !target.HasExitStatus(refusedExitStatus) {
		return err
	}
	return target.checkProcess()
}

// waitForExit requires the process of a removed node to exit with status 0.
func waitForExit(ctx context.Context, target *node) error {
	if _, err := target.WaitForExit(ctx); err != nil {
		return err
	}
	return target.checkProcess()
}
