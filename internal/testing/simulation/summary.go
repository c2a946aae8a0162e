package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// GCPercent is the garbage collector setting that suits runs, which allocate much and keep little.
const GCPercent = 800

// Summary holds the totals of any number of runs.
type Summary struct {
	SeedCount       uint64 `json:"seed_count"`
	SimulatedMillis int64  `json:"simulated_ms"`
	// TraceHash is the sum of the runs' hashes, so it does not depend on their order.
	TraceHash uint64              `json:"trace_hash,string"`
	Coverage  map[string]Coverage `json:"coverage"`
	// Violations is sorted by seed.
	Violations []*Violation `json:"violations"`
}

// Coverage says how often one fault, operation or path was reached.
type Coverage struct {
	Count uint64 `json:"count"`
	// SeedCount is the number of runs that reached it.
	SeedCount uint64 `json:"seed_count"`
}

// NewSummary returns the Summary of no runs.
func NewSummary() *Summary {
	return &Summary{Coverage: map[string]Coverage{}, Violations: []*Violation{}}
}

// Summarize returns the Summary of one run.
func (r Result) Summarize() *Summary {
	summary := NewSummary()
	summary.SeedCount, summary.SimulatedMillis, summary.TraceHash = 1, r.SimulatedTime.Milliseconds(), r.TraceHash
	for name, count := range r.Counts {
		summary.Coverage[name] = Coverage{Count: count, SeedCount: min(count, 1)}
	}
	if r.Violation != nil {
		summary.Violations = append(summary.Violations, r.Violation)
	}
	return summary
}

// Merge adds other, which must cover different seeds, to s.
func (s *Summary) Merge(other *Summary) {
	s.SeedCount += other.SeedCount
	s.SimulatedMillis += other.SimulatedMillis
	s.TraceHash += other.TraceHash
	for name, added := range other.Coverage {
		s.Coverage[name] = Coverage{Count: s.Coverage[name].Count + added.Count, SeedCount: s.Coverage[name].SeedCount + added.SeedCount}
	}
	s.Violations = append(s.Violations, other.Violations...)
	slices.SortFunc(s.Violations, func(left, right *Violation) int { return cmp.Compare(left.Seed, right.Seed) })
}

// Campaign describes runs of consecutive seeds.
type Campaign struct {
	FirstSeed, SeedCount uint64
	WorkerCount          int
	// SeedTimeout is the real time after which a run counts as hung.
	SeedTimeout time.Duration
	// OnViolation receives each violation as it is found. Calls do not overlap.
	OnViolation func(*Violation)
}

// Run returns when all seeds have run. Once ctx ends it starts no further seed, so
// the result always covers a prefix of the range.
func (c Campaign) Run(ctx context.Context) *Summary {
	var (
		workers      sync.WaitGroup
		startedCount atomic.Uint64
		mutex        sync.Mutex
	)
	summary := NewSummary()
	for range c.WorkerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := startedCount.Add(1) - 1
				if index >= c.SeedCount {
					return
				}
				result := c.runSeed(c.FirstSeed + index)
				mutex.Lock()
				summary.Merge(result.Summarize())
				if result.Violation != nil {
					c.OnViolation(result.Violation)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return summary
}

// runSeed abandons a hung run, whose goroutine then lasts until the process exits.
func (c Campaign) runSeed(seed uint64) Result {
	finished := make(chan Result, 1)
	go func() { finished <- Run(seed, nil) }()
	select {
	case result := <-finished:
		return result
	case <-time.After(c.SeedTimeout):
		message := fmt.Sprintf("no result after %v of real time; send SIGQUIT to its replay for a stack trace", c.SeedTimeout)
		return Result{Violation: &Violation{Seed: seed, Check: "hang", Message: message}}
	}
}
