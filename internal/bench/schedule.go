package bench

import "time"

// schedule fixes when each record is due, so that a sequence number stands for
// its intended send time. Times are durations since the start of the run.
type schedule struct {
	start            time.Time
	recordsPerSecond int64
	warmUp           time.Duration
}

func (s schedule) getElapsed() time.Duration { return time.Since(s.start) }

// getDueTime splits off whole seconds, as countDueBefore does, to avoid an overflow in long runs.
func (s schedule) getDueTime(sequence int64) time.Duration {
	seconds, remainder := sequence/s.recordsPerSecond, sequence%s.recordsPerSecond
	return time.Duration(seconds)*time.Second + time.Duration(remainder)*time.Second/time.Duration(s.recordsPerSecond)
}

// countDueBefore returns the number of records whose due time is less than elapsed.
func (s schedule) countDueBefore(elapsed time.Duration) int64 {
	const second = int64(time.Second)
	seconds, remainder := int64(elapsed)/second, int64(elapsed)%second
	return seconds*s.recordsPerSecond + (remainder*s.recordsPerSecond+second-1)/second
}

func (s schedule) isMeasured(sequence int64) bool { return s.getDueTime(sequence) >= s.warmUp }
