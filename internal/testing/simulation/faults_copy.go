package simulation

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkLineage is the guarantee that exactly one of a data directory and its copy remains the
// node, and that a copied cluster and its original learn nothing of each other.
const checkLineage = "lineage"

var (
	countRefusedCopy     = newCounter("path.copy_refused")
	countRefusedOriginal = newCounter("path.superseded_original_refused")
)

// copyPair is a node that has two machines, until one of them is refused or retired.
type copyPair struct {
	nodeID identity.NodeID
	// The original is first in machines and in each element of records.
	machines [2]*machine
	// simulation.replicas has the record of the machine that was active last.
	records map[identity.ReplicaID][2]*replicaRecord
	// convergingTime is how long the pair has lasted without faults.
	convergingTime time.Duration
}

// includes reports whether m is one of the machines of c, which may be nil.
func (c *copyPair) includes(m *machine) bool { return c != nil && slices.Contains(c.machines[:], m) }

// injectCopy starts a current or old copy of the data directory on a new machine, while the
// original runs, is paused, is cut off, restarts or reboots.
func injectCopy(original *machine, record func()) {
	s, nodeID := original.simulation, original.getNodeID()
	if s.copyPair != nil || nodeID == 0 || !original.isRunning() || !original.canLose(lossOfState) {
		return
	}
	b := chooseOne(s.random, original.newBackup(), original.backup, original.shutdownBackup)
	if b == nil || b.finalNodeID != nodeID {
		return
	}
	record()
	s.addMachine(original.name)
	duplicate := s.machines[len(s.machines)-1]
	duplicate.disk.Restore(b.Backup)
	duplicate.disk.resetInspector()
	duplicate.zone, duplicate.joinToken, duplicate.isUnproven = original.zone, b.joinToken, true
	duplicate.disk.mayLackExpiredSegments = original.disk.mayLackExpiredSegments
	duplicate.disk.mayLackSupersededSegments = original.disk.mayLackSupersededSegments
	s.copyPair = &copyPair{nodeID: nodeID, machines: [2]*machine{original, duplicate}, records: map[identity.ReplicaID][2]*replicaRecord{}}
	for _, replicaID := range b.replicaIDs {
		if r := s.selectRecord(duplicate, replicaID); r != nil {
			r.lostStates = append(r.lostStates, raft.State{})
		}
	}
	chooseOne(s.random, func(*machine, func()) {}, injectPause, injectPartition, injectKill, injectPowerLoss)(original, func() {})
}

// selectRecord returns the record of a replica on m, or nil, and makes it that of s.replicas.
func (s *simulation) selectRecord(m *machine, replicaID identity.ReplicaID) *replicaRecord {
	r, c := s.replicas[replicaID], s.copyPair
	if r == nil || !c.includes(m) {
		return r
	}
	if _, exists := c.records[replicaID]; !exists {
		duplicate := *r
		duplicate.lostStates, duplicate.damages = slices.Clone(r.lostStates), slices.Clone(r.damages)
		for index := range duplicate.damages {
			duplicate.damages[index].disk = c.machines[1].disk
		}
		c.records[replicaID] = [2]*replicaRecord{r, &duplicate}
	}
	s.replicas[replicaID] = c.records[replicaID][slices.Index(c.machines[:], m)]
	return s.replicas[replicaID]
}

// findServingRecord returns the record of the machine that status comes from.
func (s *simulation) findServingRecord(status *replica.Status) *replicaRecord {
	if c := s.copyPair; c != nil {
		for _, m := range c.machines {
			if !m.isRunning() {
				continue
			}
			if own, _ := m.process.Host.GetStatus(status.GroupID); own.Machine == status.Machine {
				return s.selectRecord(m, status.ReplicaID)
			}
		}
	}
	return s.replicas[status.ReplicaID]
}

// hasDurableEntry reports whether either machine has synced entry.
func (c *copyPair) hasDurableEntry(replicaID identity.ReplicaID, entry *raft.Entry) bool {
	return slices.ContainsFunc(c.listStates(replicaID), func(state raft.State) bool { return hasEntry(&state, entry) })
}

// listStates returns what both machines have synced for a replica, lost or not.
func (c *copyPair) listStates(replicaID identity.ReplicaID) []raft.State {
	var states []raft.State
	for _, m := range c.machines {
		r := m.simulation.selectRecord(m, replicaID)
		states = slices.Concat(states, r.lostStates, r.copyStates, []raft.State{m.disk.readDurableState(replicaID).State})
	}
	return states
}

// endCopyPair leaves the node to the other machine, if discarded is part of a pair.
func (s *simulation) endCopyPair(discarded *machine) {
	c := s.copyPair
	if !c.includes(discarded) {
		return
	}
	survivor := c.machines[1-slices.Index(c.machines[:], discarded)]
	for replicaID := range s.view.LastReplicaID + 1 {
		if r := s.replicas[replicaID]; r == nil || r.member.NodeID != c.nodeID {
			continue
		}
		states := c.listStates(replicaID)
		for index := range states {
			states[index].Entries = slices.Clone(states[index].Entries)
		}
		r := s.selectRecord(survivor, replicaID)
		r.copyStates, r.copyEndIndex, r.verifiedIndex, r.verifiedOffset = states, r.history.getLastIndex()+1, 0, 0
	}
	s.copyPair, s.hosts[c.nodeID] = nil, survivor
}

// discardRetiredCopy precedes a join of m under a new NodeID. Its copy would keep the join token, by which the checks find a node.
func (m *machine) discardRetiredCopy() {
	if c := m.simulation.copyPair; c.includes(m) {
		m.simulation.discardMachine(c.machines[1-slices.Index(c.machines[:], m)])
	}
}

// handleRefusal follows the exit of a process whose data directory is refused.
func (m *machine) handleRefusal(err error) {
	s := m.simulation
	switch {
	case s.copyPair.includes(m) && m == s.copyPair.machines[0]:
		s.addCount(countRefusedOriginal)
	case s.copyPair.includes(m):
		s.addCount(countRefusedCopy)
	case m.getNodeID() != 0:
		reportViolation(checkLineage, "%s has the only data directory of its node: %v", m.hostName, err)
	}
	s.discardMachine(m)
}

// discardUninformedCopy acts for the operator in the one case in which the process that has
// lost gets no link and no final refusal: its view identifies no current node.
func (s *simulation) discardUninformedCopy() {
	if s.copyPair == nil || !s.isConverging {
		return
	}
	if s.copyPair.convergingTime += auditInterval; s.copyPair.convergingTime < convergenceTimeout/2 {
		return
	}
	node, _ := s.view.GetNode(s.copyPair.nodeID)
	for _, m := range s.copyPair.machines {
		if m.isRunning() && node.GetLineageID() != m.process.Store.GetIdentity().GetLineageID() && !m.process.canIdentifyPeer() {
			s.discardMachine(m)
			return
		}
	}
}

func (p *process) canIdentifyPeer() bool {
	isPending := p.Store.GetIdentity().Lineage.IsPending
	if view := p.Agent.GetView(); view != nil {
		for known := range view.Nodes() {
			current, exists := p.machine.simulation.view.GetNode(known.ID)
			isIdentified := current.GetLineageID() == known.GetLineageID() || isPending && current.Addresses == known.Addresses
			if exists && known.ID != p.Agent.GetNodeID() && isIdentified {
				return true
			}
		}
	}
	return false
}
