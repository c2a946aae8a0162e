package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/test/audit/history"
)

// verifyInterval is the number of rounds after which replicas are compared.
const verifyInterval = 3

// One in plannedInterval rounds has only planned changes, on routes of up to maxLatency.
const (
	plannedInterval = 5
	maxLatency      = 50 * time.Millisecond
)

// nemesis injects the faults of a run.
type nemesis struct {
	*run
	random         *rand.Rand
	enableFeatures func() error
	// snapshots has the directory of an old copy of each node's current incarnation, by node name.
	snapshots sync.Map
	// hasUnverifiedDamage is set until `verify` has found the damaged files, which starts their repair.
	hasUnverifiedDamage atomic.Bool
	wrongClockCount     int
}

// injection is one execution of a fault.
type injection struct {
	*nemesis
	ctx    context.Context
	random *rand.Rand
	// churned is the target of the round's churn. candidates are the nodes whose processes no churn operates, in random order.
	churned    *devcluster.Node
	candidates []*devcluster.Node
	// isPlanned is set if the round has no other fault.
	isPlanned bool
}

func newNemesis(r *run, enableFeatures func() error) *nemesis {
	return &nemesis{run: r, random: rand.New(rand.NewPCG(r.Seed, 0)), enableFeatures: enableFeatures}
}

func (n *nemesis) runRounds(ctx context.Context) error {
	upgradeSteps := n.listUpgradeSteps()
	for round := 1; round <= n.RoundCount || len(upgradeSteps) > 0; round++ {
		start := n.getTime()
		wakeup.Sleep(ctx, time.Second+time.Duration(n.random.Int64N(int64(n.MaxFaultDuration/2))))
		if n.HasACLs {
			wakeup.Sleep(ctx, history.RevocationTimeout)
		}
		addEvent(n.recorder, "rounds", &n.history.Connected, n.endInterval(start))
		err := n.injectFaults(ctx, n.HasOnlyPlannedChanges || round%plannedInterval == 0)
		if err == nil && len(upgradeSteps) > 0 {
			err, upgradeSteps = upgradeSteps[0](ctx), upgradeSteps[1:]
		}
		for _, node := range n.testbed.cluster.Nodes {
			err = errors.Join(err, node.CheckRunning())
		}
		if err == nil {
			err = n.testbed.runCommands(ctx, "status --wait-healthy")
		}
		if err == nil {
			err = n.waitForApplications(ctx, 0)
		}
		if err == nil && n.HasOverload {
			err = n.waitForEndOfOverload(ctx)
		}
		if err == nil && n.HasClockSteps {
			err = n.checkClockWarnings(ctx)
		}
		isDamaged := n.hasUnverifiedDamage.Swap(false)
		if err == nil && isDamaged {
			_ = n.testbed.runCommands(ctx, "verify") // fails unless a read has already caused the repair
			err = n.testbed.runCommands(ctx, "status --wait-healthy")
		}
		if err == nil && (isDamaged || round%verifyInterval == 0) {
			err = n.testbed.runCommands(ctx, "verify")
		}
		if err == nil && n.BackupInterval > 0 && round%n.BackupInterval == 0 {
			err = n.checkBackup(ctx, fmt.Sprint("fork-", round))
		}
		if err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		n.logf("round %d has ended", round)
	}
	return nil
}

// injectFaults runs one fault of each class concurrently. At most one of them makes a replica lose its state or its proof of it.
func (n *nemesis) injectFaults(ctx context.Context, isPlanned bool) error {
	if isPlanned {
		n.setLatencies(maxLatency)
		defer n.setLatencies(0)
		defer n.startDefaultProducers(ctx)()
	}
	nodes := slices.Clone(n.testbed.cluster.Nodes)
	n.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	base, losesState := injection{nemesis: n, ctx: ctx, churned: nodes[len(nodes)-1], candidates: nodes, isPlanned: isPlanned}, false
	errs := make([]error, len(faultClasses))
	var injections sync.WaitGroup
	for index, class := range faultClasses {
		class = slices.DeleteFunc(slices.Clone(class), func(f fault) bool {
			return isPlanned && !f.isPlanned || f.needsVolumes && !n.HasVolumes || f.needsClocks && !n.HasClockSteps ||
				f.needsApplications && len(n.applications) == 0 || f.needsOverload && !n.HasOverload ||
				f.losesState && losesState || n.FaultNames != nil && !slices.Contains(n.FaultNames, f.name)
		})
		if len(class) == 0 {
			continue
		}
		chosen := class[n.random.IntN(len(class))]
		if losesState = losesState || chosen.losesState; chosen.restartsChurned {
			base.candidates = nodes[:len(nodes)-1]
		}
		current := base
		current.random = rand.New(rand.NewPCG(n.random.Uint64(), 0))
		injections.Go(func() {
			wakeup.Sleep(ctx, time.Duration(current.random.Int64N(int64(time.Second))))
			n.addCount("fault: "+chosen.name, 1)
			n.logf("%s starts (churned: %s, first candidate: %s)", chosen.name, current.churned.Name, current.candidates[0].Name)
			if err := chosen.inject(&current); err != nil {
				errs[index] = fmt.Errorf("%s: %w", chosen.name, err)
			}
			n.logf("%s ends", chosen.name)
		})
	}
	injections.Wait()
	return errors.Join(errs...)
}

// setLatencies delays what each node receives, so that more requests are in transit when a leader changes.
func (n *nemesis) setLatencies(maxDelay time.Duration) {
	for destination := range n.NodeCount {
		for source := clientEndpoint; source < n.NodeCount; source++ {
			delay := time.Duration(n.random.Float64() * n.random.Float64() * float64(maxDelay))
			n.testbed.network.SetCondition([]proxy.Route{{Source: source, Destination: destination}}, proxy.Condition{Delay: delay})
		}
	}
}

// listUpgradeSteps returns what follows the faults of the first rounds.
func (n *nemesis) listUpgradeSteps() []func(context.Context) error {
	if n.PreviousBinaryPath == "" {
		return nil
	}
	install := func(binaryPath string, firstIndex, endIndex int) func(context.Context) error {
		return func(ctx context.Context) error {
			n.logf("install %s on the nodes %d to %d", binaryPath, firstIndex+1, endIndex)
			for index := firstIndex; index < endIndex; index++ {
				node := n.testbed.cluster.Nodes[index]
				if err := errors.Join(n.testbed.installBinary(node, index, binaryPath), n.restartInMaintenance(ctx, node, nil)); err != nil {
					return err
				}
			}
			return nil
		}
	}
	half := n.NodeCount / 2
	return []func(context.Context) error{
		install(n.BinaryPath, 0, half), install(n.BinaryPath, half, n.NodeCount),
		install(n.PreviousBinaryPath, 0, half+1), install(n.BinaryPath, 0, half+1),
		func(ctx context.Context) error {
			n.logf("finalize the upgrade")
			if err := n.testbed.runCommands(ctx, "status --wait-healthy", "upgrade finalize"); err != nil {
				return err
			}
			return n.enableFeatures()
		},
	}
}

// restartInMaintenance follows the patching runbook, and calls whileStopped if it is set.
func (n *nemesis) restartInMaintenance(ctx context.Context, node *devcluster.Node, whileStopped func() error) error {
	if err := n.testbed.runCommands(ctx, "node maintenance --wait "+node.Name); err != nil {
		return err
	}
	stopTime := n.getTime()
	err := node.Stop()
	n.addExit(stopTime)
	if whileStopped != nil {
		err = errors.Join(err, whileStopped())
	}
	if err := errors.Join(err, node.Start()); err != nil {
		return err
	}
	return n.testbed.runCommands(ctx, "node wait "+node.Name, "node maintenance --end "+node.Name)
}
