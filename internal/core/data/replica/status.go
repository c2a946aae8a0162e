package replica

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/stall"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Leader is the node that leads a group in a term.
type Leader struct {
	// NodeID is 0 if the leader of Term is unknown.
	NodeID identity.NodeID `cbor:"1,keyasint"`
	Term   raft.Term       `cbor:"2,keyasint"`
}

// Status describes one replica as of the last iteration.
type Status struct {
	GroupID      identity.GroupID
	ReplicaID    identity.ReplicaID
	Role         raft.Role
	IsRecovering bool
	CanCampaign  bool
	// IsServing is set on a leader that has applied an entry of its term.
	IsServing bool
	// IsTransferring is set on a leader that holds proposals for a leader transfer.
	IsTransferring bool
	IsSealed       bool
	Term           raft.Term
	// AssignedGeneration is ahead of that of Term while the replica is frozen.
	AssignedGeneration raft.Generation
	Leader             Leader
	// Configuration is the latest one in the log.
	Configuration          raft.Configuration
	CommittedConfiguration raft.Configuration
	LastPosition           raft.Position
	CommittedPosition      raft.Position
	AppliedIndex           raft.Index
	// ApplySequence orders the replicas of a Host by their last applied entry. It is 0 before the first one.
	ApplySequence uint64
	// HealthyVoterCount is, on a leader, the number of voters that are reachable,
	// caught up and not recovering.
	HealthyVoterCount int
	// IsPreferredLeaderDegraded is set while the health of the preferred leader is degraded, or it stalls more than this node.
	IsPreferredLeaderDegraded bool
	// IsOutOfSpace is set on a leader that refuses commands with ErrDiskFull.
	IsOutOfSpace bool
	// IsRetentionPaused is set on a leader whose deletions the controller has not confirmed for several seconds.
	IsRetentionPaused bool
	// SizeBytes is the size of the machine's files.
	SizeBytes int64
	// AppliedBytes counts the bytes of the commands that this process has applied, except for background work.
	AppliedBytes int64
	Machine      statemachine.Machine
}

// Stats are the totals of a Host. The counts of events start at zero with the process.
type Stats struct {
	ReplicaCount int
	LeaderCount  int
	// PeerCount is the number of other nodes with which the node shares a group.
	PeerCount int
	// LogBytes is the size of the Raft entries in memory, and StoredBytes that of the state machines.
	LogBytes, StoredBytes int64
	// ThrottledGroupCount is the number of leaders that limit their append rate for a catch-up.
	ThrottledGroupCount int
	// IsDiskDegraded means that the node avoids leadership because its disk was recently stalled or faulty.
	IsDiskDegraded bool
	// IsSlow means that the node avoids leadership because its round trips or syncs are much longer than those of other nodes.
	IsSlow bool
	Stalls stall.Stats

	ProposalCount       uint64
	FailedProposalCount uint64
	AppliedEntryCount   uint64
	ReadRoundCount      uint64
	ReadProbeCount      uint64
	ElectionWinCount    uint64
	LeaderTransferCount uint64
	// ForkCount counts the times that lanes have run in parallel.
	ForkCount uint64
	// MaintenanceVisitCount counts the periodic visits of replicas.
	MaintenanceVisitCount uint64
	// AppendCount counts the committed proposals of partitions.
	AppendCount uint64
	// AppendQueueTime is the total time that those waited
	// for their admission, and AppendServiceTime the total from there to their commit.
	AppendQueueTime, AppendServiceTime time.Duration
	// StaleMessageCount counts messages that named an earlier incarnation or session.
	StaleMessageCount uint64
	// AppendRejectionCount counts the responses sent for appends that did not match the log.
	AppendRejectionCount uint64
	// DroppedMessageCount counts messages for which there was no link, room or replica.
	DroppedMessageCount uint64
}

// GetStatus returns the status of this node's replica of a group, if it has one.
func (h *Host) GetStatus(groupID identity.GroupID) (Status, bool) {
	r := h.replicas[groupID]
	if r == nil {
		return Status{}, false
	}
	return r.getStatus(), true
}

// ListStatuses returns the status of every replica, ordered by GroupID.
func (h *Host) ListStatuses() []Status {
	statuses := make([]Status, len(h.sortedReplicas))
	for index, r := range h.sortedReplicas {
		statuses[index] = r.getStatus()
	}
	return statuses
}

func (r *replica) getStatus() Status {
	return Status{
		GroupID:                   r.assignment.GroupID,
		ReplicaID:                 r.assignment.ReplicaID,
		Role:                      r.group.GetRole(),
		IsRecovering:              r.group.IsRecovering(),
		IsServing:                 r.observed.isServing,
		IsTransferring:            r.group.IsTransferring(),
		IsSealed:                  r.observed.isSealed,
		Term:                      r.observed.leader.Term,
		Leader:                    r.observed.leader,
		Configuration:             r.observed.configuration,
		CommittedConfiguration:    r.observed.committedConfiguration,
		LastPosition:              r.group.GetLastPosition(),
		CommittedPosition:         r.group.GetCommittedPosition(),
		CanCampaign:               r.group.CanCampaign(),
		AssignedGeneration:        r.getAssignedGeneration(),
		AppliedIndex:              r.appliedIndex,
		ApplySequence:             r.applySequence,
		HealthyVoterCount:         r.observed.healthyVoterCount,
		IsPreferredLeaderDegraded: r.isPreferredLeaderDegraded(),
		IsOutOfSpace:              r.isLeader() && r.space.isOutOfSpace(r.peerIDs),
		IsRetentionPaused:         r.tasks.isRetentionPaused(),
		SizeBytes:                 r.sizeBytes,
		AppliedBytes:              r.appliedBytes,
		Machine:                   r.machine,
	}
}

// ListFollowers returns the progress of the other members of a group that this node leads.
func (h *Host) ListFollowers(groupID identity.GroupID) []raft.FollowerStatus {
	r := h.replicas[groupID]
	if r == nil {
		return nil
	}
	return slices.Collect(r.group.Followers())
}

// ListUnappliedEntries returns the rest of a replica's log, committed or not. The result is valid until the log changes.
func (h *Host) ListUnappliedEntries(groupID identity.GroupID) []raft.Entry {
	r := h.replicas[groupID]
	if r == nil {
		return nil
	}
	return r.group.GetEntriesAfter(r.appliedIndex)
}

// GetMetadataBytes returns the encoded size of the Raft state that a replica
// persists besides its entries, or 0 if the node has no replica of the group.
func (h *Host) GetMetadataBytes(groupID identity.GroupID) int {
	r := h.replicas[groupID]
	if r == nil {
		return 0
	}
	state := r.group.CaptureState()
	var encoded codec.Gather
	raft.AppendWrite(&encoded, &raft.Write{HardState: state.HardState, HasHardState: true, Checkpoint: &state.Checkpoint})
	return encoded.Len()
}

// GetStats returns the current totals.
func (h *Host) GetStats() Stats {
	stats := h.stats
	stats.ReplicaCount, stats.PeerCount, stats.LogBytes = len(h.sortedReplicas), len(h.peers), h.tail.logBytes
	stats.StoredBytes, stats.LeaderCount, stats.ThrottledGroupCount = h.totals.storedBytes, int(h.totals.leaderCount), int(h.totals.throttledCount)
	state := h.config.Health.GetState(h.nodeID)
	stats.IsDiskDegraded = h.config.Health.HasRecentDiskFault()
	stats.IsSlow = state == health.Slow || state == health.DiskSlow || state == health.Delayed
	stats.Stalls = h.stalls.GetStats()
	return stats
}
