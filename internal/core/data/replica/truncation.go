package replica

import "github.com/churnlog/churnlog/internal/base/identity"

// IsSoleLogTruncated reports whether the node has a group's only voter, and damage may have removed
// the end of its log. That voter would reuse offsets, so it waits for a disaster recovery.
func (h *Host) IsSoleLogTruncated(groupID identity.GroupID) bool {
	r := h.replicas[groupID]
	return r != nil && r.group.IsRecovering() && r.storage.MayBeTruncated(r.group.GetTerm().GetGeneration()) &&
		len(r.group.GetConfiguration().Voters) == 1 && !r.group.GetConfiguration().IsJoint()
}
