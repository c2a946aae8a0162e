package fairshare

import "time"

// sample describes some finished requests. The zero value has none.
type sample struct {
	requestCount int
	// slowCounts has the requests that exceed the target of each protection, by its index.
	slowCounts [protectionCount]int
	cost       float64
	// costSeconds is the sum of each request's cost times its latency.
	costSeconds            float64
	latencySum, minLatency time.Duration
}

func newSample(cost float64, latency, baseline time.Duration) sample {
	s := sample{requestCount: 1, cost: cost, costSeconds: cost * latency.Seconds(), latencySum: latency, minLatency: latency}
	for _, p := range [...]*protection{&ownTopics, &otherUsers} {
		if latency > p.getTarget(baseline) {
			s.slowCounts[p.index] = 1
		}
	}
	return s
}

func (s *sample) add(other *sample) {
	if other.requestCount == 0 {
		return
	}
	if s.requestCount == 0 || other.minLatency < s.minLatency {
		s.minLatency = other.minLatency
	}
	s.requestCount, s.latencySum = s.requestCount+other.requestCount, s.latencySum+other.latencySum
	s.cost, s.costSeconds = s.cost+other.cost, s.costSeconds+other.costSeconds
	for index, count := range other.slowCounts {
		s.slowCounts[index] += count
	}
}

func (s *sample) getSlowFraction(p *protection) float64 {
	return float64(s.slowCounts[p.index]) / float64(max(s.requestCount, 1))
}

func (s *sample) getMeanLatency() time.Duration {
	return s.latencySum / time.Duration(max(s.requestCount, 1))
}

// getWeightedLatency returns the mean by cost, which is that of the heavy tenants.
func (s *sample) getWeightedLatency() time.Duration {
	return time.Duration(s.costSeconds / max(s.cost, 1) * float64(time.Second))
}
