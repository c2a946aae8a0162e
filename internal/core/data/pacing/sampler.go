package pacing

import "time"

// minSampleTime spans the slow start of a connection and several round trips.
const minSampleTime = 2 * time.Second

// RateSampler measures the sustained rate of a transfer. Each sample starts and ends with an
// arrival, so the size of the messages does not bias it. The zero value is ready for use.
type RateSampler struct {
	startedAt  time.Time
	startBytes int64
	lastRate   int64
}

// RecordArrival takes the total after an arrival. At the end of each sample but the first, it returns
// the higher rate of the last two, which a single stall does not lower. Otherwise it returns 0.
func (s *RateSampler) RecordArrival(totalBytes int64, now time.Time) (bytesPerSecond int64) {
	if s.startedAt.IsZero() {
		s.startedAt, s.startBytes = now, totalBytes
	}
	elapsed := now.Sub(s.startedAt)
	if elapsed < minSampleTime {
		return 0
	}
	rate := int64(float64(totalBytes-s.startBytes) / elapsed.Seconds())
	if s.lastRate > 0 {
		bytesPerSecond = max(rate, s.lastRate)
	}
	*s = RateSampler{startedAt: now, startBytes: totalBytes, lastRate: rate}
	return bytesPerSecond
}
