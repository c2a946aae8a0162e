package pacing

import "time"

const (
	// A deficit is recovered over about recoveryTime, at no more than maxRecoveryFactor
	// times the average rate.
	recoveryTime      = 2 * time.Second
	maxRecoveryFactor = 1.5
	// maxDeficitTime is the longest stall that is recovered.
	maxDeficitTime = 5 * time.Second
)

// Deficit turns a minimum rate into a minimum average, by tracking the bytes that stalls
// have cost. It is not safe for concurrent use.
type Deficit struct {
	missingBytes float64
	updatedAt    time.Time
}

// NewDeficit returns a Deficit whose average counts from startTime, which may be in the past.
func NewDeficit(startTime time.Time) *Deficit { return &Deficit{updatedAt: startTime} }

// RecordTransfer accounts for a transfer.
func (d *Deficit) RecordTransfer(sizeBytes int64) { d.missingBytes -= float64(sizeBytes) }

// ComputeRate returns the rate that restores averageRate since the start time, both in
// bytes per second.
func (d *Deficit) ComputeRate(averageRate float64, now time.Time) float64 {
	d.missingBytes += averageRate * now.Sub(d.updatedAt).Seconds()
	d.missingBytes, d.updatedAt = min(max(d.missingBytes, 0), averageRate*maxDeficitTime.Seconds()), now
	return min(averageRate+d.missingBytes/recoveryTime.Seconds(), maxRecoveryFactor*averageRate)
}
