package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/test/audit/store"
)

// maxCommandDelay is by how much a node may learn of its retirement before `node remove --wait` has returned.
const maxCommandDelay = 500 * time.Millisecond

type fault struct {
	name   string
	inject func(*injection) error
	// restartsChurned is set if the fault operates the process of the churned node.
	restartsChurned, losesState bool
	// isPlanned is set if the manual promises that no client notices the fault.
	isPlanned, needsVolumes, needsClocks, needsApplications, needsOverload bool
}

// faultClasses starts with churn, which can reserve its node.
var faultClasses = [][]fault{
	{
		{name: "rebuild", inject: (*injection).rebuildNode, restartsChurned: true, isPlanned: true},
		{name: "rebuild-dead", inject: (*injection).rebuildDeadNode, restartsChurned: true, losesState: true},
		{name: "drain", inject: func(i *injection) error { return i.drainNode("--wait") }, isPlanned: true},
		{name: "cancel-drain", inject: func(i *injection) error { return i.drainNode("") }, isPlanned: true},
		{name: "maintenance", inject: func(i *injection) error { return i.restartInMaintenance(i.ctx, i.churned, nil) }, restartsChurned: true, isPlanned: true},
		{name: "change-replicas", inject: (*injection).changeReplicaCount, isPlanned: true},
		{name: "change-leader-zone", inject: (*injection).changeLeaderZone, isPlanned: true},
		{name: "reassign", inject: (*injection).reassignTopic, isPlanned: true},
	},
	{
		{name: "kill", inject: func(i *injection) error { return i.restartNodes(i.chooseFew(), killNode) }},
		{name: "kill-all", inject: func(i *injection) error { return i.restartNodes(i.candidates, killNode) }},
		{name: "terminate", inject: func(i *injection) error { return i.restartNodes(i.chooseFew(), (*devcluster.Node).Stop) }},
		{name: "terminate-all", inject: func(i *injection) error { return i.restartNodes(i.candidates, (*devcluster.Node).Stop) }},
		{name: "pause", inject: (*injection).pauseNodes},
		{name: "reboot", inject: func(i *injection) error { return i.restartNodes(i.chooseFew(), rebootNode) }, losesState: true},
		{name: "reboot-all", inject: func(i *injection) error { return i.restartNodes(i.candidates, rebootNode) }, losesState: true},
		{name: "wipe", inject: func(i *injection) error { return i.restartNodes(i.candidates[:1], i.wipeNode) }, losesState: true},
		{name: "restore", inject: (*injection).restoreNode, losesState: true},
		{name: "damage", inject: func(i *injection) error { return i.restartNodes(i.candidates[:1], i.damageSegments) }, losesState: true},
		{name: "power-loss", inject: func(i *injection) error { return i.restartNodes(i.chooseFew(), i.cutPower) }, losesState: true, needsVolumes: true},
		{name: "power-loss-all", inject: func(i *injection) error { return i.restartNodes(i.candidates, i.cutPower) }, losesState: true, needsVolumes: true},
		{name: "full-disk", inject: (*injection).fillDisks, needsVolumes: true},
	},
	{
		{name: "isolate", inject: func(i *injection) error { return i.cutNetwork(1, true, proxy.Condition{IsBlocked: true}) }},
		{name: "split", inject: func(i *injection) error { return i.cutNetwork(i.NodeCount/2, true, proxy.Condition{IsBlocked: true}) }},
		{name: "one-way", inject: func(i *injection) error { return i.cutNetwork(1, false, proxy.Condition{IsBlocked: true}) }},
		{name: "delay", inject: func(i *injection) error {
			return i.cutNetwork(1, false, proxy.Condition{Delay: i.chooseDuration() / 2})
		}},
		{name: "client-reset", inject: (*injection).dropResponses},
		{name: "no-network-fault", inject: func(*injection) error { return nil }},
	},
	{
		{name: "store-outage", inject: func(i *injection) error { return i.disturbStore(1, store.Faults[i.random.IntN(len(store.Faults))]) }},
		{name: "store-errors", inject: func(i *injection) error { return i.disturbStore(0.3, store.Faults...) }},
		{name: "no-store-fault", inject: func(*injection) error { return nil }},
	},
	{
		{name: "idle", inject: (*injection).suspendWrites},
		{name: "burst", inject: (*injection).appendBurst},
		{name: "disk-limit", inject: (*injection).lowerDiskLimit},
		{name: "change-assignments", inject: (*injection).disturbAssignments},
		{name: "steady-load", inject: func(*injection) error { return nil }},
	},
	{
		{name: "clock-step", inject: (*injection).stepClocks, needsClocks: true},
		{name: "no-clock-step", inject: func(*injection) error { return nil }, needsClocks: true},
	},
	{
		{name: "kill-workers", inject: (*injection).killWorkers, needsApplications: true},
		{name: "pause-workers", inject: (*injection).pauseWorkers, needsApplications: true},
	},
	{
		{name: "overload", inject: (*injection).overloadCluster, isPlanned: true, needsApplications: true, needsOverload: true},
		{name: "no-overload", inject: func(*injection) error { return nil }, isPlanned: true, needsOverload: true},
	},
}

// ListFaultNames returns the valid elements of Config.FaultNames.
func ListFaultNames() (names []string) {
	for _, listed := range slices.Concat(faultClasses...) {
		names = append(names, listed.name)
	}
	return names
}

func (i *injection) chooseDuration() time.Duration {
	return time.Duration(i.random.Int64N(int64(i.MaxFaultDuration)))
}

func (i *injection) sleepForFault() { wakeup.Sleep(i.ctx, i.chooseDuration()) }

func (i *injection) chooseFew() []*devcluster.Node { return i.candidates[:1+i.random.IntN(2)] }

func (i *injection) rebuildNode() error {
	if err := i.testbed.runCommands(i.ctx, "node remove --wait "+i.churned.Name); err != nil {
		return err
	}
	i.snapshots.Delete(i.churned.Name)
	defer i.addExit(i.getTime() - maxCommandDelay)
	ctx, cancel := context.WithTimeout(i.ctx, operationTimeout)
	defer cancel()
	return i.churned.Rejoin(ctx)
}

// rebuildDeadNode erases a node during its removal.
func (i *injection) rebuildDeadNode() error {
	if err := i.testbed.runCommands(i.ctx, "node drain "+i.churned.Name); err != nil {
		return err
	}
	if err := errors.Join(i.wipeNode(i.churned), i.testbed.runCommands(i.ctx, "node remove "+i.churned.Name), i.churned.Start()); err != nil {
		return err
	}
	return i.testbed.runCommands(i.ctx, "node wait "+i.churned.Name)
}

func (i *injection) drainNode(flag string) error {
	return i.testbed.runCommands(i.ctx, "node drain "+flag+" "+i.churned.Name, "node undrain "+i.churned.Name)
}

func (i *injection) changeReplicaCount() error {
	return i.testbed.runCommands(i.ctx, fmt.Sprintf("topic alter %s --replicas %d", topics[i.random.IntN(len(topics))].name, minReplicaCount+i.random.IntN(i.NodeCount-minReplicaCount)))
}

func (i *injection) changeLeaderZone() error {
	if !i.HasZones || !i.isFinalized.Load() {
		return nil
	}
	return i.testbed.runCommands(i.ctx, fmt.Sprintf("topic alter %s --leader-zone %s", topics[i.random.IntN(len(topics))].name, i.getZone(i.random.IntN(i.NodeCount))))
}

// restartNodes starts each of nodes some time after stop has returned for all.
func (i *injection) restartNodes(nodes []*devcluster.Node, stop func(*devcluster.Node) error) error {
	errs := make([]error, len(nodes))
	var stopping sync.WaitGroup
	for index, node := range nodes {
		stopping.Go(func() { errs[index] = errors.Join(node.CheckRunning(), stop(node)) })
	}
	stopping.Wait()
	i.sleepForFault()
	for _, node := range nodes {
		errs = append(errs, node.Start())
	}
	for _, node := range nodes {
		errs = append(errs, callWithTimeout(node.WaitUntilReady))
	}
	return errors.Join(errs...)
}

func killNode(node *devcluster.Node) error {
	node.Kill()
	return nil
}

func rebootNode(node *devcluster.Node) error {
	node.Kill()
	return os.RemoveAll(node.RuntimeDirectory)
}

func (i *injection) wipeNode(node *devcluster.Node) error {
	err := node.CheckRunning()
	node.Kill()
	i.snapshots.Delete(node.Name)
	return errors.Join(err, node.Wipe())
}

// restoreNode starts a node on the copy of its disk from a backup, or else from before the fault.
func (i *injection) restoreNode() error {
	node := i.candidates[0]
	snapshot, exists := i.snapshots.LoadOrStore(node.Name, getSnapshotDirectory(node))
	if !exists {
		err := i.restartNodes(i.candidates[:1], func(*devcluster.Node) error {
			node.Kill()
			return devcluster.ReplaceDirectory(snapshot.(string), node.DataDirectory)
		})
		if i.sleepForFault(); err != nil {
			return err
		}
	}
	return i.restartNodes(i.candidates[:1], func(*devcluster.Node) error {
		node.Kill()
		return devcluster.ReplaceDirectory(node.DataDirectory, snapshot.(string))
	})
}

// damageSegments flips a bit in, truncates or deletes three segment files.
func (i *injection) damageSegments(node *devcluster.Node) error {
	node.Kill()
	i.hasUnverifiedDamage.Store(true)
	var paths []string
	err := filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".segment") {
			paths = append(paths, path)
		}
		return err
	})
	i.random.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	for index, path := range paths[:min(len(paths), 3)] {
		content, readErr := os.ReadFile(path)
		if err = errors.Join(err, readErr); len(content) == 0 {
			continue
		}
		i.logf("damage %s", path)
		i.addCount("damaged files", 1)
		switch position := i.random.IntN(len(content)); index {
		case 0:
			content[position] ^= 1
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		case 1:
			err = errors.Join(err, os.Truncate(path, int64(position)))
		default:
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func (i *injection) pauseNodes() (err error) {
	nodes := i.chooseFew()
	for _, node := range nodes {
		err = errors.Join(err, node.Signal(syscall.SIGSTOP))
	}
	i.sleepForFault()
	for _, node := range nodes {
		err = errors.Join(err, node.Signal(syscall.SIGCONT))
	}
	return err
}

// cutNetwork applies condition to what sideSize nodes send to the others, and with isSymmetric to what they receive.
func (i *injection) cutNetwork(sideSize int, isSymmetric bool, condition proxy.Condition) error {
	order := i.random.Perm(i.NodeCount)
	i.logf("%+v from the node indexes %v", condition, order[:sideSize])
	var routes []proxy.Route
	for _, source := range order[:sideSize] {
		for _, destination := range order[sideSize:] {
			if routes = append(routes, proxy.Route{Source: source, Destination: destination}); isSymmetric {
				routes = append(routes, proxy.Route{Source: destination, Destination: source})
			}
		}
	}
	i.testbed.network.SetCondition(routes, condition)
	i.sleepForFault()
	i.testbed.network.SetCondition(routes, proxy.Condition{})
	return nil
}

// dropResponses discards what nodes answer to the libraries, which must then repeat executed requests.
func (i *injection) dropResponses() error {
	for range 3 {
		route := proxy.Route{Source: clientEndpoint, Destination: i.random.IntN(i.NodeCount)}
		i.testbed.network.SetCondition([]proxy.Route{route.Reverse()}, proxy.Condition{IsBlocked: true})
		wakeup.Sleep(i.ctx, i.chooseDuration()/3)
		i.testbed.network.ResetConnections([]proxy.Route{route})
		i.testbed.network.SetCondition([]proxy.Route{route.Reverse()}, proxy.Condition{})
	}
	return nil
}

func (i *injection) disturbStore(probability float64, faults ...store.Fault) error {
	i.logf("store faults: %v", faults)
	i.testbed.store.SetFaults(probability, faults...)
	i.sleepForFault()
	i.testbed.store.SetFaults(0)
	return nil
}
