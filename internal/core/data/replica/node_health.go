package replica

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// maxResignationDelay is the round trip up to which followers wait for a delayed leader to resign.
const maxResignationDelay = 3 * health.MaxRoundTripTime

// stalledCandidacyDelay is how long after its holdDeadline a replica on a stalled disk leaves elections to the others.
const stalledCandidacyDelay = 2 * time.Second

// crashHistory detects a peer that crashes whenever it leads. The peer cannot count that across its restarts,
// and neither can the controller, which it may lead.
type crashHistory struct {
	// Until transferDeadline, the peer may have received a leadership from this node without having announced it.
	transferDeadline time.Time
	// wasLeadingAtLinkLoss is false for a peer that had announced its exit.
	wasLeadingAtLinkLoss bool
	crashBackoff         health.LossBackoff
}

// recordRestart is called at the first link to a new process of a peer.
func (h *Host) recordRestart(nodeID identity.NodeID, p *peer, now time.Time) {
	if !p.wasLeadingAtLinkLoss {
		return
	}
	if p.crashBackoff.RecordLoss(now); p.crashBackoff.IsActive(now) {
		h.config.Logger.Warn("a peer has repeatedly crashed as a leader: delaying the return of its leaderships",
			"peer_node_id", nodeID, "backoff", p.crashBackoff.GetDuration())
	}
}

func (h *Host) isInCrashBackoff(nodeID identity.NodeID) bool {
	p := h.peers[nodeID]
	return p != nil && p.crashBackoff.IsActive(h.config.Loop.Now())
}

// sampleDisk ends a window of the health monitor.
func (h *Host) sampleDisk(now time.Time) {
	monitor, wal := h.config.Health, h.config.Store.GetStats().WAL
	disk := health.DiskSample{
		SyncCount: wal.SyncCount, SyncDuration: wal.SyncDuration,
		StallTime: h.config.Store.MeasureStall(), IsFaulty: h.config.IsDiskFaulty(),
	}
	hadFault := monitor.HasRecentDiskFault()
	if monitor.FinishWindow(disk, now); monitor.HasRecentDiskFault() && !hadFault {
		h.config.Logger.Warn("the disk is stalled or faulty: handing over leadership", "stall_time", disk.StallTime, "is_faulty", disk.IsFaulty)
	}
}

// getHealth returns the health of this node or of a peer.
func (h *Host) getHealth(nodeID identity.NodeID) health.State {
	if nodeID == h.nodeID {
		return h.config.Health.GetLocalState()
	}
	state := h.config.Health.GetPeerState(nodeID, h.config.Loop.Now())
	if p := h.peers[nodeID]; p != nil {
		state = max(state, p.announcedHealth)
	}
	if h.isInCrashBackoff(nodeID) {
		state = max(state, health.Flapping)
	}
	return state
}

// isPreferredLeaderDegraded ignores a brief disk fault, for which the controller has no verdict.
func (r *replica) isPreferredLeaderDegraded() bool {
	nodeID := r.assignment.PreferredLeader
	return r.host.config.Health.GetState(nodeID).IsDegraded() || r.host.getHealth(nodeID) == health.Slow || r.host.isInCrashBackoff(nodeID) ||
		(ledPartition{r}).avoidsPreferredLeader()
}

// isQuorumDelayed reports whether this leader is the cause of delay on the links of every quorum.
// Otherwise it could win the election that follows its resignation.
func (r *replica) isQuorumDelayed(now time.Time) bool {
	monitor := r.host.config.Health
	return monitor.GetLocalState() == health.Delayed && !r.group.HasHealthyQuorum(func(nodeID identity.NodeID) bool {
		return monitor.GetRoundTripTime(nodeID, now) < health.MaxRoundTripTime
	})
}

// suspectDelayedLeader makes the followers of a delayed node elect another leader, if the voters that have not
// failed are a quorum. The node would resign, but its verdict or its resignation may wait behind a backlog.
func (h *Host) suspectDelayedLeader(nodeID identity.NodeID, p *peer, now time.Time) {
	if h.config.Health.GetState(nodeID) != health.Delayed || p.roundTrip.duration < maxResignationDelay {
		return
	}
	isWorking := func(voterID identity.NodeID) bool { return !h.getHealth(voterID).IsFailed() }
	for r := range h.iterateSharedReplicas(p) {
		if r.observed.leader == (Leader{NodeID: nodeID, Term: r.group.GetTerm()}) && isWorking(h.nodeID) && r.group.ReachesQuorumOf(isWorking) {
			r.group.SuspectLeader(now)
			r.markReady()
		}
	}
}

// selectSources removes the followers on failed nodes from the sources of a catch-up. The last source is the leader.
func (h *Host) selectSources(sources []identity.Member) []identity.Member {
	return slices.DeleteFunc(slices.Clone(sources), func(source identity.Member) bool {
		return source != sources[len(sources)-1] && h.getHealth(source.NodeID).IsFailed()
	})
}

func (h *Host) isDiskStalled() bool { return h.config.Health.GetDiskState() == health.DiskStalled }

// isUnwinnablePreVote reports whether message would start an election in which this node may be unable to
// store its own vote, and that would take the votes which another candidate needs. If no other voter wins
// within stalledCandidacyDelay, this log may be the only one that can, so only a stalled WAL counts then.
func (r *replica) isUnwinnablePreVote(message *raft.Message) bool {
	h := r.host
	if message.Kind != raft.MessagePreVote || !h.isDiskStalled() {
		return false
	}
	isOverdue := !r.holdDeadline.IsZero() && h.config.Loop.Now().Sub(r.holdDeadline) > stalledCandidacyDelay
	return !isOverdue || h.config.Store.MeasureCommitStall() > h.limits.Election.Initial
}
