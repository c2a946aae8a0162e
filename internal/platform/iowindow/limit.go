package iowindow

import "time"

const (
	// UnitBytes is the smallest window. Every step but the last of a request is a multiple of it.
	UnitBytes = 256 << 10
	// maxLimitBytes carries 1 GB/s at a latency of 8 ms.
	maxLimitBytes = 32 * UnitBytes

	// After an adjustmentInterval whose mean utilization was below shrinkUtilization, the window shrinks to what would have been full.
	adjustmentInterval = 100 * time.Millisecond
	shrinkUtilization  = 0.5
	fullUtilization    = 0.85

	// The disk is congested for congestionHoldTime after an interval whose mean commit
	// took longer than slowCommitFactor times the baseline plus slowCommitMargin.
	slowCommitFactor   = 2
	slowCommitMargin   = 2 * time.Millisecond
	congestionHoldTime = time.Second
	// The baseline follows faster commits within a second, and doubles in no less than 20 s.
	baselineFallDivisor = 10
	baselineRiseDivisor = 300
	// A process may start on a disk that is congested already.
	maxInitialBaseline = time.Millisecond

	// A full window doubles after each probeTime, for as long as that raises its rate by minProbeGain. It does where steps
	// wait for a core or a distant device, and does not where the device is saturated. A congested window
	// starts again at one unit, and grows only up to guaranteedBytesPerSecond.
	guaranteedBytesPerSecond = 200e6
	probeTime                = 200 * time.Millisecond
	minProbeGain             = 1.4
	probeBackoff             = 2 * time.Second
)

// sample is what a Window has measured in one interval.
type sample struct {
	elapsed       time.Duration
	fullTime      float64 // the integral of the utilization, in nanoseconds
	finishedBytes int64
	commitTime    time.Duration
	commitCount   int
}

func (s *sample) getUtilization() float64 { return s.fullTime / float64(s.elapsed) }

// limit chooses the size of a Window.
type limit struct {
	sizeBytes      int64
	baseline       time.Duration // of the mean commit time; zero before the first commit
	congestedUntil time.Time

	probeSample sample
	// rateBeforeProbe is the rate before the last doubling, or 0 once that has been judged.
	rateBeforeProbe float64
	nextProbeAt     time.Time
}

func (l *limit) isCongested(now time.Time) bool { return now.Before(l.congestedUntil) }

func (l *limit) adjustSize(last sample, now time.Time) {
	wasCongested := l.isCongested(now)
	if last.commitCount > 0 {
		l.recordCommitTime(last.commitTime/time.Duration(last.commitCount), now)
	}
	switch utilization := last.getUtilization(); {
	case l.isCongested(now) && !wasCongested:
		l.sizeBytes, l.probeSample, l.rateBeforeProbe = UnitBytes, sample{}, 0
	case utilization < shrinkUtilization:
		l.setSize(int64(utilization * float64(l.sizeBytes)))
		l.probeSample, l.rateBeforeProbe = sample{}, 0
	default:
		l.probeSize(last, now)
	}
}

func (l *limit) setSize(sizeBytes int64) {
	l.sizeBytes = min(max(roundUp(sizeBytes), UnitBytes), maxLimitBytes)
}

func (l *limit) recordCommitTime(mean time.Duration, now time.Time) {
	if l.baseline == 0 {
		l.baseline = min(mean, maxInitialBaseline)
	}
	if mean > slowCommitFactor*l.baseline+slowCommitMargin {
		l.congestedUntil = now.Add(congestionHoldTime)
	}
	if mean < l.baseline {
		l.baseline -= (l.baseline - mean) / baselineFallDivisor
	} else {
		l.baseline += min(mean-l.baseline, l.baseline) / baselineRiseDivisor
	}
}

func (l *limit) probeSize(last sample, now time.Time) {
	probe := &l.probeSample
	probe.elapsed += last.elapsed
	probe.fullTime += last.fullTime
	probe.finishedBytes += last.finishedBytes
	if probe.elapsed < probeTime && (l.sizeBytes > UnitBytes || l.isCongested(now)) {
		return
	}
	rate, rateBeforeProbe := float64(probe.finishedBytes)/probe.elapsed.Seconds(), l.rateBeforeProbe
	l.rateBeforeProbe = 0
	hasGained := rate >= minProbeGain*rateBeforeProbe || rateBeforeProbe < guaranteedBytesPerSecond && rate >= guaranteedBytesPerSecond
	switch {
	case !hasGained:
		// Going below the last size also corrects a doubling that chance has rewarded.
		l.setSize(l.sizeBytes * 3 / 8 / UnitBytes * UnitBytes)
		l.nextProbeAt = now.Add(probeBackoff)
	case l.isCongested(now) && rate >= guaranteedBytesPerSecond, now.Before(l.nextProbeAt):
	case probe.getUtilization() > fullUtilization && l.sizeBytes < maxLimitBytes:
		l.setSize(2 * l.sizeBytes)
		l.rateBeforeProbe = rate
	}
	*probe = sample{}
}

func roundUp(sizeBytes int64) int64 { return (sizeBytes + UnitBytes - 1) / UnitBytes * UnitBytes }
