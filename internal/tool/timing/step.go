package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// The kinds of Step that samples show.
const (
	Drain  = "drain"
	Refill = "refill"
)

// Step is one node's part of a membership change.
type Step struct {
	Kind, NodeName string
	StartTime      time.Time
	Duration       time.Duration
	// Bytes is the data that the step had to move.
	Bytes int64
}

// ListSteps returns the finished drains, to within the interval of the samples, and the refills.
func ListSteps(samples []Sample) (steps []Step) {
	samples = slices.SortedStableFunc(slices.Values(samples), func(left, right Sample) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), left.Time.Compare(right.Time))
	})
	var drain *Step
	for index, sample := range samples {
		if seconds := sample.Counters[admin.RefillSeconds]; seconds > 0 {
			duration := time.Duration(seconds * float64(time.Second))
			steps = append(steps, Step{Refill, sample.Name, sample.Time.Add(-duration), duration, int64(sample.Counters[admin.RefillBytes])})
		}
		if index == 0 || samples[index-1].Name != sample.Name || samples[index-1].NodeID != sample.NodeID {
			if drain != nil && drain.NodeName == sample.Name { // the node was rebuilt between two samples
				drain.Duration = sample.Since.Sub(drain.StartTime)
				steps = append(steps, *drain)
			}
			drain = nil
			continue
		}
		previous, isDrained := &samples[index-1], sample.State == "drained" || sample.State == "removing" || sample.State == ""
		if previous.State == "active" && (sample.State == "draining" || isDrained) {
			drain = &Step{Kind: Drain, NodeName: sample.Name, StartTime: sample.Since, Bytes: previous.StoredBytes}
		}
		if drain != nil && isDrained {
			drain.Duration = sample.Time.Sub(drain.StartTime)
			steps, drain = append(steps, *drain), nil
		}
	}
	return steps
}

// ReplaceDrains returns steps with exactDrains in the place of its own.
func ReplaceDrains(steps, exactDrains []Step) []Step {
	return append(slices.DeleteFunc(slices.Clone(steps), func(step Step) bool { return step.Kind == Drain }), exactDrains...)
}

// stepSummary describes the steps of one kind that started in a phase.
type stepSummary struct {
	kind           string
	count          int
	seconds, bytes spread
	last           Step
	// medianRate is in bytes per second.
	medianRate float64
}

func summarizeSteps(phase *Phase, steps []Step) (summaries []stepSummary) {
	var kinds []string
	for _, step := range steps {
		if phase.includesTime(step.StartTime) && !slices.Contains(kinds, step.Kind) {
			kinds = append(kinds, step.Kind)
		}
	}
	for _, kind := range slices.Sorted(slices.Values(kinds)) {
		summary := stepSummary{kind: kind}
		var seconds, sizes, rates []float64
		for _, step := range steps {
			if step.Kind == kind && phase.includesTime(step.StartTime) {
				seconds, sizes, rates = append(seconds, step.Duration.Seconds()), append(sizes, float64(step.Bytes)), append(rates, step.getRate())
				if step.Duration >= summary.last.Duration {
					summary.last = step
				}
			}
		}
		summary.count, summary.seconds, summary.bytes, summary.medianRate = len(seconds), computeSpread(seconds), computeSpread(sizes), computeSpread(rates).median
		summaries = append(summaries, summary)
	}
	return summaries
}

func (s *Step) getRate() float64 { return divide(float64(s.Bytes), s.Duration.Seconds()) }
