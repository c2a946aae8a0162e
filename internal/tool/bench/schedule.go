package bench

import (
	"errors"
	"fmt"
	"sort"
	"time"
)

// ErrStartTimePassed means that the clients were not ready at Config.StartTime.
var ErrStartTimePassed = errors.New("the start time has passed")

// schedule fixes when each record is due, so that a sequence number stands for
// its intended send time. Times are durations since the start of the run.
type schedule struct {
	start            time.Time
	recordsPerSecond int64
	warmUp           time.Duration
	// burstInterval and burstLength are those of Config.
	burstInterval, burstLength time.Duration
}

// setStart starts the schedule at startTime, or now if that is zero.
func (s *schedule) setStart(startTime time.Time) error {
	s.start = time.Now()
	if startTime.IsZero() {
		return nil
	}
	delay := startTime.Round(0).Sub(s.start)
	if delay < 0 {
		return fmt.Errorf("%w: the clients were ready %s after %s", ErrStartTimePassed, -delay.Round(time.Millisecond), startTime.Format(time.RFC3339))
	}
	s.start = s.start.Add(delay) // keeps the monotonic clock reading
	return nil
}

func (s *schedule) getElapsed() time.Duration { return time.Since(s.start) }

// getDueTime splits off whole seconds, as countEvenlyDueBefore does, to avoid an overflow in long runs.
func (s *schedule) getDueTime(sequence int64) time.Duration {
	seconds, remainder := sequence/s.recordsPerSecond, sequence%s.recordsPerSecond
	evenTime := time.Duration(seconds)*time.Second + time.Duration(remainder)*time.Second/time.Duration(s.recordsPerSecond)
	if s.burstInterval == 0 {
		return evenTime
	}
	phase := evenTime % s.burstInterval
	return evenTime - phase + min(time.Duration(float64(phase)*s.burstLength.Seconds()/s.burstInterval.Seconds()), phase)
}

// countDueBefore returns the number of records whose due time is less than elapsed.
func (s *schedule) countDueBefore(elapsed time.Duration) int64 {
	if s.burstInterval == 0 {
		return s.countEvenlyDueBefore(elapsed)
	}
	maxCount := s.countEvenlyDueBefore(elapsed + s.burstInterval)
	return int64(sort.Search(int(maxCount), func(sequence int) bool { return s.getDueTime(int64(sequence)) >= elapsed }))
}

func (s *schedule) countEvenlyDueBefore(elapsed time.Duration) int64 {
	const second = int64(time.Second)
	seconds, remainder := int64(elapsed)/second, int64(elapsed)%second
	return seconds*s.recordsPerSecond + (remainder*s.recordsPerSecond+second-1)/second
}

func (s *schedule) isMeasured(sequence int64) bool { return s.getDueTime(sequence) >= s.warmUp }
