package catchup

import "time"

const (
	// scheduledFraction of reservedBytesPerSecond is 190 MB/s. Its excess over the guaranteed
	// 167 MB/s covers the join and the membership changes.
	scheduledFraction = 0.76
	// maxScheduleLead bounds the lead, and the lag, in time at the scheduled rate.
	maxScheduleLead = 30 * time.Second
	// A node that lags reserves the rate that makes up for it in recoveryTime, but at most maxRecoveryFraction more.
	recoveryTime        = 4 * time.Second
	maxRecoveryFraction = 0.6
	// scheduleCheckInterval keeps a disk expedited during writes that take longer than an Expedite lasts.
	scheduleCheckInterval = 100 * time.Millisecond
)

// schedule tracks how far a node's copies are ahead of the guaranteed rate. While they are, they yield to
// commits on a congested disk. Otherwise commits yield to them. Its zero value is the initial state.
type schedule struct {
	leadBytes      float64
	bytesPerSecond float64
	updatedAt      time.Time
}

// advanceTime charges the time since the last call. bytesPerSecond is 0 if no copy has a guarantee.
func (s *schedule) advanceTime(bytesPerSecond float64, now time.Time) {
	if !s.updatedAt.IsZero() {
		s.leadBytes -= bytesPerSecond * now.Sub(s.updatedAt).Seconds()
	}
	maxBytes := bytesPerSecond * maxScheduleLead.Seconds()
	s.leadBytes, s.bytesPerSecond, s.updatedAt = min(max(s.leadBytes, -maxBytes), maxBytes), bytesPerSecond, now
}

// addRecoveryRate returns the rate to reserve instead of reservedRate. At a constant one, a node that has lagged for a
// second would need several to make up for it, because it yields once it has most of that rate.
func (s *schedule) addRecoveryRate(reservedRate float64) (bytesPerSecond float64) {
	return reservedRate + min(max(-s.leadBytes, 0)/recoveryTime.Seconds(), maxRecoveryFraction*reservedRate)
}

// getScheduledRate is 0 for the receivers that share a reserved rate or have only a part of it.
func (s *Service) getScheduledRate(reservedRate float64) (bytesPerSecond float64) {
	if reservedRate < reservedBytesPerSecond {
		return 0
	}
	return scheduledFraction * min(reservedRate, float64(s.config.MaxBytesPerSecond))
}

// isOverdue reports whether the copies are behind their schedule and do not gain on it.
func (s *Service) isOverdue() bool {
	return s.schedule.leadBytes < 0 && !s.admission.ReachesReservation()
}

func (s *Service) adjustRate(reservedRate float64, now time.Time) {
	s.schedule.advanceTime(s.getScheduledRate(reservedRate), now)
	s.admission.AdjustRate(s.schedule.addRecoveryRate(reservedRate), float64(s.config.MaxBytesPerSecond), now)
}
