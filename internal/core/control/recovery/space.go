package recovery

import "github.com/churnlog/churnlog/internal/base/identity"

// markReplicasWithoutSpace sets lacksSpace on the replicas of each node that would exceed the disk limit
// if it copied all the leaderless groups in which it is behind.
func (s *survey) markReplicasWithoutSpace() {
	latest, hasLeader := map[identity.GroupID]Replica{}, map[identity.GroupID]bool{}
	for _, nodeID := range s.listAnsweringNodes() {
		for _, state := range s.answers[nodeID].Replicas {
			if compareLogs(state, latest[state.GroupID]) < 0 {
				latest[state.GroupID] = state
			}
			hasLeader[state.GroupID] = hasLeader[state.GroupID] || state.IsLeader
		}
	}
	for _, answer := range s.answers {
		usedBytes := answer.Disk.UsedBytes
		for _, state := range answer.Replicas {
			if best := latest[state.GroupID]; !hasLeader[state.GroupID] && compareLogs(best, state) < 0 {
				usedBytes += best.SizeBytes
			}
		}
		lacksSpace := answer.Disk.TotalBytes > 0 && 100*usedBytes >= int64(s.view.Settings.DiskLimitPercent)*answer.Disk.TotalBytes
		for index := range answer.Replicas {
			answer.Replicas[index].lacksSpace = lacksSpace
		}
	}
}
