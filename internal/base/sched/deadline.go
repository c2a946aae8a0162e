package sched

import "time"

// GetEarlier returns the earlier of two deadlines, where zero means none.
func GetEarlier(left, right time.Time) time.Time {
	if left.IsZero() || (!right.IsZero() && right.Before(left)) {
		return right
	}
	return left
}

// IsDue reports whether deadline is set and has passed.
func IsDue(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
