package stage

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/latency"
)

// Seconds has a time for each stage. In JSON it is an object with the stages that are not 0, rounded to microseconds.
type Seconds [Count]float64

// ConvertToSeconds returns d in seconds.
func (d *Durations) ConvertToSeconds() (seconds Seconds) {
	for index, duration := range d {
		seconds[index] = duration.Seconds()
	}
	return seconds
}

// AddScaled adds factor times other to s.
func (s *Seconds) AddScaled(other *Seconds, factor float64) {
	for index := range s {
		s[index] += other[index] * factor
	}
}

// GetLatency is Durations.GetLatency.
func (s *Seconds) GetLatency() (sum float64) {
	for _, seconds := range s {
		sum += seconds
	}
	return sum - s[Wait] - s[Pacing]
}

// FindLongestStage returns the stage with the largest part of the latency.
func (s *Seconds) FindLongestStage() (longest Stage) {
	for candidate := range Count {
		if !candidate.IsIntentional() && s[candidate] > s[longest] {
			longest = candidate
		}
	}
	return longest
}

// MarshalJSON implements json.Marshaler.
func (s *Seconds) MarshalJSON() ([]byte, error) {
	byName := map[string]float64{}
	for index, seconds := range s {
		if seconds != 0 {
			byName[stageNames[index]] = math.Round(seconds*1e6) / 1e6
		}
	}
	return json.Marshal(byName)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(encoded []byte) error {
	var byName map[string]float64
	err := json.Unmarshal(encoded, &byName)
	for index, name := range stageNames {
		s[index] = byName[name]
	}
	return err
}

// Sum describes a set of requests.
type Sum struct {
	RequestCount uint64   `json:"request_count"`
	Seconds      *Seconds `json:"seconds"`
}

// Breakdown groups requests by the latency.FindBucket of their latency. Unlike one histogram per
// stage, it shows in which stages the slowest requests spent their time.
type Breakdown map[uint8]Sum

// Add adds the requests of other to b.
func (b Breakdown) Add(other Breakdown) {
	for bucket, added := range other {
		sum := Sum{RequestCount: b[bucket].RequestCount + added.RequestCount, Seconds: new(*added.Seconds)}
		if previous, exists := b[bucket]; exists {
			sum.Seconds.AddScaled(previous.Seconds, 1)
		}
		b[bucket] = sum
	}
}

// Subtract returns the requests of b that its earlier state lacks.
func (b Breakdown) Subtract(earlier Breakdown) Breakdown {
	difference := Breakdown{}
	for bucket, sum := range b {
		if before := earlier[bucket]; sum.RequestCount > before.RequestCount {
			seconds := *sum.Seconds
			if before.RequestCount > 0 {
				seconds.AddScaled(before.Seconds, -1)
			}
			difference[bucket] = Sum{RequestCount: sum.RequestCount - before.RequestCount, Seconds: &seconds}
		}
	}
	return difference
}

// GetHistogram returns the latencies of the requests.
func (b Breakdown) GetHistogram() latency.Histogram {
	histogram := make(latency.Histogram, len(b))
	for bucket, sum := range b {
		histogram[bucket] = sum.RequestCount
	}
	return histogram
}

// ComputeMean returns the mean time per stage of the requests whose latency is between two
// quantiles. A bucket that contains a quantile contributes in proportion.
func (b Breakdown) ComputeMean(lowerQuantile, upperQuantile float64) (mean Seconds) {
	totalCount := float64(b.GetHistogram().CountAll())
	lowerRank, upperRank, rank := lowerQuantile*totalCount, upperQuantile*totalCount, 0.0
	for _, bucket := range slices.Sorted(maps.Keys(b)) {
		count := float64(b[bucket].RequestCount)
		if includedCount := min(rank+count, upperRank) - max(rank, lowerRank); includedCount > 0 {
			mean.AddScaled(b[bucket].Seconds, includedCount/count/(upperRank-lowerRank))
		}
		rank += count
	}
	return mean
}
