package replica

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// IsLogTruncated reports whether the node's voter could win an election, although damage or a restore may have removed
// the end of its log and of all others. It would reuse offsets, so it waits for a disaster recovery.
func (h *Host) IsLogTruncated(groupID identity.GroupID) bool {
	r := h.replicas[groupID]
	if r == nil || !r.group.IsRecovering() {
		return false
	}
	if configuration := r.group.GetConfiguration(); len(configuration.Voters) == 1 && !configuration.IsJoint() {
		return r.storage.MayBeTruncated(r.group.GetTerm().GetGeneration()) || h.config.IsSoleReplicaOutdated(groupID)
	}
	// A majority has stored the term of every leader, and one of them would have refused the pre-vote.
	return r.configurationCheck.hasUnprovenQuorum && groupID != identity.ControllerGroupID && r.group.GetTerm() < h.config.GetKnownLeaderTerm(groupID)
}

// releaseDamagedWAL waits until all replicas have recovered. On a full disk they may need its space for that,
// so it then waits only until each has a leader, whose log holds the committed entries.
func (h *Host) releaseDamagedWAL() {
	isRecovering := func(r *replica) bool { return r.group.IsRecovering() }
	lacksLeader := func(r *replica) bool { return isRecovering(r) && !r.isFollowingLeader() }
	switch store := h.config.Store; {
	case h.nodeID == 0 || h.reconciliation != nil || h.maintenance.hasDeletedDamagedWAL:
	case !slices.ContainsFunc(h.sortedReplicas, isRecovering):
		h.maintenance.hasDeletedDamagedWAL = true
		store.DeleteDamagedWAL()
	case store.GetDiskLevel() >= storage.DiskFull && !slices.ContainsFunc(h.sortedReplicas, lacksLeader):
		store.DeleteDamagedRecords()
	}
}
