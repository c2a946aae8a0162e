package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

const drillHostPrefix = "drill-"

var countDrillRecovery = newCounter("path.drill_recovered")

// drill is a cluster that runs on copies of the data directories, and whose join addresses name
// only those copies. It has no clients and is not part of the history, so the other checks fail
// if any of its entries reaches the original cluster.
type drill struct {
	joinHostName string
	machines     []*machine
	hostNames    []string // of machines
	hasRecovered bool
	// mayDeleteSegments lets its garbage collection reach the object store of the original cluster.
	mayDeleteSegments bool
}

// injectDrill copies all running members, or most of them. They may be unable to reach their
// originals for a while, and some restart or reboot.
func injectDrill(m *machine, record func()) {
	s := m.simulation
	if s.drill != nil {
		return
	}
	record()
	d := &drill{joinHostName: drillHostPrefix + s.issueName()}
	s.drill = d
	copiedFraction, isolationTime := chooseOne(s.random, 1, 1, 0.7), drawDuration(s.random, maxFaultDuration)+chooseOne(s.random, 0, maxFaultDuration)
	for _, p := range s.listProcesses() {
		if p.machine.disk.readIdentity().NodeID == 0 || !drawBool(s.random, copiedFraction) {
			continue
		}
		duplicate := d.addCopy(p.machine, isolationTime)
		for range drawInt(s.random, 1, 3) {
			s.simulator.Schedule(s.drawFaultDuration(), func() { d.restartMachine(duplicate) })
		}
	}
	s.simulator.Schedule(2*maxFaultDuration, s.endDrill)
}

// addCopy returns a machine without a process, which cannot reach the original cluster for isolationTime.
func (d *drill) addCopy(original *machine, isolationTime time.Duration) *machine {
	s := original.simulation
	duplicate := &machine{simulation: s, name: original.name, zone: original.zone, hostName: drillHostPrefix + s.issueName(), disk: newDisk()}
	duplicate.disk.Restore(original.disk.Backup(dataDirectory))
	d.machines, d.hostNames = append(d.machines, duplicate), append(d.hostNames, duplicate.hostName)
	s.fabric.SetAlias(d.joinHostName, d.hostNames...)
	for _, other := range s.machines {
		to := other.hostName
		s.fabric.Block(duplicate.hostName, to)
		s.simulator.Schedule(isolationTime, func() { s.fabric.Unblock(duplicate.hostName, to) })
	}
	return duplicate
}

func (s *simulation) endDrill() {
	for _, duplicate := range s.drill.machines {
		duplicate.killProcess()
	}
	s.drill = nil
}

func (d *drill) restartMachine(m *machine) {
	s := m.simulation
	chooseOne(s.random, m.killProcess, m.cutPower)()
	p := m.newProcess()
	exit := func() { p.scheduleExit(func() {}) }
	environment, config := p.buildArguments()
	environment.OnRetired, environment.OnFailure = exit, func(error) { exit() }
	config.JoinAddresses, config.Instrumentation = []string{d.joinHostName + peerPort}, replica.Instrumentation{}
	var err error
	if p.Core, err = core.Open(environment, config); err != nil || p.Start() != nil {
		m.killProcess()
	}
}

// auditDrill requires that no process has the address of a process of the other cluster.
func (s *simulation) auditDrill() {
	d := s.drill
	if d == nil {
		return
	}
	for _, m := range slices.Concat(s.machines, d.machines) {
		if !m.isRunning() {
			continue
		}
		isInDrill := slices.Contains(d.machines, m)
		for nodeID := range s.view.LastNodeID + 1 {
			if address := m.process.Transport.GetPeerAddress(nodeID); address != "" && strings.HasPrefix(address, drillHostPrefix) != isInDrill {
				reportViolation(checkLineage, "%s has the address %s for node %d", m.hostName, address, nodeID)
			}
		}
		if isInDrill && !d.hasRecovered && m.process.Agent.GetStats().IsControllerLeader {
			d.hasRecovered = true
			s.addCount(countDrillRecovery)
		}
	}
}
