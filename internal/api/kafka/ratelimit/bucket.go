// Package ratelimit enforces quotas on one node, with a token bucket for each user or client ID.
// It performs no I/O and reads no clock.
package ratelimit

import "time"

// Bucket is a token bucket that may go into debt. Its charges form a sequence of bytes, which it pays off in order.
// It is not safe for concurrent use.
type Bucket struct {
	bytesPerSecond float64
	// An idle bucket saves tokens for burstTime. A debt beyond maxDebtTime is forgiven.
	burstTime, maxDebtTime  time.Duration
	chargedBytes, paidBytes float64
	paidAt                  time.Time
}

// Position is a point in the sequence of a Bucket's charges.
type Position float64

// NewBucket returns a full Bucket. bytesPerSecond must be positive.
func NewBucket(bytesPerSecond float64, burstTime, maxDebtTime time.Duration, now time.Time) Bucket {
	return Bucket{bytesPerSecond: bytesPerSecond, burstTime: burstTime, maxDebtTime: maxDebtTime, paidBytes: bytesPerSecond * burstTime.Seconds(), paidAt: now}
}

func (b *Bucket) advanceTime(now time.Time) {
	if now.After(b.paidAt) {
		b.paidBytes, b.paidAt = b.paidBytes+b.bytesPerSecond*now.Sub(b.paidAt).Seconds(), now
	}
	b.paidBytes = min(b.paidBytes, b.chargedBytes+b.bytesPerSecond*b.burstTime.Seconds())
}

// SetRate also applies to the existing debt. bytesPerSecond must be positive.
func (b *Bucket) SetRate(bytesPerSecond float64, now time.Time) {
	b.advanceTime(now)
	b.bytesPerSecond = bytesPerSecond
}

// ChargeBytes takes sizeBytes tokens, or returns them if that is negative.
func (b *Bucket) ChargeBytes(sizeBytes float64, now time.Time) {
	b.advanceTime(now)
	b.chargedBytes = min(b.chargedBytes+sizeBytes, b.paidBytes+b.bytesPerSecond*b.maxDebtTime.Seconds())
}

// GetEnd returns the position after the last charge.
func (b *Bucket) GetEnd() Position { return Position(b.chargedBytes) }

// GetDelay returns the time until the charges before position are paid, at the current rate.
func (b *Bucket) GetDelay(position Position, now time.Time) time.Duration {
	b.advanceTime(now)
	seconds := (min(float64(position), b.chargedBytes) - b.paidBytes) / b.bytesPerSecond
	return time.Duration(min(max(seconds, 0), b.maxDebtTime.Seconds()) * float64(time.Second))
}
