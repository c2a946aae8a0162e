package simulation

import (
	"bytes"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// checkDurability is the promise that an acknowledged append is on a majority of the
// committed configuration, and stays so through crashes and membership changes.
const checkDurability = "durability"

// checkEntryIsDurable requires a committed entry in the synced bytes of a majority of each
// half of the committed configuration. It runs at the commit and at the acknowledgement.
func (s *simulation) checkEntryIsDurable(h *history, index raft.Index) {
	if _, exists := s.view.GetGroup(h.groupID); !exists {
		return
	}
	for _, voters := range [][]identity.Member{h.configuration.Voters, h.configuration.OutgoingVoters} {
		if holders := s.listHolders(voters, h, index); len(voters) > 0 && 2*len(holders) <= len(voters) {
			reportViolation(checkDurability, "entry %d of group %d is durable on %v, which is no majority of %v", index, h.groupID, holders, voters)
		}
	}
}

// listHolders returns those of voters that have synced the committed entry at index.
func (s *simulation) listHolders(voters []identity.Member, h *history, index raft.Index) []identity.Member {
	entry := &h.getCommit(index).Entry
	return slices.DeleteFunc(slices.Clone(voters), func(voter identity.Member) bool { return !s.hasDurableEntry(voter, entry) })
}

// hasDurableEntry also counts a voter that had synced entry when a fault took its state,
// until it recovers. No protocol can prevent that, so the fault model limits it to a minority.
func (s *simulation) hasDurableEntry(voter identity.Member, entry *raft.Entry) bool {
	r := s.replicas[voter.ReplicaID]
	if r == nil {
		return false
	}
	if m := s.findMachine(voter.NodeID); s.copyPair.includes(m) {
		return s.copyPair.hasDurableEntry(voter.ReplicaID, entry)
	} else if m != nil {
		stored := m.disk.readDurableState(voter.ReplicaID)
		if stored.State.Checkpoint.Position.Index != r.verifiedIndex {
			s.checkDurableCheckpoint(r, m, &stored)
		}
		if hasEntry(&stored.State, entry) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(r.lostStates, r.copyStates), func(state raft.State) bool { return hasEntry(&state, entry) })
}

func hasEntry(state *raft.State, entry *raft.Entry) bool {
	checkpointIndex := state.Checkpoint.Position.Index
	if entry.Index <= checkpointIndex {
		return true
	}
	offset := int(entry.Index - checkpointIndex - 1)
	return offset < len(state.Entries) && isSameEntry(&state.Entries[offset], entry)
}

func isSameEntry(left, right *raft.Entry) bool {
	return left.Index == right.Index && left.Term == right.Term && left.Kind == right.Kind && bytes.Equal(left.Data, right.Data)
}

// checkDurableCheckpoint requires that a synced checkpoint really replaces its entries:
// its state is correct, and the synced bytes of its segments hold every retained record.
func (s *simulation) checkDurableCheckpoint(r *replicaRecord, m *machine, stored *storage.Stored) {
	if stored.State.Checkpoint.Position.Index < r.verifiedIndex {
		r.verifiedOffset = 0
	}
	if r.verifiedIndex = stored.State.Checkpoint.Position.Index; r.verifiedIndex == 0 {
		return
	}
	s.addCount(countCheckpoint)
	r.checkCheckpoint(&stored.State.Checkpoint, stored.MachineState)
	if _, isPartition := r.history.reference.(*partition.Machine); !isPartition {
		return
	}
	machine := s.newDetachedPartition(m.disk.NewDurableView(), getReplicaDirectory(r.member.ReplicaID))
	err := machine.Restore(stored.MachineState)
	if err == nil {
		offsets := machine.GetOffsets()
		if getEndedRewriteID(machine) > 0 { // a rewrite may have replaced verified segments
			r.verifiedOffset = 0
		}
		offsets.Start, r.verifiedOffset = max(offsets.Start, r.verifiedOffset), offsets.End
		err = s.compareRecords(r, machine, offsets)
	}
	if err != nil {
		reportViolation(checkDurability, "synced checkpoint %d of replica %v of group %d: %v", r.verifiedIndex, r.member, r.history.groupID, err)
	}
}

// auditDurability repeats the check for the end of every log, and for the files of one
// random voter, since a checkpoint, a recycled WAL file or an unlink could undo it.
func (s *simulation) auditDurability() {
	groups := slices.Collect(s.view.Groups())
	if r := s.replicas[chooseOne(s.random, chooseOne(s.random, groups...).Voters...).ReplicaID]; r != nil {
		r.verifiedIndex, r.verifiedOffset = 0, 0
	}
	for _, group := range groups {
		if h := s.histories[group.ID]; h != nil && h.getLastIndex() > 1 {
			s.checkEntryIsDurable(h, h.getLastIndex())
		}
	}
}
