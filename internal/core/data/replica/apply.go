package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// appliedEffects is what the application of entries changes outside their replicas.
type appliedEffects struct {
	entryCount uint64
	commits    []commit
	// watchedReplicas have applied entries, and have watches or listeners.
	watchedReplicas []*replica
}

// commit is a proposal that has its result.
type commit struct {
	grant                     admission.Grant
	request                   *request
	isPartition, isBackground bool
}

// applyEntries changes only the replica, its proposals and effects, unless a later term ends some proposals.
func (r *replica) applyEntries(entries []raft.Entry, effects *appliedEffects, now time.Time) {
	for index := range entries {
		if index%maxPrefetchedEntryCount == 0 {
			r.prefetchEntries(entries[index:min(index+maxPrefetchedEntryCount, len(entries))])
		}
		entry := &entries[index]
		var result statemachine.Result
		if entry.Kind == raft.EntryCommand {
			r.retention.ObserveCommand(entry.Index, now)
			if result = r.machine.Apply(uint64(entry.Term), entry.Data); !result.IsBackground {
				r.appliedBytes += int64(len(entry.Data))
			}
			r.observeSize(r.machine.SizeBytes(), result.DefersUnlink, now)
		}
		r.appliedIndex = entry.Index
		if committed, exists := r.proposals.finishApplied(r.getResponder(), entry, result, now); exists {
			committed.isPartition = r.assignment.Kind == statemachine.KindPartition
			effects.commits = append(effects.commits, committed)
		}
	}
	effects.entryCount += uint64(len(entries))
	r.applySequence = r.host.stats.AppliedEntryCount + effects.entryCount
	r.isSealed = r.machine.IsSealed()
	if hasWatches := r.published.publishAppliedIndex(r.appliedIndex); hasWatches || len(r.watches.listeners) > 0 {
		effects.watchedReplicas = append(effects.watchedReplicas, r)
	}
}

// finish carries out the effects, and leaves e empty.
func (e *appliedEffects) finish(c *completions, now time.Time) {
	const prefetchDistance = 8
	c.stats.AppliedEntryCount += e.entryCount
	for index := range e.commits {
		if ahead := index + prefetchDistance; ahead < len(e.commits) {
			prefetch.Object(e.commits[ahead].request)
			e.commits[ahead].grant.PrefetchFlow()
		}
		c.finishCommit(&e.commits[index], now)
	}
	for _, r := range e.watchedReplicas {
		r.published.notifyWatches()
		r.watches.notifyAll()
	}
	e.entryCount, e.commits, e.watchedReplicas = 0, emptySlice(e.commits), emptySlice(e.watchedReplicas)
}
