package replica

// UnhealthyCounts counts the voters of a node that are in a state that should be brief.
// A learner is in both states for as long as its copy takes.
type UnhealthyCounts struct {
	LeaderlessCount int
	RecoveringCount int
}

// CountUnhealthyReplicas uses only local state, so it also works without a controller leader.
func (h *Host) CountUnhealthyReplicas() (counts UnhealthyCounts) {
	for _, r := range h.sortedReplicas {
		if !r.observed.configuration.IsVoter(r.assignment.ReplicaID) {
			continue
		}
		if r.observed.leader.NodeID == 0 {
			counts.LeaderlessCount++
		}
		if r.group.IsRecovering() {
			counts.RecoveringCount++
		}
	}
	return counts
}
