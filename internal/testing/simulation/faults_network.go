package simulation

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

var countIsolatedQuorum = newCounter("fault.quorum_isolated_at_retention_removal")

// scheduleNetworkRepair calls repair after duration, unless stopFaults has healed the network
// by then. A later call would end the fault of checkLastingFault.
func (s *simulation) scheduleNetworkRepair(duration time.Duration, repair func()) {
	s.simulator.Schedule(duration, func() {
		if s.isInjectingFaults {
			repair()
		}
	})
}

// blockRoutes blocks the selected directions between machines for a random time.
func (s *simulation) blockRoutes(isBlocked func(from, to *machine) bool) {
	// The longer of two draws usually exceeds the transport's silence timeout.
	duration := max(s.drawFaultDuration(), s.drawFaultDuration())
	for _, from := range s.machines {
		for _, to := range s.machines {
			if fromName, toName := from.hostName, to.hostName; from != to && isBlocked(from, to) {
				s.fabric.Block(fromName, toName)
				s.scheduleNetworkRepair(duration, func() { s.fabric.Unblock(fromName, toName) })
			}
		}
	}
}

// drawSide returns m and a random subset of the other machines.
func (m *machine) drawSide() map[*machine]bool {
	side := map[*machine]bool{}
	for _, other := range m.simulation.machines {
		side[other] = other == m || drawBool(m.simulation.random, 0.3)
	}
	return side
}

func injectIsolation(m *machine, record func()) {
	record()
	m.simulation.blockRoutes(func(from, to *machine) bool { return from == m || to == m })
}

func injectPartition(m *machine, record func()) {
	record()
	side := m.drawSide()
	m.simulation.blockRoutes(func(from, to *machine) bool { return side[from] != side[to] })
}

// hideRetentionRemoval follows each commit of metadata. If that removes the retention limit or the compaction of a producer's
// partition, it may cut off a quorum of the partition before the controller leader has told any node.
func (s *simulation) hideRetentionRemoval(previous *metadata.View) {
	for _, p := range s.producers {
		group, _ := s.view.GetGroup(p.groupID)
		topic, exists := s.view.GetTopicByID(group.TopicID)
		earlier, _ := previous.GetTopicByID(group.TopicID)
		endsCompaction := earlier.Settings.Compaction.Policy.Compacts() && !topic.Settings.Compaction.Policy.Compacts()
		if s.isInjectingFaults && exists && (hasRetentionLimit(earlier) && !hasRetentionLimit(topic) || endsCompaction) && drawBool(s.random, 0.5) {
			s.isolateQuorum(group)
			return
		}
	}
}

// isolateQuorum separates at most the smallest majority of the voters of group from all other machines. It omits the controller leader.
func (s *simulation) isolateQuorum(group metadata.Group) {
	s.addCount(countIsolatedQuorum)
	side, controllerLeader := map[*machine]bool{}, s.chooseServer(identity.ControllerGroupID)
	for _, voter := range group.Voters {
		if m := s.hosts[voter.NodeID]; m != nil && m.process != controllerLeader && len(side) <= len(group.Voters)/2 {
			side[m] = true
		}
	}
	s.blockRoutes(func(from, to *machine) bool { return side[from] != side[to] })
}

func injectOneWayPartition(m *machine, record func()) {
	record()
	side, isOutbound := m.drawSide(), drawBool(m.simulation.random, 0.5)
	m.simulation.blockRoutes(func(from, to *machine) bool { return side[from] == isOutbound && side[to] != isOutbound })
}

func injectPartialPartition(m *machine, record func()) {
	record()
	m.simulation.blockRoutes(func(_, _ *machine) bool { return drawBool(m.simulation.random, 0.25) })
}

// injectSlowRoutes delays all traffic, unlike the interceptor: handshakes, calls and transfers too.
func injectSlowRoutes(m *machine, record func()) {
	record()
	s := m.simulation
	delay, duration := s.drawFaultDuration(), s.drawFaultDuration()
	for _, other := range s.machines {
		from, to := m.hostName, other.hostName
		if drawBool(s.random, 0.5) {
			from, to = to, from
		}
		s.fabric.SetDelay(from, to, delay)
		s.scheduleNetworkRepair(duration, func() { s.fabric.SetDelay(from, to, 0) })
	}
}

func injectConnectionReset(m *machine, record func()) {
	if m.process != nil {
		record()
		m.process.network.ResetConnections()
	}
}

// injectMuting delays every Raft message from and to m while its links stay up.
func injectMuting(m *machine, record func()) {
	record()
	m.mutedUntil = m.simulation.getTime() + m.simulation.drawFaultDuration()
}

// injectFalseSuspicion makes the peers of m see a link failure that m does not see. Its
// groups elect other leaders while it still believes that it leads them.
func injectFalseSuspicion(m *machine, record func()) {
	injectMuting(m, record)
	nodeID := m.getNodeID()
	for _, p := range m.simulation.listProcesses() {
		p.postTask(func() {
			if p.Transport.GetBootID(nodeID) != 0 {
				p.Host.HandlePeerDown(nodeID)
				p.Host.HandlePeerUp(nodeID)
			}
		})
	}
}
