package kafka

import (
	"slices"
	"time"
)

// planRefresh implements clientprofile.FetchRefreshed. It leaves in unconfirmedIndexes only the partitions
// to forward: those with a later leader than the client knows. Once per handover.RefreshDelay it
// refuses one of them without a hint, which makes the client refresh its metadata.
func (f *fetch) planRefresh() {
	nodeID := f.connection.server.config.Cluster.GetNodeID()
	f.unconfirmedIndexes = slices.DeleteFunc(f.unconfirmedIndexes, func(index int) bool {
		source := &f.sources[index]
		return source.leader.NodeID == 0 || source.leader.NodeID == nodeID ||
			source.clientEpoch == noValue || source.clientEpoch >= getLeaderEpoch(source.leader)
	})
	if f.connection.handover.Poller.PlanRefresh(len(f.unconfirmedIndexes) > 0, f.startTime, time.Now()) {
		f.sources[f.unconfirmedIndexes[0]].omitsHint = true
		f.unconfirmedIndexes = f.unconfirmedIndexes[1:]
	}
}
