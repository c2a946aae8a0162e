package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	dataDirectory = "/data"
	joinHostName  = "cluster"
	peerPort      = ":9093"
)

// machine is a disk and an address, with at most one process at a time.
type machine struct {
	simulation *simulation
	name, zone string
	hostName   string
	disk       *disk
	// joinToken identifies the node whose data directory the disk holds. It is zero for an empty disk.
	joinToken   identity.Token
	clockOffset time.Duration
	clockSkew   time.Duration // a fault of the wall clock, in addition to clockOffset
	process     *process      // nil while the machine is down

	// isUnproven is set from the loss of the marker until a start has flagged the replicas.
	isUnproven bool
	// hasRetiredImage means that the disk is not that of the member with joinToken, but of its predecessor.
	hasRetiredImage bool
	// hasDamagedIdentity means that a start may be refused.
	hasDamagedIdentity bool
	// A periodic backup rarely follows a shutdown, precedes the join, or falls into a group's time with one or two voters.
	backup, shutdownBackup, unjoinedBackup, smallGroupBackup *backup
	trap                                                     *trap

	pausedUntil, stalledUntil, mutedUntil time.Duration
}

// hostNamePool issues addresses, and reuses those that machines have given up.
type hostNamePool struct {
	issuedCount int
	released    []string
}

func (s *simulation) issueName() string {
	s.hostNames.issuedCount++
	return fmt.Sprintf("host-%d", s.hostNames.issuedCount)
}

func (s *simulation) takeHostName() string {
	pool := &s.hostNames
	if len(pool.released) == 0 || drawBool(s.random, 0.5) {
		return s.issueName()
	}
	hostName := pool.released[0]
	pool.released = pool.released[1:]
	return hostName
}

func (s *simulation) updateJoinAddresses() {
	hostNames := make([]string, len(s.machines))
	for index, m := range s.machines {
		hostNames[index] = m.hostName
	}
	s.fabric.SetAlias(joinHostName, hostNames...)
}

// addMachine starts an empty machine under name, or under a new name if that is empty.
func (s *simulation) addMachine(name string) *machine {
	hostName := s.issueName()
	m := &machine{
		simulation: s,
		name:       cmp.Or(name, hostName),
		zone:       fmt.Sprintf("zone-%d", s.random.IntN(s.scenario.zoneCount)),
		hostName:   hostName,
		disk:       newDisk(),
	}
	m.disk.SetFault(m.interceptOperation)
	s.machines = append(s.machines, m)
	if s.impairRoutes != nil {
		s.impairRoutes(m)
	}
	s.updateJoinAddresses()
	m.resetClock()
	m.scheduleStart(0)
	return m
}

// discardMachine ends m and its disk for good.
func (s *simulation) discardMachine(m *machine) {
	m.cutPower()
	s.endCopyPair(m)
	s.machines = slices.DeleteFunc(s.machines, func(other *machine) bool { return other == m })
	s.hostNames.released = append(s.hostNames.released, m.hostName)
	s.updateJoinAddresses()
}

// findMachine returns the machine that has the data directory of a member, or nil.
func (s *simulation) findMachine(nodeID identity.NodeID) *machine {
	node, exists := s.view.GetNode(nodeID)
	for _, m := range s.machines {
		if exists && m.joinToken == node.JoinToken && !m.hasRetiredImage {
			return m
		}
	}
	return nil
}

func (s *simulation) listProcesses() []*process {
	processes := make([]*process, 0, len(s.machines))
	for _, m := range s.machines {
		if m.isRunning() {
			processes = append(processes, m.process)
		}
	}
	return processes
}

// getNodeID returns the member whose data directory m has, or 0.
func (m *machine) getNodeID() identity.NodeID {
	if m.hasRetiredImage {
		return 0
	}
	node, _ := m.simulation.view.FindJoinedNode(m.name, m.joinToken)
	return node.ID
}

func (m *machine) isRunning() bool { return m.process != nil && m.process.Core != nil }

func (m *machine) resetClock() {
	m.clockOffset = time.Duration(m.simulation.random.Int64N(int64(m.simulation.scenario.maxClockOffset)))
}

// scheduleStart starts a process after delay, unless the machine has one or is discarded by then.
// shutDownCluster cancels it, or an earlier outage would end by starting a machine that must stay down.
func (m *machine) scheduleStart(delay time.Duration) {
	s := m.simulation
	shutdownCount := s.clusterShutdownCount
	s.simulator.Schedule(delay, func() {
		if m.process == nil && slices.Contains(s.machines, m) && shutdownCount == s.clusterShutdownCount {
			m.startProcess()
		}
	})
}

// scheduleRestart starts a process after a random downtime, which is zero once the faults have stopped.
func (m *machine) scheduleRestart() {
	if m.simulation.isInjectingFaults {
		m.scheduleStart(m.simulation.drawFaultDuration())
	} else {
		m.scheduleStart(0)
	}
}

// killProcess ends the process, if any, as SIGKILL does.
func (m *machine) killProcess() {
	if p := m.process; p != nil {
		m.process, p.hasEnded = nil, true
		m.isUnproven = m.isUnproven || p.hasDiskError
		p.network.Kill()
		p.scheduler.Kill()
		m.disk.CrashProcess()
	}
}

// cutPower stops the machine silently. It loses the marker and part of its unsynced writes.
func (m *machine) cutPower() {
	if m.process != nil {
		m.process.network.PowerOff()
	}
	m.killProcess()
	m.disk.LosePower(m.simulation.random)
	m.disk.resetInspector()
	m.isUnproven = true
	m.resetClock()
}

// wipeDisk empties the data directory of a machine that has no process.
func (m *machine) wipeDisk() {
	m.disk.Wipe(dataDirectory)
	m.disk.resetInspector()
	m.joinToken, m.hasDamagedIdentity, m.hasRetiredImage = identity.Token{}, false, false
}
