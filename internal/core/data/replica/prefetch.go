package replica

import "github.com/churnlog/churnlog/internal/core/raft"

const (
	cacheLineBytes = 64
	// maxPrefetchCount entries and their proposals fit the first-level cache.
	maxPrefetchCount = 32
)

// prefetchEntries loads the first two cache lines of each command, and the proposals that the next entries finish. Other
// cores have written them. These loads overlap, whereas applying one entry after another would wait for each.
func (r *replica) prefetchEntries(entries []raft.Entry) {
	var sum uint64
	for index := range entries {
		if data := entries[index].Data; len(data) > cacheLineBytes {
			sum += uint64(data[0] + data[cacheLineBytes])
		}
	}
	for index := range min(len(entries), r.proposals.appended.Len()) {
		sum += r.proposals.appended.At(index).loadCacheLines()
	}
	r.host.prefetchSum = sum
}

func (p *Proposal) loadCacheLines() uint64 {
	return uint64(p.GroupID) + p.Result.Value + uint64(p.Times.AdmittedAt.Nanosecond()) + uint64(p.position.Index) + uint64(p.grant.GetSizeBytes())
}
