// Package simulation runs the production code of whole nodes under faults and
// churn, and checks the promises of the system after every step.
//
// A seed determines a run: the scenario, the workload, the faults and the order of
// all tasks and packets. A run has three phases. It creates a cluster, injects faults
// while clients and an operator work, and then stops the faults and requires the
// cluster to converge. Each check_*.go file checks one promise against the history
// of committed entries and the bytes on the simulated disks.
//
// A run uses one goroutine and shares nothing, so runs may be concurrent.
package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/network/networktest"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	auditInterval = 250 * time.Millisecond
	// maxEventsPerAudit is far above what any workload needs, so exceeding it means a hot loop.
	maxEventsPerAudit = 500_000
)

// Violation is a check that failed.
type Violation struct {
	Seed uint64 `json:"seed"`
	// Check is the name of the checker, "panic" or "hang".
	Check           string `json:"check"`
	SimulatedMillis int64  `json:"simulated_ms"`
	Message         string `json:"message"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d failed the %s check at %d ms: %s", v.Seed, v.Check, v.SimulatedMillis, v.Message)
}

// Result is the outcome of one run.
type Result struct {
	// TraceHash covers the time and content of every Raft output.
	TraceHash     uint64
	SimulatedTime time.Duration
	// Counts says how often each fault, operation and path was reached.
	Counts map[string]uint64
	// Violation is nil if every check passed.
	Violation *Violation
}

type simulation struct {
	seed      uint64
	scenario  scenario
	simulator *schedtest.Simulator
	fabric    *networktest.Fabric
	random    *rand.Rand
	logger    *slog.Logger

	machines  []*machine
	hostNames hostNamePool
	operator  *operator
	workloads []workload
	producers []*producer
	// attempts has every append that a producer sent, by the hash of its command.
	attempts map[uint64]*attempt
	// editBatch, if set, changes each batch before a producer encodes it.
	editBatch func(*recordbatchtest.Batch)

	consumerGroups []*consumerGroup
	// transactions is nil in a run without them.
	transactions *transactionWorkload
	// remote is nil in a run without remote storage.
	remote *remoteWorkload

	// view is the committed metadata, which may be newer than that of every node.
	view      *metadata.View
	histories map[identity.GroupID]*history
	replicas  map[identity.ReplicaID]*replicaRecord
	// hosts has the machine of every node that has had a replica.
	hosts map[identity.NodeID]*machine

	// Each of these is nil while there is none.
	copyPair *copyPair
	drill    *drill
	// impairRoutes belongs to setLastingFault.
	impairRoutes func(*machine)
	// fullCopies and faultyNodeID belong to checkRebuildCampaign.
	fullCopies   map[identity.GroupID]fullCopies
	faultyNodeID identity.NodeID

	isInjectingFaults bool
	isConverging      bool
	// clusterShutdownCount is the number of calls of shutDownCluster.
	clusterShutdownCount int
	// lastActivityAt is when a replica last sent a message or wrote.
	lastActivityAt time.Duration
	traceHash      uint64
	counts         []uint64 // by counter
	readBuffer     []byte   // reused by compareRecords
}

// Run simulates the scenario of seed. It writes the logs of the nodes and its own
// actions to logOutput, unless that is nil.
func Run(seed uint64, logOutput io.Writer) Result {
	s := newSimulation(seed, logOutput)
	violation := s.runPhases()
	if violation != nil {
		violation.Seed, violation.SimulatedMillis = seed, s.getTime().Milliseconds()
		s.logClusterState()
	}
	s.extendTraceHash(s.simulator.CountEvents())
	return Result{TraceHash: s.traceHash, SimulatedTime: s.getTime(), Counts: s.listCounts(), Violation: violation}
}

func newSimulation(seed uint64, logOutput io.Writer) *simulation {
	simulator := schedtest.NewSimulator(seed)
	s := &simulation{
		seed:      seed,
		scenario:  drawScenario(simulator.NewRandom()),
		simulator: simulator,
		fabric:    networktest.NewFabric(simulator),
		random:    simulator.NewRandom(),
		logger:    newLogger(simulator, logOutput),
		attempts:  map[uint64]*attempt{},
		histories: map[identity.GroupID]*history{},
		replicas:  map[identity.ReplicaID]*replicaRecord{},
		hosts:     map[identity.NodeID]*machine{},
		counts:    make([]uint64, len(counterNames)),
	}
	s.fabric.KeepAliveTimeout = convergenceTimeout / 2
	for _, newWorkload := range workloadFactories {
		s.workloads = append(s.workloads, newWorkload(s))
	}
	return s
}

func (s *simulation) runPhases() (violation *Violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			violation = cause
		default:
			violation = &Violation{Check: "panic", Message: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	s.logger.Info("scenario", "settings", fmt.Sprintf("%+v", s.scenario))
	s.createCluster()
	s.checkUpgradeForRemoteStorage()
	s.startOperator()
	for _, w := range s.workloads {
		w.start()
	}
	s.runFor(s.scenario.warmUpTime)

	s.startFaults()
	s.runFor(s.scenario.faultTime)
	s.stopFaults()

	s.checkConvergence()
	s.checkLastingFault()
	s.checkShutdown()
	s.checkRebuildCampaign()
	s.checkRemoteLifecycle()
	return nil
}

func (s *simulation) createCluster() {
	for range s.scenario.initialNodeCount {
		s.addMachine("")
	}
	s.runFor(auditInterval)
	founder := s.machines[0].process
	founder.loop.Post(func() {
		founder.Agent.Init(func(_ identity.ClusterID, err error) {
			if err != nil {
				reportViolation(checkConvergence, "init: %v", err)
			}
		})
	})
	s.waitUntil(checkConvergence, func() error {
		if s.view == nil {
			return fmt.Errorf("%s has created no cluster", founder.machine.name)
		}
		return nil
	})
}

// runFor advances the simulation by duration, rounded up to a whole number of audits.
func (s *simulation) runFor(duration time.Duration) {
	s.runUntil((duration + auditInterval - 1).Truncate(auditInterval), nil)
}

// runUntil advances the simulation by timeout, unless an event makes isDone true. isDone may be nil.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) (hasFinished bool) {
	for deadline := s.getTime() + timeout; s.getTime() < deadline && !hasFinished; {
		maxEventCount := s.simulator.CountEvents() + maxEventsPerAudit
		hasFinished = s.simulator.RunUntil(min(auditInterval, deadline-s.getTime()), func() bool {
			if s.simulator.CountEvents() > maxEventCount {
				reportViolation(checkConvergence, "more than %d events within %v", maxEventsPerAudit, auditInterval)
			}
			return isDone != nil && isDone()
		})
		if s.view != nil {
			s.auditDurability()
			s.auditFullCopies()
			s.auditMetadata()
			s.auditClocks()
			s.auditDrill()
			s.discardUninformedCopy()
			for _, w := range s.workloads {
				w.audit()
			}
		}
	}
	return hasFinished
}

// growCluster returns once a cluster of at least nodeCount nodes has converged.
func (s *simulation) growCluster(nodeCount int) {
	for len(s.machines) < nodeCount {
		s.addMachine("")
	}
	s.checkConvergence()
}

// reportViolation ends the run.
func reportViolation(check, format string, arguments ...any) {
	panic(&Violation{Check: check, Message: fmt.Sprintf(format, arguments...)})
}

func (s *simulation) getTime() time.Duration { return s.simulator.GetElapsed() }

// repeatAction runs action for the rest of the run, at random intervals of at least a millisecond.
func (s *simulation) repeatAction(meanInterval time.Duration, action func()) {
	s.repeatActionWith(s.random, meanInterval, action)
}

// repeatActionWith is repeatAction with intervals from random.
func (s *simulation) repeatActionWith(random *rand.Rand, meanInterval time.Duration, action func()) {
	var runAction func()
	scheduleAction := func() {
		s.simulator.Schedule(time.Millisecond+time.Duration(random.Int64N(int64(2*meanInterval))), runAction)
	}
	runAction = func() {
		scheduleAction()
		action()
	}
	scheduleAction()
}
