package simulation

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// injectClockJump makes the wall clock wrong for a limited time.
func injectClockJump(m *machine, record func()) {
	injectClockSkew(m, func() {
		record()
		m.simulation.simulator.Schedule(m.simulation.drawFaultDuration(), func() { m.setClockSkew(0) })
	})
}

// injectClockSkew makes the wall clock wrong, also across restarts and after the faults have
// stopped. Wrong clocks must remain a minority of whichever nodes survive, so at most one
// is ahead and one is behind.
func injectClockSkew(m *machine, record func()) {
	s := m.simulation
	skew := chooseOne[time.Duration](s.random, -1, 1) * chooseOne(s.random, time.Minute, 2*longRetentionTime, 8*24*time.Hour)
	skewedCount := 1
	for _, other := range s.machines {
		if other != m && other.clockSkew != 0 && (other.clockSkew > 0) != (skew > 0) {
			skewedCount++
		}
	}
	if controllerGroup, _ := s.view.GetGroup(identity.ControllerGroupID); 2*skewedCount >= min(s.scenario.minActiveCount, len(controllerGroup.Voters)) {
		return
	}
	for _, other := range s.machines {
		if (other.clockSkew > 0) == (skew > 0) {
			other.setClockSkew(0)
		}
	}
	m.setClockSkew(skew)
	record()
}

func (m *machine) setClockSkew(skew time.Duration) {
	if m.clockSkew = skew; m.process != nil {
		m.process.scheduler.SetWallOffset(m.clockOffset + skew)
	}
}
