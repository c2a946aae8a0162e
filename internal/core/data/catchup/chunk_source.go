package catchup

import (
	"slices"
	"time"
)

const (
	// A source is loaded if its manifest.LoadBytes exceeds both minLoadedBytes and loadedFactor times the median
	// of the sources that have the chunk. So at most half are, and none if all are equally busy.
	minLoadedBytes = 8 << 10
	loadedFactor   = 2
	// If the others keep a node below its reserved rate for maxShortfallTime, it uses loaded sources for fallbackTime.
	maxShortfallTime    = 600 * time.Millisecond
	fallbackTime        = 30 * time.Second
	loadRefreshInterval = time.Second
)

// loadAvoidance decides whether a node can do without loaded sources. Its zero value is the initial state.
type loadAvoidance struct {
	shortfallStart time.Time // zero while the node reaches its reserved rate
	fallbackEnd    time.Time
}

func (a *loadAvoidance) canAvoidSource(reachesReservation bool, now time.Time) bool {
	switch {
	case now.Before(a.fallbackEnd):
	case reachesReservation:
		a.shortfallStart = time.Time{}
	case a.shortfallStart.IsZero():
		a.shortfallStart = now
	case now.Sub(a.shortfallStart) >= maxShortfallTime:
		*a = loadAvoidance{fallbackEnd: now.Add(fallbackTime)}
	}
	return !now.Before(a.fallbackEnd)
}

// chooseChunkSource returns, of the sources that have byteRange and are not loaded, the one whose node has
// the fewest unanswered bytes, so that each serves in proportion to its speed. Equal ones take turns.
func (r *round) chooseChunkSource(byteRange fileRange) (best *source) {
	service := r.transfer.service
	candidates := slices.DeleteFunc(slices.Clone(r.sources), func(other *source) bool { return !other.hasRange(byteRange) })
	maxLoadBytes := computeMaxLoad(candidates)
	for _, candidate := range candidates {
		if len(candidates) > 1 {
			candidate.refreshLoad()
		}
		if candidate.client.loadBytes > maxLoadBytes && service.avoidance.canAvoidSource(service.admission.ReachesReservation(), r.transfer.getTime()) {
			continue
		}
		if best == nil || best.isReserve || !candidate.isReserve && candidate.client.countPendingBytes() < best.client.countPendingBytes() {
			best = candidate
		}
	}
	r.sources = append(deleteElement(r.sources, best), best)
	return best
}

// computeMaxLoad returns the highest manifest.LoadBytes of a source that is not loaded.
func computeMaxLoad(sources []*source) int64 {
	loads := make([]int64, len(sources))
	for index, candidate := range sources {
		loads[index] = candidate.client.loadBytes
	}
	slices.Sort(loads)
	median := loads[(len(loads)-1)/2]
	return max(minLoadedBytes, median, loadedFactor*median) // the product of a peer's value may overflow
}
