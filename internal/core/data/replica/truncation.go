package replica

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// IsSoleLogTruncated reports whether the node has a group's only voter, and damage or a restore may have removed
// the end of its log. That voter would reuse offsets, so it waits for a disaster recovery.
func (h *Host) IsSoleLogTruncated(groupID identity.GroupID) bool {
	r := h.replicas[groupID]
	return r != nil && r.group.IsRecovering() && len(r.group.GetConfiguration().Voters) == 1 && !r.group.GetConfiguration().IsJoint() &&
		(r.storage.MayBeTruncated(r.group.GetTerm().GetGeneration()) || h.config.IsSoleReplicaOutdated(groupID))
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
