package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	remoteStorageProbability   = 0.3
	previousReleaseProbability = 0.2
	remoteOperatorInterval     = 300 * time.Millisecond
	storeFaultInterval         = 2 * time.Second
)

var (
	countStoreOutage = newCounter("fault.object_store_outage")
	countWrongStore  = newCounter("fault.wrong_object_store")
	countFlakyStore  = newCounter("fault.flaky_object_store")

	storeLocation  = objectstore.Location{URL: "file:///store"}
	errStoreOutage = fmt.Errorf("%w: injected outage", objectstore.ErrUnavailable)
)

// remoteWorkload gives the cluster a faulty object store, which drills share, and enables it for topics.
// The files check_remote*.go have its checks.
type remoteWorkload struct {
	baseWorkload
	random   *rand.Rand
	limits   remote.Limits
	memory   *objectstoretest.Memory
	backends map[*machine]*objectstoretest.Faulty
	// deletionDelay is what the operator wants. While it is short, the controller commits an owner token every second.
	deletionDelay time.Duration
	server        *process // of the operator's request in flight
	// localStartOffsets has, by group, the offset before which the uploads were checked.
	localStartOffsets map[identity.GroupID]int64
	checkedIndexes    map[segment.RemoteObject]bool
	hasCollected      bool
	// lastingErr fails the requests of the original cluster after the random faults have stopped.
	lastingErr error
	// runsPreviousRelease makes the founder create a cluster of version 3.
	runsPreviousRelease bool
}

func newRemoteWorkload(s *simulation) workload {
	random := s.newRandomStream("remote storage")
	if !drawBool(random, remoteStorageProbability) {
		return inactiveWorkload{}
	}
	w := &remoteWorkload{
		baseWorkload: baseWorkload{s}, random: random, deletionDelay: metadata.MinDeletionDelay,
		memory:   &objectstoretest.Memory{PageSize: chooseOne(random, 2, 50)},
		backends: map[*machine]*objectstoretest.Faulty{}, localStartOffsets: map[identity.GroupID]int64{}, checkedIndexes: map[segment.RemoteObject]bool{},
		limits: remote.Limits{
			RollBytes: chooseOne[int64](random, 256, 4<<10), RollAge: time.Second, MaxActiveBytes: 4 << 10,
			ChunkBytes: chooseOne[int64](random, 512, 8<<10), AuditInterval: 10 * time.Second,
		},
	}
	w.limits.CacheBytes = w.limits.ChunkBytes * chooseOne[int64](random, 4, 128)
	w.limits.SummaryChildCount = chooseOne(s.newRandomStream("index objects"), 2, 2, 3, 8)
	w.runsPreviousRelease = drawBool(s.newRandomStream("previous release"), previousReleaseProbability)
	w.memory.OnDelete, s.remote = w.checkDeletion, w
	return w
}

// inactiveWorkload stands for a feature that the seed does not use.
type inactiveWorkload struct{ baseWorkload }

func (inactiveWorkload) start() {}

func (w *remoteWorkload) getBackend(m *machine) *objectstoretest.Faulty {
	if w.backends[m] == nil {
		w.backends[m] = &objectstoretest.Faulty{Memory: w.memory, Random: w.random, Schedule: w.simulation.simulator.Schedule}
	}
	return w.backends[m]
}

func (w *remoteWorkload) configureProcess(p *process, environment *core.Environment, config *core.Config) {
	var backend objectstore.Backend = w.getBackend(p.machine)
	switch {
	case !strings.HasPrefix(p.machine.hostName, drillHostPrefix):
		backend = checkedBackend{backend, w}
	case !w.simulation.drill.mayDeleteSegments:
		backend = drillBackend{backend}
	}
	if w.runsPreviousRelease && p.machine == w.simulation.machines[0] {
		config.Versions = version.Range{Min: version.Supported.Min, Max: version.V3}
	}
	config.RemoteLimits = w.limits
	environment.OpenObjectStore = func(objectstore.Location) (objectstore.Backend, error) { return backend, nil }
}

// drillBackend deletes no segment. A drill detects its original only if that reaches the store within the
// deletion delay, which the faults of a run can prevent. lifecycle.runCopy has no such faults.
type drillBackend struct{ objectstore.Backend }

func (b drillBackend) DeleteObjects(ctx context.Context, keys []string) error {
	if _, isSegment := objectstore.ParseSegmentKey(keys[0]); isSegment {
		return nil
	}
	return b.Backend.DeleteObjects(ctx, keys)
}

func (w *remoteWorkload) start() {
	s := w.simulation
	s.repeatActionWith(w.random, remoteOperatorInterval, w.runOperatorStep)
	s.repeatActionWith(w.random, storeFaultInterval, w.injectStoreFault)
	s.repeatActionWith(w.random, 2*s.scenario.appendInterval, w.readRemoteRecords)
}

func (w *remoteWorkload) runOperatorStep() {
	s := w.simulation
	p := chooseOne(w.random, s.listProcesses()...)
	if !p.canForward() || w.server.isAlive() {
		return
	}
	finish := func(*metadata.View, error) {
		if w.server == p {
			w.server = nil
		}
	}
	store, topic := s.view.Settings.RemoteStore, chooseOne(w.random, s.operator.listTopics()...)
	switch {
	case !store.IsSet() || store.DeletionDelay != w.deletionDelay:
		change := remoteadmin.StoreChange{DeletionDelay: new(w.deletionDelay)}
		if !store.IsSet() {
			change.Location = storeLocation
		}
		w.server = p
		p.postTask(func() { p.RemoteAdmin.SetStore(change, finish) })
	case len(topic.Groups) > 0 && !s.isConverging && (!topic.Settings.Remote.IsEnabled || drawBool(w.random, 0.05)):
		alteration := &controller.AlterTopic{ID: topic.ID, Remote: metadata.RemoteChange{
			IsEnabled: new(true), IsUploadPaused: new(drawBool(w.random, 0.1)),
			LocalRetentionMillis: new(chooseOne[int64](w.random, 1, 1, 1000, -2)), LocalRetentionBytes: new(chooseOne[int64](w.random, 0, 1, 8<<10)),
		}}
		w.server = p
		p.postTask(func() { p.Agent.Submit(controller.Request{AlterTopic: alteration}, finish) })
	}
}

func (w *remoteWorkload) injectStoreFault() {
	s := w.simulation
	if !s.isInjectingFaults || !s.view.Settings.RemoteStore.IsSet() {
		return
	}
	machines := chooseOne(w.random, slices.Clone(s.machines), []*machine{chooseOne(w.random, s.machines...)})
	kind := chooseOne(w.random, countStoreOutage, countWrongStore, countFlakyStore, countFlakyStore, countFlakyStore, countFlakyStore)
	duration := drawDuration(w.random, maxFaultDuration/2)
	s.addCount(kind)
	for _, m := range machines {
		switch backend := w.getBackend(m); kind {
		case countStoreOutage:
			backend.Faults.Err = errStoreOutage
			s.simulator.Schedule(duration, func() { backend.Faults.Err = nil })
		case countWrongStore:
			backend.Memory = &objectstoretest.Memory{}
			s.simulator.Schedule(duration, func() { backend.Memory = w.memory })
		default: // audit ends it
			backend.Faults = objectstoretest.Faults{
				FailureProbability: chooseOne(w.random, 0, 0.1), CorruptionProbability: chooseOne(w.random, 0, 0.15),
				DuplicateProbability: 0.2, MaxDelay: maxFaultDuration,
			}
		}
	}
}

func (w *remoteWorkload) audit() {
	if !w.simulation.isInjectingFaults {
		for m, backend := range w.backends {
			if backend.Faults = (objectstoretest.Faults{}); !strings.HasPrefix(m.hostName, drillHostPrefix) {
				backend.Faults.Err = w.lastingErr
			}
		}
	}
}

// findUnfinishedWork first ends garbage collection, without which the cluster becomes idle.
func (w *remoteWorkload) findUnfinishedWork() error {
	s := w.simulation
	if w.deletionDelay = metadata.MaxDeletionDelay; s.view.Settings.RemoteStore.DeletionDelay != w.deletionDelay || w.server.isAlive() {
		return errors.New("the operator of remote storage has not finished")
	}
	return s.findInProcesses(func(p *process) error {
		if problem := p.Remote.DescribeProblem(); problem != "" {
			return errors.New(problem)
		}
		return w.findDueSegment(p)
	})
}
