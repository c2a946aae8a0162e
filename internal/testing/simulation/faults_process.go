package simulation

import "time"

const (
	// handoverTimeout is how long an orderly shutdown waits for its leaders to move.
	handoverTimeout = 2 * time.Second
	maxStallTime    = 100 * time.Millisecond
	maxOutageTime   = 30 * time.Second
)

func injectKill(m *machine, record func()) {
	if m.process != nil {
		record()
		m.killProcess()
		m.scheduleRestart()
	}
}

func injectOrderlyRestart(m *machine, record func()) {
	if m.process != nil {
		record()
		m.process.exitInOrder(m.scheduleRestart)
	}
}

// exitInOrder hands over leadership before scheduleExit.
func (p *process) exitInOrder(done func()) {
	exit := func() { p.scheduleExit(done) }
	p.loop.Post(func() {
		p.loop.PostAfter(handoverTimeout, exit)
		p.Host.HandOverLeadership(exit)
	})
}

func injectPowerLoss(m *machine, record func()) {
	if m.canLose(lossOfProof) {
		record()
		m.cutPower()
		m.scheduleRestart()
	}
}

func injectClusterRestart(m *machine, record func()) {
	record()
	s := m.simulation
	inject := chooseOne(s.random, injectKill, injectOrderlyRestart, injectShutdown, injectPowerLoss, injectAddressChange)
	for _, other := range s.machines {
		inject(other, func() {})
	}
}

// injectOutage usually exceeds the shorter dead-node timeouts, so that repair starts.
func injectOutage(m *machine, record func()) {
	if m.process != nil {
		record()
		m.killProcess()
		m.scheduleStart(time.Duration(m.simulation.random.Int64N(int64(maxOutageTime))))
	}
}

func injectDestruction(m *machine, record func()) {
	if m.tryLosing(lossOfNode) {
		record()
		m.simulation.discardMachine(m)
	}
}

func injectPause(m *machine, record func()) {
	record()
	m.pausedUntil = m.simulation.getTime() + m.simulation.drawFaultDuration()
}

var countStallHandover = newCounter("path.handover_by_stalled_leader")

// injectRepeatedStalls pauses m for about a third of the time, as a host does that withholds its cores.
func injectRepeatedStalls(m *machine, record func()) {
	record()
	s := m.simulation
	endTime := s.getTime() + time.Duration(s.random.Int64N(int64(maxFaultDuration)))
	var startStall func()
	startStall = func() {
		if s.isInjectingFaults && s.getTime() < endTime {
			stallTime := time.Duration(s.random.Int64N(int64(maxStallTime)))
			m.pausedUntil = max(m.pausedUntil, s.getTime()+stallTime)
			s.simulator.Schedule(3*stallTime, startStall)
		} else if m.isRunning() && m.process.Host.GetStats().Stalls.HandoverCount > 0 {
			s.addCount(countStallHandover)
		}
	}
	startStall()
}

// injectAddressChange may give m an address at which its peers still expect another node.
func injectAddressChange(m *machine, record func()) {
	record()
	s, previous := m.simulation, m.hostName
	m.killProcess()
	m.hostName = s.takeHostName()
	s.hostNames.released = append(s.hostNames.released, previous)
	s.updateJoinAddresses()
	m.scheduleRestart()
}
