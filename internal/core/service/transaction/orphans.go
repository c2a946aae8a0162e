package transaction

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// An orphan is open at a participant, although its registry has no such active transaction. It results from a very late
// Begin or from a disaster recovery. The leader of the participant aborts it. An unreachable shard aborts nothing.

const (
	// orphanCheckInterval is how long a transaction is open before its first check, and between two checks.
	orphanCheckInterval = 5 * time.Second
	// checkBatchDelay lets the groups of a node share one request per shard.
	checkBatchDelay    = 200 * time.Millisecond
	expiryScanInterval = time.Minute
)

// NewTasks returns what the leader of a partition or shard does for transactions.
func (s *Service) NewTasks(machine statemachine.Machine) []leadertask.Task {
	switch machine := machine.(type) {
	case *partition.Machine:
		return []leadertask.Task{s.orphans.newTask(machine.ListOpenTransactions, partition.EncodeMarker)}
	case *coordinator.Machine:
		return []leadertask.Task{s.orphans.newTask(machine.ListOpenTransactions, coordinator.EncodeMarker), s.newExpiryTask(machine)}
	default:
		return nil
	}
}

func (s *Service) newExpiryTask(machine *coordinator.Machine) leadertask.Task {
	var scannedAt time.Time
	return func(now time.Time) *leadertask.Step {
		if now.IsZero() || now.Sub(scannedAt).Abs() < expiryScanInterval {
			return nil
		}
		if scannedAt = now; !machine.GetRegistry().NeedsExpiry(now.UnixMilli()) {
			return nil
		}
		command := registry.Command{Expire: &registry.Expire{}, NewProducerID: s.config.Agent.GetView().NewProducerID(now, s.config.Random)}
		return &leadertask.Step{Command: coordinator.EncodeRegistryCommand(command, now)}
	}
}

// orphanFinder combines the checks of all groups that a node leads.
type orphanFinder struct {
	loop      sched.Queue
	callShard func(identity.GroupID, request, responder)
	queued    []orphanCheck
	flush     *sched.Trigger
}

type orphanCheck struct {
	open []participant.Transaction
	done func(orphans []participant.Transaction)
}

func newOrphanFinder(loop sched.Queue, callShard func(identity.GroupID, request, responder)) *orphanFinder {
	f := &orphanFinder{loop: loop, callShard: callShard}
	f.flush = sched.NewTrigger(loop, f.sendChecks)
	return f
}

func (f *orphanFinder) close() { f.flush.Stop() }

func (f *orphanFinder) newTask(listOpen func() []participant.Entry, encodeMarker func(participant.Marker, time.Time) []byte) leadertask.Task {
	var sampledAt time.Time
	var sampled map[participant.Transaction]bool
	var orphans []participant.Transaction
	return func(now time.Time) *leadertask.Step {
		if len(orphans) > 0 { // an orphan never becomes active, so its marker is safe in any term
			marker := participant.Marker{Transaction: orphans[0]}
			orphans = orphans[1:]
			return &leadertask.Step{Command: encodeMarker(marker, now), PlansNextStep: true}
		}
		entries := listOpen()
		if len(entries)+len(sampled) == 0 || f.loop.Now().Sub(sampledAt).Abs() < orphanCheckInterval {
			return nil
		}
		var lasting []participant.Transaction
		previous := sampled
		sampled, sampledAt = make(map[participant.Transaction]bool, len(entries)), f.loop.Now()
		for _, entry := range entries {
			if sampled[entry.Transaction] = true; previous[entry.Transaction] {
				lasting = append(lasting, entry.Transaction)
			}
		}
		if len(lasting) == 0 {
			return nil
		}
		return &leadertask.Step{PlansNextStep: true, Work: func(_ context.Context, done func([]byte, error)) {
			f.queued = append(f.queued, orphanCheck{lasting, func(found []participant.Transaction) {
				orphans = found
				done(nil, nil)
			}})
			f.flush.ScheduleAfter(checkBatchDelay)
		}}
	}
}

func (f *orphanFinder) sendChecks() {
	checks, byShard, isOrphan := f.queued, map[identity.GroupID][]participant.Transaction{}, map[participant.Transaction]bool{}
	f.queued = nil
	for _, check := range checks {
		for _, open := range check.open {
			if _, isListed := isOrphan[open]; !isListed {
				isOrphan[open], byShard[open.ShardID] = false, append(byShard[open.ShardID], open)
			}
		}
	}
	sched.RunForEach(slices.Sorted(maps.Keys(byShard)), func(_ int, shardID identity.GroupID, finish func()) {
		f.callShard(shardID, request{Check: byShard[shardID]}, func(result response, err error) {
			for _, orphan := range result.Orphans {
				isOrphan[orphan] = err == nil
			}
			finish()
		})
	}, func() {
		for _, check := range checks {
			check.done(slices.DeleteFunc(check.open, func(open participant.Transaction) bool { return !isOrphan[open] }))
		}
	})
}
