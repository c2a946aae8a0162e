package simulation

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const backupInterval = 500 * time.Millisecond

// backup is an image of a data directory.
type backup struct {
	*vfstest.Backup
	joinToken identity.Token
	// finalNodeID is 0 if the image has no NodeID or a provisional one.
	finalNodeID identity.NodeID
	replicaIDs  []identity.ReplicaID
}

func (m *machine) newBackup() *backup {
	b := &backup{Backup: m.disk.Backup(dataDirectory), joinToken: m.joinToken}
	if stored := m.disk.readIdentity(); !stored.IsProvisional {
		b.finalNodeID = stored.NodeID
	}
	s := m.simulation
	if s.view == nil {
		return b
	}
	for replicaID := range s.view.LastReplicaID + 1 {
		if r := s.replicas[replicaID]; r != nil && r.process.machine == m {
			index := m.disk.readDurableState(replicaID).State.Checkpoint.Position.Index
			if index > 0 || !s.view.IsReplicaRetired(replicaID) {
				b.replicaIDs = append(b.replicaIDs, replicaID)
			}
		}
	}
	// The stored view alone re-creates a replica that has yet to start.
	for group := range s.view.GroupsOnNode(m.getNodeID()) {
		if member, _ := group.FindMember(m.getNodeID()); s.replicas[member.ReplicaID] == nil {
			b.replicaIDs = append(b.replicaIDs, member.ReplicaID)
		}
	}
	return b
}

// considerSmallGroupBackup may take a backup soon after r has written a configuration or a vote.
func (r *replicaRecord) considerSmallGroupBackup() {
	m := r.process.machine
	if s := m.simulation; len(r.group.GetConfiguration().Voters) <= maxSmallVoterCount && r.group.GetLastIndex() > 0 && drawBool(s.random, 0.3) {
		s.simulator.Schedule(drawDuration(s.random, 2*s.scenario.maxDiskLatency), func() {
			if m.isRunning() {
				m.smallGroupBackup = m.newBackup()
			}
		})
	}
}

func injectOldDisk(m *machine, record func())        { m.restoreBackup(m.backup, record) }
func injectUnjoinedDisk(m *machine, record func())   { m.restoreBackup(m.unjoinedBackup, record) }
func injectSmallGroupDisk(m *machine, record func()) { m.restoreBackup(m.smallGroupBackup, record) }

// restoreBackup restores b, which may be nil or belong to an earlier NodeID, if the fault model allows that.
func (m *machine) restoreBackup(b *backup, record func()) {
	if b == nil {
		return
	}
	extent, isRetired := lossOfState, m.simulation.view.IsNodeRetired(b.finalNodeID)
	if b.joinToken != m.joinToken || isRetired {
		extent = lossOfNode
	}
	if !m.tryLosing(extent) {
		return
	}
	record()
	m.disk.Restore(b.Backup)
	m.joinToken, m.hasDamagedIdentity, m.hasRetiredImage = b.joinToken, false, isRetired
	for _, replicaID := range b.replicaIDs {
		// This also marks the replicas that had left their groups.
		if r := m.simulation.replicas[replicaID]; r != nil {
			r.lostStates = append(r.lostStates, raft.State{})
		}
	}
}
