package simulation

import (
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/network/networktest"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// All queues of a node wait for its disk, except for these.
const (
	loopQueueName         = "loop"
	controlPlaneQueueName = "control-plane"
)

const maxHealthyDiskLatency = time.Millisecond

// process is one run of a node.
type process struct {
	*core.Core // nil while the data directory is being opened
	machine    *machine
	scheduler  *schedtest.Process
	loop       sched.Queue
	network    *networktest.Host
	// bootID is zero until the process has sent a Raft message.
	bootID identity.BootID
	// unjoinedView is the committed view at the start of a process without a NodeID, or nil.
	unjoinedView *metadata.View
	// hasDiskError is set once an operation has failed, after which the process may exit.
	hasDiskError bool
	isExiting    bool
	hasEnded     bool
}

// isAlive reports whether p, which may be nil, can still answer a request.
func (p *process) isAlive() bool { return p != nil && !p.hasEnded }

func (m *machine) newProcess() *process {
	s := m.simulation
	p := &process{machine: m, scheduler: s.simulator.NewProcess()}
	p.scheduler.SetClockOffset(m.clockOffset + m.clockSkew)
	p.scheduler.SetDelay(m.drawQueueDelay)
	p.loop = p.scheduler.NewQueue(loopQueueName)
	p.network = s.fabric.NewHost(m.hostName, p.loop)
	m.process = p
	return p
}

func (p *process) buildEnvironment() core.Environment {
	m, s := p.machine, p.machine.simulation
	return core.Environment{
		Scheduler: p.scheduler,
		Loop:      p.loop,
		Network:   p.network,
		FS:        m.disk,
		Random:    s.simulator.NewRandom(),
		Logger:    s.logger.With("host", m.hostName),
		OnRetired: func() {
			p.checkRetirementNotice()
			p.exitAfterGrace(func() { s.operator.handleRetirement(m) })
		},
		OnFailure: p.handleFailure,
	}
}

// buildArguments returns the arguments of core.Open.
func (p *process) buildArguments() (core.Environment, core.Config) {
	environment, config := p.buildEnvironment(), p.buildConfig()
	for _, w := range p.machine.simulation.workloads {
		w.configureProcess(p, &environment, &config)
	}
	return environment, config
}

func (m *machine) startProcess() {
	s, p := m.simulation, m.newProcess()
	opened, err := core.Open(p.buildArguments())
	if err != nil {
		p.handleRefusedStart(err)
		return
	}
	p.Core = opened
	m.joinToken, m.isUnproven, m.disk.hasDamagedWAL = p.Store.GetIdentity().JoinToken, false, false
	s.logger.Info("started", "host", m.hostName, "name", m.name, "node_id", p.Store.GetIdentity().NodeID)
	if p.Store.GetIdentity().NodeID == 0 {
		p.unjoinedView = s.view
		if m.unjoinedBackup == nil || drawBool(s.random, 0.5) {
			m.unjoinedBackup = m.newBackup()
		}
	}
	if err := p.Start(); err != nil {
		p.handleFailure(err)
	}
	p.Transport.SetReceiver(&interceptor{Host: p.Host, process: p})
}

func (p *process) buildConfig() core.Config {
	m, s := p.machine, p.machine.simulation
	return core.Config{
		Name:                m.name,
		Zone:                m.zone,
		DataDirectory:       dataDirectory,
		RuntimeDirectory:    vfstest.RuntimeDirectory,
		PeerListenAddress:   peerPort,
		AdvertisedAddresses: network.Addresses{Kafka: m.hostName + ":9092", Peer: m.hostName + peerPort, Admin: m.hostName + ":9094"},
		JoinAddresses:       []string{joinHostName + peerPort},
		DeadNodeTimeout:     s.scenario.deadNodeTimeout,
		WALFileBytes:        s.scenario.walFileBytes,
		WALBudgetBytes:      s.scenario.walBudgetBytes,
		CatchUpChunkBytes:   s.scenario.catchUpChunkBytes,
		BufferScale:         1 + int(m.name[len(m.name)-1])%2,
		BusyLinkBytes:       []int{0, 200, 2000}[s.seed%3],
		ScrubInterval:       s.scenario.scrubInterval,
		Instrumentation: replica.Instrumentation{
			OnOutput:   func(trace replica.Trace) { s.handleOutput(p, trace) },
			RaftLimits: &s.scenario.raftLimits,
			MaxTailAge: s.scenario.maxTailAge,

			Forker:            schedtest.Forker{IsBusy: func() bool { return s.seed%4 == 3 && p.loop.Now().Unix()%8 != 0 }},
			MinForkInputCount: 1 + int(m.name[len(m.name)-1])%2,
		},
	}
}

func (m *machine) drawQueueDelay(queueName string) time.Duration {
	s := m.simulation
	if queueName == loopQueueName || queueName == controlPlaneQueueName {
		return max(m.pausedUntil-s.getTime(), 0)
	}
	if s.isConverging {
		return drawDuration(s.random, maxHealthyDiskLatency)
	}
	return max(max(m.pausedUntil, m.stalledUntil)-s.getTime(), 0) + drawDuration(s.random, s.scenario.maxDiskLatency)
}

func (p *process) handleRefusedStart(err error) {
	m := p.machine
	isInterrupted := p.hasEnded || p.hasDiskError || vfs.IsNoSpace(err)
	m.killProcess()
	switch {
	case errors.Is(err, storage.ErrRefusedCopy):
		m.handleRefusal(err)
	case isInterrupted:
		m.simulation.addCount(countInterruptedStart)
	case m.hasDamagedIdentity && errors.Is(err, storage.ErrIdentityUnreadable):
		m.wipeDisk()
	default:
		reportViolation(checkConvergence, "%s cannot start: %v", m.hostName, err)
	}
	m.scheduleRestart()
}

func (p *process) handleFailure(err error) {
	if errors.Is(err, storage.ErrRefusedCopy) {
		p.machine.simulation.logger.Info("refused", "host", p.machine.hostName, "error", err)
		p.scheduleExit(func() { p.machine.handleRefusal(err) })
		return
	}
	if errors.Is(err, cluster.ErrMustRejoin) {
		p.machine.simulation.addCount(countRejoin)
		p.machine.discardRetiredCopy()
		if nodeID := p.Agent.GetNodeID(); !p.machine.simulation.view.IsNodeRetired(nodeID) {
			reportViolation(checkMembership, "%s discarded node ID %d, which is not retired", p.machine.hostName, nodeID)
		}
	} else if !p.hasDiskError {
		reportViolation(checkConvergence, "%s failed without a disk error: %v", p.machine.hostName, err)
	}
	p.machine.simulation.logger.Info("failed", "host", p.machine.hostName, "error", err)
	p.scheduleExit(p.machine.scheduleRestart)
}

// scheduleExit shuts the process down in order and then calls done, unless the process ends otherwise.
func (p *process) scheduleExit(done func()) {
	p.machine.simulation.simulator.Schedule(0, func() {
		p.isExiting = true
		// A trap can end the process during any step. After a disk error Close may fail too.
		for _, runStep := range []func(){p.Stop, p.loop.Close, func() { _ = p.Close() }} {
			if !p.hasEnded {
				runStep()
			}
		}
		if !p.hasEnded {
			p.machine.killProcess()
			done()
		}
	})
}

// postTask runs task on the loop, unless the process has begun to exit by then.
func (p *process) postTask(task func()) {
	p.loop.Post(func() {
		if !p.isExiting {
			task()
		}
	})
}
