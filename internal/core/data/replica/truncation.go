package replica

import "github.com/churnlog/churnlog/internal/base/identity"

// IsSoleLogTruncated reports whether the node has a group's only voter, and damage or a restore may have removed
// the end of its log. That voter would reuse offsets, so it waits for a disaster recovery.
func (h *Host) IsSoleLogTruncated(groupID identity.GroupID) bool {
	r := h.replicas[groupID]
	return r != nil && r.group.IsRecovering() && len(r.group.GetConfiguration().Voters) == 1 && !r.group.GetConfiguration().IsJoint() &&
		(r.storage.MayBeTruncated(r.group.GetTerm().GetGeneration()) || h.config.IsSoleReplicaOutdated(groupID))
}
