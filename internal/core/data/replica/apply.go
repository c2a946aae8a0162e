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
			sizeBytes := r.machine.SizeBytes()
			r.hasObsoleteFiles = r.hasObsoleteFiles || sizeBytes < r.sizeBytes
			r.sizeBytes = sizeBytes
		}
		r.appliedIndex = entry.Index
		r.finishAppendedProposals(entry, result, effects, now)
	}
	effects.entryCount += uint64(len(entries))
	r.applySequence = r.host.stats.AppliedEntryCount + effects.entryCount
	r.isSealed = r.machine.IsSealed()
	if hasWatches := r.published.publishAppliedIndex(r.appliedIndex); hasWatches || len(r.watches.listeners) > 0 {
		effects.watchedReplicas = append(effects.watchedReplicas, r)
	}
}

// finish carries out the effects, and leaves e empty.
func (e *appliedEffects) finish(h *Host, now time.Time) {
	const prefetchDistance = 8
	h.stats.AppliedEntryCount += e.entryCount
	for index := range e.commits {
		if ahead := index + prefetchDistance; ahead < len(e.commits) {
			prefetch.Object(e.commits[ahead].request)
			e.commits[ahead].grant.PrefetchFlow()
		}
		h.finishCommit(&e.commits[index], now)
	}
	for _, r := range e.watchedReplicas {
		r.published.notifyWatches()
		r.watches.notifyAll()
	}
	e.entryCount, e.commits, e.watchedReplicas = 0, emptySlice(e.commits), emptySlice(e.watchedReplicas)
}

func (h *Host) finishCommit(finished *commit, now time.Time) {
	if finished.isPartition {
		if queueTime, serviceTime := h.admission.RecordCommit(&finished.grant, now); !finished.isBackground {
			h.stats.AppendCount++
			h.stats.AppendQueueTime += queueTime
			h.stats.AppendServiceTime += serviceTime
			h.latency.RecordAppend(finished.grant.GetSizeBytes(), serviceTime, now)
		}
	}
	h.admission.Release(&finished.grant)
	h.finishPart(finished.request)
}
