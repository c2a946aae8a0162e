package cluster

import (
	"math"
	"time"
)

// rateTimeConstant is the age at which a sample's weight has fallen to 1/e.
const rateTimeConstant = 30 * time.Second

// rateEstimator is the exponentially weighted rate of a byte counter. Bytes and time
// decay alike, so a young estimate is not biased toward zero.
type rateEstimator struct {
	sampledAt       time.Time // zero before the first sample
	totalBytes      int64
	weightedBytes   float64
	weightedSeconds float64
}

// addSample returns the estimator after a sample. The first one is only a baseline,
// because it includes the replay of the log.
func (e rateEstimator) addSample(totalBytes int64, now time.Time) rateEstimator {
	if !e.sampledAt.IsZero() && totalBytes >= e.totalBytes {
		elapsedSeconds := now.Sub(e.sampledAt).Seconds()
		decay := math.Exp(-elapsedSeconds / rateTimeConstant.Seconds())
		e.weightedBytes = e.weightedBytes*decay + float64(totalBytes-e.totalBytes)
		e.weightedSeconds = e.weightedSeconds*decay + elapsedSeconds
	}
	e.sampledAt, e.totalBytes = now, totalBytes
	return e
}

func (e rateEstimator) getRate() (bytesPerSecond int64, isKnown bool) {
	if e.weightedSeconds == 0 {
		return 0, false
	}
	return int64(e.weightedBytes / e.weightedSeconds), true
}
