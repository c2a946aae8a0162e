package kafka

import (
	"slices"
	"time"
)

// refreshDelay exceeds the time in which a node transfers all its leaders and the others learn of it.
const refreshDelay = 100 * time.Millisecond

// planRefresh implements fetchRefreshed. It leaves in unconfirmedIndexes only the partitions
// to forward: those with a later leader than the client knows. Once per refreshDelay it
// refuses one of them without a hint, which makes the client refresh its metadata.
func (f *fetch) planRefresh() {
	refreshTime, nodeID := &f.connection.handover.refreshTime, f.connection.server.config.Cluster.GetNodeID()
	f.unconfirmedIndexes = slices.DeleteFunc(f.unconfirmedIndexes, func(index int) bool {
		source := &f.sources[index]
		return source.leader.NodeID == 0 || source.leader.NodeID == nodeID ||
			source.clientEpoch == noValue || source.clientEpoch >= getLeaderEpoch(source.leader)
	})
	switch {
	case len(f.unconfirmedIndexes) == 0:
		*refreshTime = time.Time{}
	case refreshTime.IsZero():
		*refreshTime = time.Now().Add(refreshDelay)
	case !f.startTime.Before(*refreshTime):
		*refreshTime = f.startTime.Add(refreshDelay)
		f.sources[f.unconfirmedIndexes[0]].omitsHint = true
		f.unconfirmedIndexes = f.unconfirmedIndexes[1:]
	}
}
