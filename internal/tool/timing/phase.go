package timing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

const (
	tailQuantile = 0.999
	// minTailRequestCount is the number of slow requests that represent a tail with fewer.
	minTailRequestCount = 10
)

// Phase is a period of a run, with the latencies that clients measured in it, if any.
type Phase struct {
	Name               string
	StartTime, EndTime time.Time
	Appends, Reads     bench.Latency
}

// ListPhases returns the intervals of report, or without any its whole measurement under defaultName.
func ListPhases(report *bench.Report, defaultName string) (phases []Phase) {
	getTime := func(second int) time.Time { return report.StartTime.Add(time.Duration(second) * time.Second) }
	for _, interval := range report.Intervals {
		phases = append(phases, Phase{
			interval.Name, getTime(interval.StartSecond), getTime(interval.EndSecond), interval.AppendLatency.Latency, interval.AppendToReaderLatency.Latency,
		})
	}
	if len(phases) > 0 {
		return phases
	}
	endTime := report.StartTime.Add(time.Duration(report.DurationMillis) * time.Millisecond)
	return []Phase{{defaultName, report.StartTime, endTime, report.AppendLatency, report.AppendToReaderLatency}}
}

func (p *Phase) includesTime(at time.Time) bool {
	return !at.Before(p.StartTime) && at.Before(p.EndTime)
}

// totals is the sum of some samples.
type totals struct {
	seconds         float64
	requests        [stage.KindCount]stage.Breakdown
	counters        map[admin.Counter]float64
	activitySeconds map[stage.Activity]float64
	// maxSyncSeconds is the highest mean time of a WAL sync in one sample.
	maxSyncSeconds float64
}

func newTotals() *totals {
	return &totals{requests: [...]stage.Breakdown{{}, {}}, counters: map[admin.Counter]float64{}, activitySeconds: map[stage.Activity]float64{}}
}

func (t *totals) addSample(sample *Sample) {
	t.seconds += sample.Time.Sub(sample.Since).Seconds()
	for kind, breakdown := range sample.Requests {
		t.requests[kind].Add(breakdown)
	}
	for counter, value := range sample.Counters {
		t.counters[counter] += value
	}
	for activity, seconds := range sample.ActivitySeconds {
		t.activitySeconds[activity] += seconds
	}
	t.maxSyncSeconds = max(t.maxSyncSeconds, divide(sample.Counters[admin.WALSyncSeconds], sample.Counters[admin.WALSyncCount]))
}

func (t *totals) getRate(counter admin.Counter) float64 {
	return divide(t.counters[counter], t.seconds)
}

func (t *totals) getMachineShare(counter admin.Counter) float64 {
	return divide(t.counters[counter], t.counters[admin.MachineSeconds])
}

// divide returns 0 if nothing was measured.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

type slowRequest struct {
	admin.SlowRequest
	nodeName string
}

// phaseSummary has the samples whose middle is in a Phase.
type phaseSummary struct {
	Phase
	all *totals
	// byNode merges the incarnations of a name.
	byNode map[string]*totals
	// slowest is sorted by descending latency.
	slowest [stage.KindCount][]slowRequest
}

func summarizePhase(phase Phase, samples []Sample) *phaseSummary {
	summary := &phaseSummary{Phase: phase, all: newTotals(), byNode: map[string]*totals{}}
	for index := range samples {
		sample := &samples[index]
		for _, request := range sample.SlowRequests {
			if phase.includesTime(request.StartTime) {
				summary.slowest[request.Kind] = append(summary.slowest[request.Kind], slowRequest{request, sample.Name})
			}
		}
		if phase.includesTime(sample.Since.Add(sample.Time.Sub(sample.Since) / 2)) {
			if summary.byNode[sample.Name] == nil {
				summary.byNode[sample.Name] = newTotals()
			}
			summary.byNode[sample.Name].addSample(sample)
			summary.all.addSample(sample)
		}
	}
	for _, requests := range summary.slowest {
		slices.SortStableFunc(requests, func(left, right slowRequest) int {
			return cmp.Compare(right.Seconds.GetLatency(), left.Seconds.GetLatency())
		})
	}
	return summary
}

// spread describes one value per node or step.
type spread struct{ median, p90, highest float64 }

func computeSpread(values []float64) spread {
	if len(values) == 0 {
		return spread{}
	}
	values = slices.Sorted(slices.Values(values))
	selectValue := func(quantile float64) float64 { return values[int(math.Ceil(quantile*float64(len(values))))-1] }
	return spread{selectValue(0.5), selectValue(0.9), selectValue(1)}
}

func (s *phaseSummary) spreadOverNodes(getValue func(*totals) float64) spread {
	var values []float64
	for _, node := range s.byNode {
		values = append(values, getValue(node))
	}
	return computeSpread(values)
}

// nodeShare is a node's part of the slowest appends, and of all.
type nodeShare struct {
	name                string
	tailShare, allShare float64
}

// findTailNode returns the node with the most appends from the bucket of tailQuantile on.
func (s *phaseSummary) findTailNode() (worst nodeShare) {
	all := s.all.requests[stage.Produce].GetHistogram()
	threshold := all.EstimateQuantile(tailQuantile)
	for _, name := range slices.Sorted(maps.Keys(s.byNode)) {
		own := s.byNode[name].requests[stage.Produce].GetHistogram()
		if share := divide(float64(own.CountFrom(threshold)), float64(all.CountFrom(threshold))); share > worst.tailShare {
			worst = nodeShare{name, share, divide(float64(own.CountAll()), float64(all.CountAll()))}
		}
	}
	return worst
}

// listTailRequests returns the kept appends that are among the slowest 0.1%.
func (s *phaseSummary) listTailRequests() []slowRequest {
	requests := s.slowest[stage.Produce]
	threshold := s.all.requests[stage.Produce].GetHistogram().EstimateQuantile(tailQuantile).Seconds()
	count := min(minTailRequestCount, len(requests))
	for count < len(requests) && requests[count].Seconds.GetLatency() >= threshold {
		count++
	}
	return requests[:count]
}

// listIncidents returns up to maxCount of the slowest requests, without those that overlap a slower one on the same node.
func (s *phaseSummary) listIncidents(kind stage.Kind, maxCount int) (incidents []slowRequest) {
	for _, request := range s.slowest[kind] {
		if len(incidents) < maxCount && !slices.ContainsFunc(incidents, func(slower slowRequest) bool {
			return slower.nodeName == request.nodeName && request.StartTime.Sub(slower.StartTime).Abs().Seconds() < slower.Seconds.GetLatency()
		}) {
			incidents = append(incidents, request)
		}
	}
	return incidents
}

// activityShare compares how often an activity ran beside the slowest appends with how much of the time it ran.
type activityShare struct {
	activity             stage.Activity
	tailShare, timeShare float64
}

func (s *phaseSummary) listActivityShares() (shares []activityShare) {
	requests := s.listTailRequests()
	for _, activity := range slices.Sorted(maps.Keys(s.all.activitySeconds)) {
		count := 0
		for _, request := range requests {
			if slices.Contains(request.Beside, activity) {
				count++
			}
		}
		if count > 0 {
			shares = append(shares, activityShare{activity, float64(count) / float64(len(requests)), divide(s.all.activitySeconds[activity], s.all.seconds)})
		}
	}
	return shares
}
