// Package schedtest runs the queues of many processes on one goroutine and a
// simulated clock. A seed determines the interleaving, so a run replays exactly.
package schedtest

import (
	"math/rand/v2"
	"time"
)

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Simulator owns the simulated clock and the pending events. It is not safe for
// concurrent use.
type Simulator struct {
	random     *rand.Rand
	now        time.Time // startTime plus elapsed
	elapsed    time.Duration
	events     eventHeap
	eventCount uint64
}

// NewSimulator returns a Simulator whose behavior depends only on seed.
func NewSimulator(seed uint64) *Simulator {
	return &Simulator{
		random: rand.New(rand.NewPCG(seed, 0)),
		now:    startTime,
	}
}

// Now returns the simulated time.
func (s *Simulator) Now() time.Time { return s.now }

// GetElapsed returns the simulated time since NewSimulator.
func (s *Simulator) GetElapsed() time.Duration { return s.elapsed }

// CountEvents returns the number of events that have been scheduled.
func (s *Simulator) CountEvents() uint64 { return s.eventCount }

// NewRandom returns a random source that is derived from the seed.
func (s *Simulator) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
}

// Schedule runs action after delay, outside every process. Actions that are due
// at the same time run in the order in which they were scheduled.
func (s *Simulator) Schedule(delay time.Duration, action func()) {
	s.eventCount++
	s.events.push(event{dueAt: s.elapsed + max(delay, 0), sequence: s.eventCount, action: action})
}

// RunFor runs events until the clock has advanced by duration.
func (s *Simulator) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or the clock has advanced by
// timeout, and reports whether condition holds. It evaluates condition after
// every event.
func (s *Simulator) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.elapsed + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].dueAt > deadline {
			s.setElapsed(deadline)
			return condition()
		}
		next := s.events.pop()
		s.setElapsed(next.dueAt)
		next.action()
	}
	return true
}

func (s *Simulator) setElapsed(elapsed time.Duration) {
	s.elapsed, s.now = elapsed, startTime.Add(elapsed)
}
