package simulation

import "time"

const (
	// maxFaultDuration bounds a delay, a pause, a stall, a partition and an ordinary downtime.
	maxFaultDuration = 10 * time.Second
	// maxTriggerDelay covers the sync and the round trip that follow a step of a replica.
	maxTriggerDelay = 20 * time.Millisecond
)

// faultKind is one way to disturb a machine.
type faultKind struct {
	counter counter
	// inject calls record when the fault takes effect. That is later for a trap, and
	// never if the fault does not apply or the fault model excludes it.
	inject func(m *machine, record func())
}

var faultKinds []faultKind

// The table refers to itself through startProcess, which rules out an initializer.
func init() {
	faultKinds = []faultKind{
		{newCounter("fault.kill"), injectKill},
		{newCounter("fault.kill_at_disk_operation"), injectKillTrap},
		{newCounter("fault.orderly_restart"), injectOrderlyRestart},
		{newCounter("fault.shutdown"), injectShutdown},
		{newCounter("fault.power_loss"), injectPowerLoss},
		{newCounter("fault.power_loss_at_disk_operation"), injectPowerLossTrap},
		{newCounter("fault.restart_of_all_nodes"), injectClusterRestart},
		{newCounter("fault.long_outage"), injectOutage},
		{newCounter("fault.machine_destroyed"), injectDestruction},
		{newCounter("fault.pause"), injectPause},
		{newCounter("fault.repeated_stalls"), injectRepeatedStalls},
		{newCounter("fault.address_change"), injectAddressChange},
		{newCounter("fault.clock_jump"), injectClockJump},
		{newCounter("fault.lasting_clock_skew"), injectClockSkew},

		{newCounter("fault.isolation"), injectIsolation},
		{newCounter("fault.partition"), injectPartition},
		{newCounter("fault.one_way_partition"), injectOneWayPartition},
		{newCounter("fault.partial_partition"), injectPartialPartition},
		{newCounter("fault.slow_routes"), injectSlowRoutes},
		{newCounter("fault.connection_reset"), injectConnectionReset},
		{newCounter("fault.all_messages_delayed"), injectMuting},
		{newCounter("fault.false_suspicion"), injectFalseSuspicion},

		{newCounter("fault.wipe"), injectWipe},
		{newCounter("fault.old_disk"), injectOldDisk},
		{newCounter("fault.old_disk_with_shutdown_record"), injectOldShutdownRecords},
		{newCounter("fault.old_disk_from_before_the_join"), injectUnjoinedDisk},
		{newCounter("fault.old_disk_with_small_group"), injectSmallGroupDisk},
		{newCounter("fault.copy_beside_its_original"), injectCopy},
		{newCounter("fault.restore_drill"), injectDrill},
		{newCounter("fault.bit_flip_in_wal"), injectWALDamage},
		{newCounter("fault.bit_flip_in_view"), injectViewDamage},
		{newCounter("fault.bit_flip_in_identity"), injectIdentityDamage},
		{newCounter("fault.bit_flip_in_segment"), injectSegmentDamage},
		{newCounter("fault.full_disk"), injectFullDisk},
		{newCounter("fault.disk_stall"), injectDiskStall},
		{newCounter("fault.failed_write_or_fsync"), injectDiskErrorTrap},
	}
}

func (s *simulation) startFaults() {
	s.isInjectingFaults = true
	s.repeatAction(s.scenario.faultInterval, func() { s.injectFault(s.chooseFaultTarget()) })
	s.repeatAction(backupInterval, func() {
		if m := chooseOne(s.random, s.machines...); s.isInjectingFaults && m.isRunning() {
			m.backup = m.newBackup()
		}
	})
}

// chooseFaultTarget favors leaders that have appends in flight.
func (s *simulation) chooseFaultTarget() *machine {
	if p := s.chooseServer(chooseOne(s.random, s.producers...).groupID); p != nil && drawBool(s.random, 0.4) {
		return p.machine
	}
	return chooseOne(s.random, s.machines...)
}

func (s *simulation) injectFault(m *machine) {
	if !s.isInjectingFaults {
		return
	}
	kind := faultKinds[s.scenario.faultWeights.drawIndex(s.random)]
	kind.inject(m, func() {
		s.logger.Info(counterNames[kind.counter], "host", m.hostName)
		s.addCount(kind.counter)
	})
}

// triggerFault may disturb p just after a step at which random timing would rarely do so.
func (s *simulation) triggerFault(p *process) {
	if drawBool(s.random, s.scenario.triggerProbability) {
		s.simulator.Schedule(drawDuration(s.random, maxTriggerDelay), func() {
			if p.isAlive() {
				s.injectFault(p.machine)
			}
		})
	}
}

func (s *simulation) stopFaults() {
	s.logger.Info("faults stop")
	s.isInjectingFaults, s.isConverging = false, true
	s.repairFaults()
}

// repairFaults repairs everything. Tasks, packets and messages that are already delayed
// stay so, for at most maxFaultDuration.
func (s *simulation) repairFaults() {
	s.fabric.Heal()
	s.impairRoutes = nil
	for _, m := range s.machines {
		m.trap, m.pausedUntil, m.stalledUntil = nil, 0, 0
		m.disk.SetCapacity(diskCapacityBytes)
		m.scheduleStart(0)
	}
}

func (s *simulation) drawFaultDuration() time.Duration {
	return drawDuration(s.random, maxFaultDuration)
}
