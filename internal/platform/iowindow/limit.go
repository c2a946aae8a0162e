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

	// Unless commits are slow, the window holds at least what it has recently finished in harmlessQueueTime.
	harmlessQueueTime = time.Millisecond

	// The disk is congested for congestionHoldTime after an interval whose mean commit took longer than
	// congestionFactor times the baseline plus congestionMargin. The next three define slow commits likewise.
	congestionFactor   = 2
	congestionMargin   = 2 * time.Millisecond
	congestionHoldTime = time.Second
	slowCommitFactor   = 1.5
	slowCommitMargin   = 250 * time.Microsecond
	slowCommitHoldTime = 3 * adjustmentInterval
	// An interval with fewer commits than minSlowCommitCount is too noisy for that lower threshold.
	minSlowCommitCount = 10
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

	// For expediteTime after Window.Expedite, a full window grows by a quarter per interval. A congested
	// one then shrinks by an eighth per interval for up to relaxationTime, so that it settles at the needed size.
	expediteTime   = 2 * adjustmentInterval
	relaxationTime = 3 * time.Second

	expeditedStepBytes = 4 * UnitBytes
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
	sizeBytes                                 int64
	baseline                                  time.Duration // of the mean commit time; zero before the first commit
	congestedUntil, slowUntil, expeditedUntil time.Time

	probeSample sample
	// rateBeforeProbe is the rate before the last doubling, or 0 once that has been judged.
	rateBeforeProbe float64
	nextProbeAt     time.Time
}

func (l *limit) isCongested(now time.Time) bool { return now.Before(l.congestedUntil) }

func (l *limit) hasSlowCommits(now time.Time) bool {
	return now.Before(l.slowUntil) || l.isCongested(now)
}

func (l *limit) adjustSize(last sample, now time.Time) {
	wasCongested := l.isCongested(now)
	if last.commitCount > 0 {
		l.recordCommits(last, now)
	}
	switch utilization := last.getUtilization(); {
	case utilization < shrinkUtilization:
		l.restartAt(int64(utilization * float64(l.sizeBytes)))
	case now.Before(l.expeditedUntil) && utilization > fullUtilization:
		l.restartAt(l.sizeBytes + l.sizeBytes/4)
	case now.Before(l.expeditedUntil):
	case l.isCongested(now) && now.Before(l.expeditedUntil.Add(relaxationTime)):
		l.restartAt(l.sizeBytes * 7 / 8 / UnitBytes * UnitBytes)
	case l.isCongested(now) && !wasCongested:
		l.restartAt(UnitBytes)
	default:
		l.probeSize(last, now)
	}
	if !l.hasSlowCommits(now) {
		harmlessBytes := last.finishedBytes * int64(harmlessQueueTime) / int64(last.elapsed)
		l.setSize(max(l.sizeBytes, harmlessBytes/UnitBytes*UnitBytes))
	}
}

// restartAt discards the current probe.
func (l *limit) restartAt(sizeBytes int64) {
	l.setSize(sizeBytes)
	l.probeSample, l.rateBeforeProbe = sample{}, 0
}

func (l *limit) setSize(sizeBytes int64) {
	l.sizeBytes = min(max(roundUp(sizeBytes), UnitBytes), maxLimitBytes)
}

func (l *limit) recordCommits(last sample, now time.Time) {
	mean := last.commitTime / time.Duration(last.commitCount)
	if l.baseline == 0 {
		l.baseline = min(mean, maxInitialBaseline)
	}
	if last.commitCount >= minSlowCommitCount && mean > time.Duration(slowCommitFactor*float64(l.baseline))+slowCommitMargin {
		l.slowUntil = now.Add(slowCommitHoldTime)
	}
	if mean > congestionFactor*l.baseline+congestionMargin {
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
