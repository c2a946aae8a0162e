// Package pacing keeps background transfers (copies, repairs, the scrub and backlog reads) from
// delaying appends. Each has a reserved rate, and its Limiter adds whatever capacity is spare
// until the node's Meter finds that appends take longer.
package pacing

import (
	"math"
	"time"
)

const (
	// The rate changes by one of these factors once per adjustmentInterval.
	adjustmentInterval = 200 * time.Millisecond
	increaseFactor     = 1.4
	decreaseFactor     = 0.7
	// maxBurstTime is how much unused time a busy Limiter saves up. It covers the pauses of a
	// saturated machine, which would otherwise keep the average below the rate.
	maxBurstTime = 200 * time.Millisecond
)

// Limiter is a rate limit that rises until most of the transferred bytes delay appends.
// The zero value is due for an adjustment. It is not safe for concurrent use.
type Limiter struct {
	bytesPerSecond float64
	reservedRate   float64
	achievedRate   float64 // before adjustedAt
	readyAt        time.Time

	// The transfers that finished since adjustedAt.
	adjustedAt                      time.Time
	transferredBytes, delayingBytes int64
}

// GetPause returns how long the next transfer must wait. It may be negative.
func (l *Limiter) GetPause(now time.Time) time.Duration { return l.readyAt.Sub(now) }

// ExceedsReservation reports whether the limit is above the reserved rate, and so can yield.
func (l *Limiter) ExceedsReservation() bool { return l.bytesPerSecond > l.reservedRate }

// ReachesReservation reports whether transfers have recently achieved most of the reserved rate, or of a lower maximum.
func (l *Limiter) ReachesReservation() bool {
	return l.achievedRate >= 0.8*min(l.reservedRate, l.bytesPerSecond)
}

// ChargeBytes accounts for a transfer that starts now. AdjustRate must have been called.
func (l *Limiter) ChargeBytes(sizeBytes int64, now time.Time) {
	if earliest := now.Add(-maxBurstTime); l.readyAt.Before(earliest) {
		l.readyAt = earliest
	}
	l.readyAt = l.readyAt.Add(time.Duration(float64(sizeBytes) / l.bytesPerSecond * float64(time.Second)))
}

// RecordTransfer accounts for a transfer that has finished.
func (l *Limiter) RecordTransfer(sizeBytes int64, delaysAppends bool) {
	l.transferredBytes += sizeBytes
	if delaysAppends {
		l.delayingBytes += sizeBytes
	}
}

// IsAdjustmentDue reports whether the caller should call AdjustRate.
func (l *Limiter) IsAdjustmentDue(now time.Time) bool {
	return now.Sub(l.adjustedAt) >= adjustmentInterval
}

// AdjustRate chooses a rate from reservedRate to maxRate, in bytes per second. A limit that is
// far above the achieved rate does not grow.
func (l *Limiter) AdjustRate(reservedRate, maxRate float64, now time.Time) {
	factor := increaseFactor
	if 2*l.delayingBytes > l.transferredBytes {
		factor = decreaseFactor
	}
	if l.transferredBytes == 0 && l.readyAt.Before(now) {
		l.readyAt = now
	}
	l.achievedRate = float64(l.transferredBytes) / now.Sub(l.adjustedAt).Seconds()
	l.bytesPerSecond = min(max(factor*min(l.bytesPerSecond, 2*l.achievedRate), reservedRate), maxRate)
	l.reservedRate, l.adjustedAt, l.transferredBytes, l.delayingBytes = reservedRate, now, 0, 0
}

// ChargeStep accounts for a finished step of a sequential transfer that has no maximum rate.
// observe is Meter.ObserveTransfer. The next step must wait for GetPause.
func (l *Limiter) ChargeStep(sizeBytes int64, reservedRate float64, observe func(exceedsReservation bool) bool, now time.Time) {
	if l.IsAdjustmentDue(now) {
		l.AdjustRate(reservedRate, math.Inf(1), now)
	}
	l.ChargeBytes(sizeBytes, now)
	l.RecordTransfer(sizeBytes, observe(l.ExceedsReservation()))
}
