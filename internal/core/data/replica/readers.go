package replica

import "github.com/churnlog/churnlog/internal/base/identity"

// This file has what a leader does for the clients that read from its followers; see package zoneread.

// ExpediteCommits is raft.Group.ExpediteCommits.
func (h *Host) ExpediteCommits(groupID identity.GroupID, nodeID identity.NodeID) {
	if r := h.replicas[groupID]; r != nil && r.group.ExpediteCommits(nodeID) {
		r.markReady()
	}
}

// RenewTerm is raft.Group.RenewTerm. A leader that is about to hand over leaves the new term to its successor.
func (h *Host) RenewTerm(groupID identity.GroupID) (isStarted bool) {
	r, now := h.replicas[groupID], h.config.Loop.Now()
	isWorking := func(nodeID identity.NodeID) bool { return !h.getHealth(nodeID).IsFailed() }
	if r == nil || r.mustYield() || !r.group.RenewTerm(isWorking, now) {
		return false
	}
	r.leadership.nextTransferAt = now.Add(transferRetryInterval) // the end of this leadership is no loss
	r.markReady()
	return true
}
