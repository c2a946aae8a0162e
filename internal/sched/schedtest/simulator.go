// Package schedtest runs the queues of many processes on one goroutine and a
// simulated clock. A seed determines the interleaving, so a run replays exactly.
package schedtest

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// Simulator owns the simulated clock and the pending events. It is not safe for
// concurrent use.
type Simulator struct {
	random     *rand.Rand
	now        time.Time
	events     eventHeap
	eventCount uint64
}

// NewSimulator returns a Simulator whose behavior depends only on seed.
func NewSimulator(seed uint64) *Simulator {
	return &Simulator{
		random: rand.New(rand.NewPCG(seed, 0)),
		now:    time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC),
	}
}

// Now returns the simulated time.
func (s *Simulator) Now() time.Time { return s.now }

// NewRandom returns a random source that is derived from the seed.
func (s *Simulator) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
}

// Schedule runs action after delay, outside every process. Actions that are due
// at the same time run in the order in which they were scheduled.
func (s *Simulator) Schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, event{dueAt: s.now.Add(max(delay, 0)), sequence: s.eventCount, action: action})
}

// RunFor runs events until the clock has advanced by duration.
func (s *Simulator) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or the clock has advanced by
// timeout, and reports whether condition holds. It evaluates condition after
// every event.
func (s *Simulator) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now.Add(timeout)
	for !condition() {
		if len(s.events) == 0 || s.events[0].dueAt.After(deadline) {
			s.now = deadline
			return condition()
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.dueAt
		next.action()
	}
	return true
}

type event struct {
	dueAt    time.Time
	sequence uint64
	action   func()
}

// eventHeap implements heap.Interface, earliest event first.
type eventHeap []event

func (h *eventHeap) Len() int       { return len(*h) }
func (h *eventHeap) Swap(i, j int)  { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }

func (h *eventHeap) Less(i, j int) bool {
	left, right := &(*h)[i], &(*h)[j]
	if order := left.dueAt.Compare(right.dueAt); order != 0 {
		return order < 0
	}
	return left.sequence < right.sequence
}

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = event{}
	*h = (*h)[:lastIndex]
	return last
}
