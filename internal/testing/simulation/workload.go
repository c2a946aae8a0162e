package simulation

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// workloadFactories lists the workloads of every run, in the order of their calls.
// A feature adds a file with its workload, and a line here.
var workloadFactories = []func(*simulation) workload{
	newTransactionWorkload, // first, because it extends the record model
	newAppendWorkload,
	newReadWorkload,
	newIdleReadWorkload,
	newConsumerWorkload,
	newEpochGroupWorkload,
	newRemoteWorkload,
	newCompactionWorkload,
	newACLWorkload,
	newZoneReadWorkload,
	newAssignmentWorkload,
}

// workload is the clients and the checks of one feature. It reports a failed check with reportViolation.
// Its factory runs before the first machine exists.
type workload interface {
	// configureProcess may change what a process is about to open.
	configureProcess(p *process, environment *core.Environment, config *core.Config)
	// start schedules the clients, once the cluster exists. They stop while simulation.isConverging.
	start()
	// observeCommand follows the first Apply of each committed command, which h.reference has executed too.
	// wasSealed is the state of h.reference before it.
	observeCommand(h *history, entry raft.Entry, wasSealed bool)
	// observeView follows each change of simulation.view by a command.
	observeView(previous *metadata.View, delta *metadata.Delta)
	// audit runs once per auditInterval.
	audit()
	// findUnfinishedWork returns an error while the workload has not converged after the faults.
	findUnfinishedWork() error
	// checkFinalState runs whenever the cluster has converged.
	checkFinalState()
}

// baseWorkload implements the optional methods of a workload that embeds it.
type baseWorkload struct{ simulation *simulation }

func (baseWorkload) configureProcess(*process, *core.Environment, *core.Config) {}
func (baseWorkload) observeCommand(*history, raft.Entry, bool)                  {}
func (baseWorkload) observeView(*metadata.View, *metadata.Delta)                {}
func (baseWorkload) audit()                                                     {}
func (baseWorkload) findUnfinishedWork() error                                  { return nil }
func (baseWorkload) checkFinalState()                                           {}

// newRandomStream returns a generator that depends only on the seed and name, so that its draws change no other stream.
func (s *simulation) newRandomStream(name string) *rand.Rand {
	return rand.New(rand.NewPCG(s.seed, xxhash.Sum64String(name)))
}

func (s *simulation) findUnfinishedWorkload() error {
	for _, w := range s.workloads {
		if err := w.findUnfinishedWork(); err != nil {
			return err
		}
	}
	return nil
}
