package replica

import (
	"slices"
	"time"
	"unsafe"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// The tail keeps applied entries in memory, so that a follower that is briefly
	// behind needs no catch-up. These limits are for all groups of the node together.
	defaultMaxTailBytes = 48 << 20
	defaultMaxTailAge   = 10 * time.Second
	// While a peer that shares minOutageGroupCount groups is unreachable, entries stay for up to
	// maxOutageTailAge. Each group would otherwise need its own transfer, with several syncs,
	// whereas entries of all groups share frames and commits.
	minOutageGroupCount = 256
	maxOutageTailAge    = 2 * time.Minute
	outageCheckInterval = time.Second
	// outageLingerTime lets the peer catch up despite lost links and changes of leader, which a mass of appends makes likely.
	outageLingerTime = 10 * time.Second
	// Entries up to this age may fill Config.BufferScale times those bytes, so only a busy node uses that memory.
	maxRecentAge = 200 * time.Millisecond
	// A full tail frees this fraction at once, so that each log is compacted less often.
	evictionStepDivisor = 16
	// On a busy node, evicted entries of this fraction of the tail may stay in memory.
	evictionDelayDivisor = 2
	// Up to a total log size of maxPinnedLogFactor times that of the tail, leaders keep
	// evicted entries for their reachable followers.
	maxPinnedLogFactor = 2
	// Above maxLogFactor, a group with uncommitted entries takes no proposals. Only
	// uncommitted entries can exceed maxPinnedLogFactor for long.
	maxLogFactor = 4
	// entryOverheadBytes approximates the memory of an entry besides its data.
	entryOverheadBytes = 128
)

// tail decides which entries leave memory. The oldest entries of the node go first,
// whatever their group, because entries of many groups share the buffer of the frame
// in which they arrived, and that buffer is freed only with the last of them.
type tail struct {
	maxAge time.Duration
	// maxBytes applies if the oldest entry is within maxRecentAge, and otherwise maxAgedBytes.
	maxBytes, maxAgedBytes int64
	spans                  deque.Deque[tailSpan]
	spanBytes              int64
	// evictedSpans have left the tail, but perhaps not their logs.
	evictedSpans deque.Deque[tailSpan]
	evictedBytes int64
	// logBytes is the sum of log.sizeBytes over the open replicas.
	logBytes int64

	// outageCheckAt is the next call of Host.hasLargeOutage, and outageEndsAt follows the last one that held.
	outageCheckAt, outageEndsAt time.Time
}

// tailSpan is the entries of one write.
type tailSpan struct {
	replica   *replica
	lastIndex raft.Index
	sizeBytes int64
	expiresAt time.Time
}

// logUsage is a replica's share of the tail.
type logUsage struct {
	// Entries up to evictedIndex have left the tail, and those up to compactedIndex memory.
	evictedIndex, compactedIndex raft.Index
	sizeBytes                    int64
}

func newTail(maxAge time.Duration, maxBytes, scale int64) tail {
	return tail{maxAge: maxAge, maxBytes: scale * maxBytes, maxAgedBytes: maxBytes}
}

// exceedsSize requires a span. stepCount is 1 while the tail frees a step.
func (t *tail) exceedsSize(stepCount int64, now time.Time) bool {
	maxBytes := t.maxBytes
	if age := t.maxAge - t.spans.Front().expiresAt.Sub(now); age > maxRecentAge-time.Duration(stepCount)*maxRecentAge/evictionStepDivisor {
		maxBytes = t.maxAgedBytes
	}
	return t.spanBytes > maxBytes-stepCount*maxBytes/evictionStepDivisor
}

func (t *tail) addEntries(r *replica, entries []raft.Entry, now time.Time) {
	if len(entries) > 0 {
		t.addSpan(t.newSpan(r, entries, now))
	}
}

// newSpan requires an entry.
func (t *tail) newSpan(r *replica, entries []raft.Entry, now time.Time) tailSpan {
	span := tailSpan{replica: r, lastIndex: entries[len(entries)-1].Index, expiresAt: now.Add(t.maxAge)}
	for index := range entries {
		span.sizeBytes += int64(len(entries[index].Data)) + entryOverheadBytes
	}
	return span
}

func (t *tail) addSpan(span tailSpan) {
	t.spans.PushBack(span)
	t.spanBytes += span.sizeBytes
}

// evictEntries leaves the latest evictions of a busy node to the next inputs of their replicas, which have the logs in the cache.
func (t *tail) evictEntries(now time.Time, isBusy bool) {
	var stepCount, maxEvictedBytes int64
	if t.spans.Len() > 0 && t.exceedsSize(0, now) {
		stepCount = 1
	}
	if isBusy {
		maxEvictedBytes = t.maxAgedBytes / evictionDelayDivisor
	}
	for t.spans.Len() > 0 && (t.exceedsSize(stepCount, now) || t.isExpired(t.spans.Front(), now)) {
		span := popSpan(&t.spans)
		span.replica.log.evictedIndex = max(span.replica.log.evictedIndex, span.lastIndex)
		t.evictedSpans.PushBack(span)
		t.spanBytes, t.evictedBytes = t.spanBytes-span.sizeBytes, t.evictedBytes+span.sizeBytes
	}
	var affected []*replica
	for t.evictedBytes > maxEvictedBytes {
		span := popSpan(&t.evictedSpans)
		if t.evictedBytes -= span.sizeBytes; span.lastIndex > span.replica.log.compactedIndex {
			affected = append(affected, span.replica)
		}
	}
	for window := range slices.Chunk(affected, maxPrefetchedReplicaCount) {
		prefetchGroups(window)
		for _, r := range window {
			if !r.isClosed && r.log.evictedIndex > r.log.compactedIndex {
				t.logBytes += r.compactLog()
			}
		}
	}
}

func popSpan(spans *deque.Deque[tailSpan]) tailSpan {
	if spans.Len() > maxPrefetchedEntryCount {
		const start = unsafe.Offsetof(replica{}.log) // the address of the field would load the replica, to check it for nil
		prefetch.Range(spans.At(maxPrefetchedEntryCount).replica, start, start+unsafe.Sizeof(logUsage{}))
	}
	return spans.PopFront()
}

func (t *tail) isExpired(span tailSpan, now time.Time) bool {
	if !sched.IsDue(span.expiresAt, now) {
		return false
	}
	if !now.Before(t.outageCheckAt) {
		if t.outageCheckAt = now.Add(outageCheckInterval); span.replica.host.hasLargeOutage() {
			t.outageEndsAt = now.Add(outageLingerTime)
		}
	}
	return !now.Before(t.outageEndsAt) || now.Sub(span.expiresAt) >= maxOutageTailAge-t.maxAge
}

func (h *Host) hasLargeOutage() bool {
	for nodeID, p := range h.peers {
		if len(p.groupIDs) >= minOutageGroupCount && !h.isReachable(nodeID) {
			return true
		}
	}
	return false
}

// compactLog frees the evicted entries that are applied and not pinned. The caller adds the result to tail.logBytes.
func (r *replica) compactLog() (addedBytes int64) {
	index := min(r.log.evictedIndex, r.appliedIndex)
	if index > r.log.compactedIndex && r.host.tail.logBytes <= maxPinnedLogFactor*r.host.tail.maxBytes {
		for follower := range r.group.Followers() {
			if nodeID := follower.Member.NodeID; follower.MatchIndex < index && r.host.isReachable(nodeID) && !r.space.isWithholdingFrom(nodeID) {
				index = follower.MatchIndex
			}
		}
	}
	if index > r.log.compactedIndex {
		r.log.compactedIndex = index
		r.group.Compact(index)
	}
	return r.log.setSize(r.group.GetLogBytes())
}

func (u *logUsage) setSize(sizeBytes int64) (addedBytes int64) {
	addedBytes, u.sizeBytes = sizeBytes-u.sizeBytes, sizeBytes
	return addedBytes
}

func (r *replica) isLogFull() bool {
	return r.host.tail.logBytes > maxLogFactor*r.host.tail.maxBytes && (r.proposals.unloggedCount > 0 || r.group.GetLastIndex() > r.group.GetCommitIndex())
}
