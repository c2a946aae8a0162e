package replica

import (
	"unsafe"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// The state of thousands of replicas exceeds the CPU's cache, and other cores write the commands and proposals.
// The loop so loads the memory of several steps together; see journal/many-partitions.md.
const (
	// maxPrefetchedReplicaCount replicas, or maxPrefetchedEntryCount entries with their proposals, fit the first-level cache.
	maxPrefetchedReplicaCount = 8
	maxPrefetchedEntryCount   = 32
	// maxCachedReplicaCount replicas fit the second-level cache.
	maxCachedReplicaCount = 256
	// From maxWarmReplicaCount ready replicas, a frame of messages does not leave them to the iteration, where they would miss again.
	maxWarmReplicaCount = 64
)

// The sizes of the prefixes of a replica that its fields describe.
const (
	admissionBytes    = unsafe.Offsetof(replica{}.observed) + unsafe.Offsetof(observation{}.configuration)
	laneFollowerBytes = unsafe.Offsetof(replica{}.leadership)
	laneLeaderBytes   = unsafe.Offsetof(replica{}.assignment) + unsafe.Offsetof(Assignment{}.Origin)
)

// prefetchGroups loads what an input of each replica uses. Elements may be nil.
func prefetchGroups(replicas []*replica) {
	for _, r := range replicas {
		prefetch.Range(r, 0, laneFollowerBytes)
	}
	for depth := range raft.MaxPrefetchDepth + 1 {
		for _, r := range replicas {
			if r == nil {
				continue
			}
			switch raft.Prefetch(r.group, depth); {
			case depth > 0:
			case !r.isSteady:
				prefetch.Range(r, laneFollowerBytes, unsafe.Sizeof(*r))
			case r.observed.isServing:
				prefetch.Range(r, laneFollowerBytes, laneLeaderBytes)
			}
		}
	}
}

// prefetchReadGroups runs before each step over reads. At every maxPrefetchedReplicaCount, it calls prefetchGroups for the next ones.
func prefetchReadGroups(replicas map[identity.GroupID]*replica, reads []Read, index int) {
	if index%maxPrefetchedReplicaCount != 0 || len(replicas) <= maxCachedReplicaCount {
		return
	}
	window := make([]*replica, 0, maxPrefetchedReplicaCount) // on the stack
	for ; index < len(reads) && len(window) < cap(window); index++ {
		window = append(window, replicas[reads[index].GroupID])
	}
	prefetchGroups(window)
}

// prefetchProposers is prefetchReadGroups for the admission of proposals.
func prefetchProposers(replicas map[identity.GroupID]*replica, proposals []*Proposal, index int) {
	if index%maxPrefetchedReplicaCount != 0 || len(replicas) <= maxCachedReplicaCount {
		return
	}
	for _, proposal := range proposals[index:min(index+maxPrefetchedReplicaCount, len(proposals))] {
		prefetch.Range(replicas[proposal.GroupID], 0, admissionBytes)
	}
}

// prefetchReadyReplicas loads what the processing of at most maxPrefetchedReplicaCount replicas uses.
func prefetchReadyReplicas(replicas []*replica) {
	prefetchGroups(replicas)
	machines := make([]statemachine.Prefetcher, 0, maxPrefetchedReplicaCount) // on the stack
	for _, r := range replicas {
		if r.proposals.unloggedCount > 0 {
			prefetch.Object(r.proposals.appended.Back())
		}
		if r.proposals.unloggedCount > 0 || !r.observed.isServing {
			prefetch.Object(r.storage)
		}
		if r.log.evictedIndex > r.log.compactedIndex {
			prefetch.Start(r.group.GetEntriesAfter(0))
		}
		if !raft.MayCommit(r.group) || r.published.prefetcher == nil {
			continue
		}
		machines = append(machines, r.published.prefetcher)
		prefetch.Elements(r.watches.listeners)
		if r.proposals.appended.Len() > 0 {
			prefetch.Object(r.proposals.appended.Front())
		}
		if entries := r.group.GetEntriesAfter(r.appliedIndex); len(entries) > 0 {
			prefetchCommand(entries[0].Data)
		}
	}
	for depth := range statemachine.MaxPrefetchDepth + 1 {
		for _, machine := range machines {
			machine.PrefetchState(depth)
		}
	}
}

func prefetchCommand(command []byte) {
	prefetch.Elements(command[:min(len(command), statemachine.CommandPrefixBytes)])
}

// prefetchEntries loads what the application of the next entries uses.
func (r *replica) prefetchEntries(entries []raft.Entry) {
	for index := range entries {
		prefetchCommand(entries[index].Data)
	}
	for index := range min(len(entries), r.proposals.appended.Len()) {
		prefetch.Object(r.proposals.appended.At(index))
	}
	r.watches.prefetchListeners()
	if r.published.prefetcher != nil && len(entries) > 1 {
		for index := range entries {
			r.published.prefetcher.PrefetchCommand(entries[index].Data)
		}
	}
}
