package replica

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// A leader protects the disks of its group with two rules, from the levels in heartbeats:
//
//  1. It takes a client's command only if it and a quorum of voters are below DiskFull.
//  2. It sends no command to a follower at DiskExhausted while it has a quorum without those.
//
// So an exhausted disk receives commands only from groups whose logs have stopped
// growing, and every entry in a log can still commit, as elections and retention require.
// The controller group is exempt, because it is small and freeing space depends on it.
// For shards of consumer groups, which have no files, rule 1 starts only at DiskExhausted.

// ErrDiskFull marks a proposal that had no effect because its group is short of disk space.
var ErrDiskFull = errcode.NewRetryable("disk_full", "too few replicas have free disk space")

// GetDiskLevel returns the last known level of a node's disk. It is DiskNormal for a node that shares no group with this one.
func (h *Host) GetDiskLevel(nodeID identity.NodeID) storage.DiskLevel {
	if nodeID == h.nodeID {
		return h.config.Store.GetDiskLevel()
	}
	return h.disks.getPeerLevel(nodeID)
}

// diskLevels has the levels of this node and its peers.
type diskLevels struct {
	store *storage.Store
	peers map[identity.NodeID]*peer
	// fullPeerCount is the number of peers whose level is at least DiskFull.
	fullPeerCount int
}

func (d *diskLevels) getPeerLevel(nodeID identity.NodeID) storage.DiskLevel {
	if d.fullPeerCount > 0 {
		if p := d.peers[nodeID]; p != nil {
			return p.diskLevel
		}
	}
	return storage.DiskNormal
}

func (d *diskLevels) setPeerLevel(p *peer, level storage.DiskLevel) {
	if p.diskLevel >= storage.DiskFull {
		d.fullPeerCount--
	}
	if p.diskLevel = level; level >= storage.DiskFull {
		d.fullPeerCount++
	}
}

// announceDiskLevel does not wait for the periodic heartbeat, until which leaders would keep filling the disk.
func (h *Host) announceDiskLevel() {
	if level := h.config.Store.GetDiskLevel(); level != h.announcedDiskLevel {
		h.announcedDiskLevel = level
		h.config.Transport.SendHeartbeats()
	}
}

// spaceReservation counts the entries from leaders that a measurement of the disk may not include.
type spaceReservation struct {
	usage      vfs.Usage
	entryBytes int64
	// The entries before usage count until earlierDeadline, because their writes may have followed it.
	earlierBytes    int64
	earlierDeadline time.Time
}

// reserveDiskSpace reports whether a follower can take entries before the disk is measured again. Each is written twice,
// and a WAL commit that does not fit blocks the checkpoints that would free space. Small entries, such as trims, always pass.
func (h *Host) reserveDiskSpace(entries []raft.Entry) bool {
	const maxExemptBytes, maxWriteDelay = 4 << 10, time.Second
	var entryBytes int64
	for index := range entries {
		entryBytes += int64(len(entries[index].Data))
	}
	if entryBytes <= maxExemptBytes {
		return true
	}
	reserved, usage, now := &h.spaceReservation, h.config.Store.GetUsage(), h.config.Loop.Now()
	if usage != reserved.usage {
		*reserved = spaceReservation{usage: usage, earlierBytes: reserved.entryBytes, earlierDeadline: reserved.earlierDeadline}
	}
	if now.After(reserved.earlierDeadline) {
		reserved.earlierBytes = 0
	}
	pendingBytes := reserved.earlierBytes + reserved.entryBytes + h.config.Store.GetQueuedBytes() + h.config.GetUnwrittenBytes()
	if pendingBytes > maxExemptBytes && usage.TotalBytes > 0 && pendingBytes+entryBytes > usage.AvailableBytes/2 {
		return false
	}
	reserved.entryBytes, reserved.earlierDeadline = reserved.entryBytes+entryBytes, now.Add(maxWriteDelay)
	return true
}

// spaceRules applies the two rules to one group.
type spaceRules struct {
	levels *diskLevels
	group  *raft.Group
	kind   statemachine.Kind
}

func (s spaceRules) isDiskLimited() bool { return s.kind != statemachine.KindMetadata }

// getRefusalLevel returns the level at which rule 1 applies.
func (s spaceRules) getRefusalLevel() storage.DiskLevel {
	if s.kind == statemachine.KindCoordinator {
		return storage.DiskExhausted
	}
	return storage.DiskFull
}

// isLocalDiskFull reports whether this node's disk keeps the replica from taking commands.
func (s spaceRules) isLocalDiskFull() bool {
	return s.levels.store.GetDiskLevel() >= s.getRefusalLevel() && s.isDiskLimited()
}

// isOutOfSpace applies rule 1.
func (s spaceRules) isOutOfSpace(peerIDs []identity.NodeID) bool {
	isFull := func(nodeID identity.NodeID) bool { return s.levels.getPeerLevel(nodeID) >= s.getRefusalLevel() }
	return s.isLocalDiskFull() ||
		s.levels.fullPeerCount > 0 && s.isDiskLimited() && slices.ContainsFunc(peerIDs, isFull) && !s.hasQuorumBelow(s.getRefusalLevel())
}

// isWithholdingFrom applies rule 2.
func (s spaceRules) isWithholdingFrom(nodeID identity.NodeID) bool {
	return s.levels.getPeerLevel(nodeID) >= storage.DiskExhausted && s.isDiskLimited() && s.hasQuorumBelow(storage.DiskExhausted)
}

// isWithheld reports whether rule 2 drops message. Raft repeats it with backoff, like any lost one.
func (s spaceRules) isWithheld(message *raft.Message) bool {
	isCommand := func(entry raft.Entry) bool { return entry.Kind == raft.EntryCommand }
	return s.isWithholdingFrom(message.To.NodeID) && slices.ContainsFunc(message.Entries, isCommand)
}

// hasQuorumBelow reports whether the leader can commit with the healthy followers whose disks are below level.
func (s spaceRules) hasQuorumBelow(level storage.DiskLevel) bool {
	return s.group.HasHealthyQuorum(func(nodeID identity.NodeID) bool { return s.levels.getPeerLevel(nodeID) < level })
}
