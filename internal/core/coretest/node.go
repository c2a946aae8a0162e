package coretest

import (
	"log/slog"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/network/networktest"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const (
	// DataDirectory is the data directory on every simulated machine.
	DataDirectory = "/data"
	// JoinAddress resolves to the peer address of every node that was added.
	JoinAddress = joinHostName + peerPort

	joinHostName = "cluster"
	peerPort     = ":9093"
)

// Node is a simulated machine, which runs at most one process at a time. Between
// two steps of the simulation a test may call loop-only methods directly.
type Node struct {
	// Core, Loop and Network belong to the current process. Core is nil without one.
	*core.Core
	Loop    sched.Queue
	Network *networktest.Host
	// IsRetired is set once the current process has learned of its retirement.
	IsRetired bool

	// Config and HostName, from which all addresses derive, apply at the next Start.
	Config   core.Config
	HostName string
	FS       *vfstest.FS
	// OpenObjectStore is that of core.Environment.
	OpenObjectStore objectstore.Opener
	// OnFailure receives the fatal error of a process, which is then killed. By
	// default it fails the test.
	OnFailure func(error)

	cluster     *Cluster
	clockOffset time.Duration
	process     *schedtest.Process
}

// AddNode adds a machine with an empty disk and no process.
func (c *Cluster) AddNode(name string) *Node {
	node := &Node{
		Config: core.Config{
			Name:              name,
			DataDirectory:     DataDirectory,
			RuntimeDirectory:  vfstest.RuntimeDirectory,
			PeerListenAddress: peerPort,
			JoinAddresses:     []string{JoinAddress},
			DeadNodeTimeout:   5 * time.Minute,
			WALFileBytes:      64 << 10,
			WALBudgetBytes:    1 << 20,
			CatchUpChunkBytes: 4 << 10,
		},
		HostName:  name,
		FS:        vfstest.New(),
		OnFailure: func(err error) { c.t.Errorf("node %s failed: %v", name, err) },
		cluster:   c,
	}
	if c.config.Configure != nil {
		c.config.Configure(&node.Config)
	}
	c.Nodes = append(c.Nodes, node)
	return node
}

// IsRunning reports whether the machine has a process.
func (n *Node) IsRunning() bool { return n.Core != nil }

// Start starts a process on the machine.
func (n *Node) Start() {
	cluster := n.cluster
	cluster.t.Helper()
	require.False(cluster.t, n.IsRunning(), "%s is running already", n.Config.Name)
	hostNames := make([]string, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		hostNames[index] = node.HostName
	}
	cluster.Fabric.SetAlias(joinHostName, hostNames...)

	n.process, n.IsRetired = cluster.Simulator.NewProcess(), false
	n.process.SetClockOffset(n.clockOffset)
	n.Loop = n.process.NewQueue("loop")
	n.Network = cluster.Fabric.NewHost(n.HostName, n.Loop)
	n.Config.AdvertisedAddresses = network.Addresses{
		Kafka: n.HostName + ":9092",
		Peer:  n.HostName + peerPort,
		Admin: n.HostName + ":9094",
	}
	var err error
	n.Core, err = core.Open(core.Environment{
		Scheduler:       n.process,
		Loop:            n.Loop,
		Network:         n.Network,
		FS:              n.FS,
		Random:          cluster.Simulator.NewRandom(),
		Logger:          n.newLogger(),
		OpenObjectStore: func(location objectstore.Location) (objectstore.Backend, error) { return n.OpenObjectStore(location) },

		OnRetired: func() { n.IsRetired = true },
		OnFailure: func(err error) {
			n.OnFailure(err)
			n.Loop.Post(n.Kill)
		},
	}, n.Config)
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, n.Core.Start())
}

// WaitUntilReady advances the simulation until the node is a member that hosts its replicas.
func (n *Node) WaitUntilReady() {
	n.cluster.t.Helper()
	n.cluster.WaitUntil(n.Config.Name+" is ready", n.Agent.IsReady)
}

// Kill ends the process as SIGKILL does. The page cache and the runtime directory survive.
func (n *Node) Kill() {
	n.Network.Kill()
	n.endProcess()
}

// PowerOff stops the machine without a word to its peers. It loses its runtime
// directory and a random part of its unsynced writes.
func (n *Node) PowerOff() {
	n.Network.PowerOff()
	n.endProcess()
	n.FS.LosePower(n.cluster.Random)
}

func (n *Node) endProcess() {
	n.process.Kill()
	n.FS.CrashProcess()
	n.Core, n.process = nil, nil
}

// StallQueues makes the named queues of the current process run no task for duration,
// as if their disk hung.
func (n *Node) StallQueues(duration time.Duration, queueNames ...string) {
	simulator := n.cluster.Simulator
	endTime := simulator.Now().Add(duration)
	n.process.SetDelay(func(queueName string) time.Duration {
		if !slices.Contains(queueNames, queueName) {
			return 0
		}
		return max(endTime.Sub(simulator.Now()), 0)
	})
}

// DelayQueues makes the named queues of the current process wait for delay whenever they
// become busy, as if their disk needed that long.
func (n *Node) DelayQueues(delay time.Duration, queueNames ...string) {
	n.process.SetDelay(func(queueName string) time.Duration {
		if !slices.Contains(queueNames, queueName) {
			return 0
		}
		return delay
	})
}

// SetWallOffset sets how far the machine's wall clock is ahead, for this process and later ones.
func (n *Node) SetWallOffset(offset time.Duration) {
	if n.clockOffset = offset; n.IsRunning() {
		n.process.SetWallOffset(offset)
	}
}

// SetClockOffset is SetWallOffset with a jump of the running process's monotonic clock too.
func (n *Node) SetClockOffset(offset time.Duration) {
	n.clockOffset = offset
	n.process.SetClockOffset(offset)
}

// Wipe empties the data directory of a machine that has no process.
func (n *Node) Wipe() { n.FS.Wipe(DataDirectory) }

// newLogger returns a logger that writes to the test's output, with simulated times.
func (n *Node) newLogger() *slog.Logger {
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, n.cluster.Simulator.Now().Format("15:04:05.0000"))
		}
		return attribute
	}
	handler := slog.NewTextHandler(n.cluster.t.Output(), &slog.HandlerOptions{ReplaceAttr: replaceTime})
	return slog.New(handler).With("host", n.HostName)
}
