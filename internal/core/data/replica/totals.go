package replica

// UnhealthyCounts counts the voters of a node that are in a state that should be brief.
// A learner is in both states for as long as its copy takes.
type UnhealthyCounts struct {
	LeaderlessCount int
	RecoveringCount int
}

// CountUnhealthyReplicas uses only local state, so it also works without a controller leader.
func (h *Host) CountUnhealthyReplicas() UnhealthyCounts {
	return UnhealthyCounts{LeaderlessCount: int(h.totals.leaderlessCount), RecoveringCount: int(h.totals.recoveringCount)}
}

// totals are sums over the open replicas, or the part of one.
type totals struct {
	storedBytes                                                   int64
	leaderCount, throttledCount, leaderlessCount, recoveringCount int32
}

// setTotals replaces the replica's part of Host.totals.
func (r *replica) setTotals(part totals) {
	sum := &r.host.totals
	sum.storedBytes += part.storedBytes - r.totals.storedBytes
	sum.leaderCount += part.leaderCount - r.totals.leaderCount
	sum.throttledCount += part.throttledCount - r.totals.throttledCount
	sum.leaderlessCount += part.leaderlessCount - r.totals.leaderlessCount
	sum.recoveringCount += part.recoveringCount - r.totals.recoveringCount
	r.totals = part
}

func (r *replica) updateTotals() {
	if !r.isClosed {
		r.setTotals(r.computeTotals())
	}
}

func (r *replica) computeTotals() totals {
	part := totals{storedBytes: r.sizeBytes}
	if r.isLeader() {
		part.leaderCount = 1
	}
	if r.throttle.HasTarget() && r.throttle.GetLimit(r.findMoveTarget()) > 0 {
		part.throttledCount = 1
	}
	isLeaderless, isRecovering := r.observed.leader.NodeID == 0, r.group.IsRecovering()
	if (isLeaderless || isRecovering) && r.observed.configuration.IsVoter(r.assignment.ReplicaID) {
		if isLeaderless {
			part.leaderlessCount = 1
		}
		if isRecovering {
			part.recoveringCount = 1
		}
	}
	return part
}
