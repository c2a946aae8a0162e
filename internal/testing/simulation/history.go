package simulation

import (
	"log/slog"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/deletion"
)

// history is everything that one group has committed. An entry is committed from the
// moment at which the first replica applies it.
type history struct {
	groupID identity.GroupID
	// topicID outlasts the group's row, because a group that is retired without a seal can still commit.
	topicID identity.Token
	// commits starts at index 1, the initial checkpoint.
	commits       []commit
	configuration raft.Configuration
	// reference applies each entry once and never restarts.
	reference statemachine.Machine
	records   recordModel
	deletions deletion.Permission
	// uploadedOffset is the highest end offset of a committed remote segment, or 0.
	uploadedOffset int64

	leaders map[raft.Term]*raft.Group
	votes   map[vote]voteProof
}

type commit struct {
	raft.Entry
	// leaderTerm is the term in which the entry was committed.
	leaderTerm    raft.Term
	configuration raft.Configuration
	snapshot      statemachine.Snapshot // of the reference, after the entry
}

func (h *history) getLastIndex() raft.Index { return raft.Index(len(h.commits)) }

func (h *history) getCommit(index raft.Index) *commit { return &h.commits[index-1] }

func (s *simulation) findOrAddHistory(groupID identity.GroupID) *history {
	if s.histories[groupID] == nil {
		h := &history{groupID: groupID, leaders: map[raft.Term]*raft.Group{}, votes: map[vote]voteProof{}}
		if groupID == identity.ControllerGroupID {
			h.reference = metadata.NewMachine(s.handleViewChange)
		} else {
			group, _ := s.view.GetGroup(groupID)
			h.topicID, h.reference = group.TopicID, s.newDetachedPartition(vfstest.New(), replicasDirectory)
		}
		s.histories[groupID] = h
	}
	return s.histories[groupID]
}

// newDetachedPartition returns a machine that belongs to no node and never writes a file.
func (s *simulation) newDetachedPartition(fileSystem vfs.FS, directory string) *partition.Machine {
	return partition.NewMachine(partition.Config{Segments: s.newDetachedStore(fileSystem), Directory: directory})
}

func (s *simulation) newDetachedStore(fileSystem vfs.FS) *segment.Store {
	scheduler := s.simulator.NewProcess()
	scheduler.Kill()
	return segment.NewStore(segment.Config{FS: fileSystem, FileQueue: scheduler.NewQueue(""), Logger: slog.New(slog.DiscardHandler)})
}

// recordInitialState begins the history with the checkpoint that the first replica installs.
func (h *history) recordInitialState(checkpoint *raft.Checkpoint, machine statemachine.Machine) {
	h.configuration = checkpoint.Configuration
	if err := h.reference.Restore(machine.TakeSnapshot().State()); err != nil {
		reportViolation(checkOrder, "restore the initial state of group %d: %v", h.groupID, err)
	}
	h.appendCommit(raft.Entry{Index: 1, Term: checkpoint.Position.Term}, checkpoint.Position.Term)
}

func (h *history) appendCommit(entry raft.Entry, leaderTerm raft.Term) {
	h.commits = append(h.commits, commit{entry, leaderTerm, h.configuration, h.reference.TakeSnapshot()})
}

// recordCommit extends the history with an entry that r is the first to apply.
func (s *simulation) recordCommit(r *replicaRecord, entry raft.Entry) {
	s.addCount(countCommit)
	h := r.history
	switch entry.Kind {
	case raft.EntryCommand:
		wasSealed := h.reference.IsSealed()
		h.reference.Apply(uint64(entry.Term), entry.Data)
		for _, w := range s.workloads {
			w.observeCommand(h, entry, wasSealed)
		}
	case raft.EntryConfiguration:
		next, err := codec.Unmarshal[raft.Configuration](entry.Data)
		if err != nil {
			reportViolation(checkMembership, "decode entry %d of group %d: %v", entry.Index, h.groupID, err)
		}
		s.logger.Info("committed a configuration", "group", h.groupID, "index", entry.Index, "configuration", next)
		s.checkConfigurationChange(h, next)
		h.configuration = next
		s.checkFullCopies(h)
	case raft.EntryNoOp, raft.EntryRecovery:
	}
	h.appendCommit(entry, r.group.GetTerm())
}

func (s *simulation) handleViewChange(view *metadata.View, delta *metadata.Delta) {
	s.checkMaintenance(view)
	previous := s.view
	s.view = view
	s.recordRetentionLimits()
	if delta == nil {
		return
	}
	s.logger.Info("committed metadata", "delta", delta)
	s.checkSettingsChanges(previous)
	s.hideRetentionRemoval(previous)
	s.counts[countRetiredNode] += uint64(len(delta.DeletedNodes))
	for _, group := range delta.Groups {
		if group.Kind == statemachine.KindCoordinator && s.histories[group.ID] == nil {
			s.findOrAddHistory(group.ID).reference = coordinator.NewMachine(nil)
		}
		s.checkGroupRow(group)
		if group.Move.Version == view.Version && group.MoveReason == metadata.ReasonRepair {
			s.addCount(countRepairMove)
		}
	}
	for _, groupID := range delta.DeletedGroups {
		group, _ := previous.GetGroup(groupID)
		s.checkGroupDeletion(group)
	}
	for _, nodeID := range delta.DeletedNodes {
		s.checkNodeRetirement(nodeID)
	}
	for _, w := range s.workloads {
		w.observeView(previous, delta)
	}
}
