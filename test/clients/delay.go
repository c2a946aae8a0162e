package clients

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"
)

// BackoffDelay is the shortest default retry backoff of a client, less its jitter.
const BackoffDelay = 80 * time.Millisecond

// Delays summarizes the times from when records were due until an event. A client that
// stalls is thus charged for every record that it held up.
type Delays struct {
	SampleCount int           `json:"sample_count"`
	P50         time.Duration `json:"p50_nanoseconds"`
	P99         time.Duration `json:"p99_nanoseconds"`
	P999        time.Duration `json:"p999_nanoseconds"`
	Worst       time.Duration `json:"worst_nanoseconds"`
	// BackoffCount is the number of delays of at least BackoffDelay.
	BackoffCount int `json:"backoff_count"`
	// WorstSendTime is when the record with the worst delay was due.
	WorstSendTime time.Time `json:"worst_send_time"`
}

// summarizeDelays uses the earliest event of each record that follows the warm-up.
func (h *history) summarizeDelays(events iter.Seq[event]) Delays {
	delays := map[int]time.Duration{}
	for event := range events {
		delay := event.time.Sub(h.getSendTime(event.key))
		if earlier, isRepeated := delays[event.key]; event.key >= h.firstKey && (!isRepeated || delay < earlier) {
			delays[event.key] = delay
		}
	}
	if len(delays) == 0 {
		return Delays{}
	}
	keys := slices.SortedFunc(maps.Keys(delays), func(a, b int) int { return cmp.Compare(delays[a], delays[b]) })
	getKeyAtRank := func(permille int) int { return keys[(len(keys)*permille-1)/1000] }
	return Delays{
		SampleCount:   len(keys),
		P50:           delays[getKeyAtRank(500)],
		P99:           delays[getKeyAtRank(990)],
		BackoffCount:  len(keys) - sort.Search(len(keys), func(index int) bool { return delays[keys[index]] >= BackoffDelay }),
		P999:          delays[getKeyAtRank(999)],
		Worst:         delays[getKeyAtRank(1000)],
		WorstSendTime: h.getSendTime(getKeyAtRank(1000)),
	}
}
