package health

import "time"

const (
	// A fault changes the State once it has been suspected for its onset time without
	// interruption. failureOnsetTime exceeds the time to dial a restarted node and to report that.
	failureOnsetTime  = 3 * time.Second
	slownessOnsetTime = 4 * time.Second
	// linkOnsetTime leaves witnesses the time to show that one end of a link is at fault.
	linkOnsetTime = 10 * time.Second
	// recoveryTime is how long a State outlasts its last evidence.
	recoveryTime = 10 * time.Second
	// A node may be slow only while it leads. Each time that it is Slow again within
	// maxSlowRecoveryTime, its recovery takes twice as long, up to that time.
	maxSlowRecoveryTime = 5 * time.Minute
)

// hysteresis turns the suspected states of one node into its State.
type hysteresis struct {
	state State
	// The first and the latest evidence for state.
	startedAt, confirmedAt time.Time
	// pending, or a State of the same severity, has been suspected since pendingSince.
	pending      State
	pendingSince time.Time

	slowRecoveryTime time.Duration
	lastSlowAt       time.Time
}

// getSeverity is 0 for a State without a known fault, 1 if it IsDegraded and 2 if it IsFailed.
func getSeverity(state State) int {
	switch {
	case state.IsFailed():
		return 2
	case state.IsDegraded():
		return 1
	default:
		return 0
	}
}

func getOnsetTime(state State) time.Duration {
	switch {
	case state.IsFailed():
		return failureOnsetTime
	case state == LinkFaulty:
		return linkOnsetTime
	default:
		return slownessOnsetTime
	}
}

func (h *hysteresis) getRecoveryTime() time.Duration {
	switch h.state {
	case Unverified:
		return failureOnsetTime
	case Slow:
		return max(h.slowRecoveryTime, recoveryTime)
	default:
		return recoveryTime
	}
}

// recordSuspicion takes the diagnosis of a running node.
func (h *hysteresis) recordSuspicion(suspected State, now time.Time) {
	severity := getSeverity(suspected)
	if severity != getSeverity(h.pending) {
		h.pendingSince = now
	}
	h.pending = suspected
	isLasting := suspected != Healthy && now.Sub(h.pendingSince) >= getOnsetTime(suspected)
	switch {
	case isLasting && severity >= getSeverity(h.state):
		h.enterState(suspected, h.pendingSince, now)
	case !h.state.IsInService() && suspected.IsFailed(), h.state.IsDegraded() && suspected != Healthy:
		h.confirmedAt = now
	case now.Sub(h.confirmedAt) >= h.getRecoveryTime():
		h.state = Healthy
	}
}

// enterState changes or confirms the State for a fault that began at startedAt.
func (h *hysteresis) enterState(state State, startedAt, now time.Time) {
	if h.state.IsInService() {
		h.startedAt = startedAt
	}
	if state == Slow {
		if now.Sub(h.lastSlowAt) > h.slowRecoveryTime+maxSlowRecoveryTime {
			h.slowRecoveryTime = recoveryTime
		} else if h.state != Slow {
			h.slowRecoveryTime = min(2*h.slowRecoveryTime, maxSlowRecoveryTime)
		}
		h.lastSlowAt = now
	}
	h.state, h.confirmedAt = state, now
}
