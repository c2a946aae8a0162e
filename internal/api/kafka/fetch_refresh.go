package kafka

import (
	"slices"
	"time"
)

// planRefresh implements clientprofile.FetchRefreshed. It leaves in unconfirmedIndexes only the partitions
// to forward: those with a later leader than the client knows, to which it cannot be redirected. Once per
// handover.RefreshDelay it refuses one of them without a hint, which makes the client refresh its metadata.
func (f *fetch) planRefresh() {
	nodeID := f.connection.server.config.Cluster.GetNodeID()
	f.unconfirmedIndexes = slices.DeleteFunc(f.unconfirmedIndexes, func(index int) bool {
		source := &f.sources[index]
		return source.leader.NodeID == 0 || source.leader.NodeID == nodeID ||
			source.clientEpoch == noValue || source.clientEpoch >= getLeaderEpoch(source.leader) || f.tryRedirect(index)
	})
	if f.connection.handover.Poller.PlanRefresh(len(f.unconfirmedIndexes) > 0, f.startTime, time.Now()) {
		f.sources[f.unconfirmedIndexes[0]].omitsHint = true
		f.unconfirmedIndexes = f.unconfirmedIndexes[1:]
	}
}

// tryRedirect names the leader of the partition at index as its preferred read replica, if that has just been elected.
func (f *fetch) tryRedirect(index int) (isRedirected bool) {
	s, source := f.connection.server, &f.sources[index]
	node, exists := s.config.Cluster.GetView().GetNode(source.leader.NodeID)
	if !exists || source.checkEpoch(&f.targets[index]) != 0 || !s.leaderChanges.successions.MayRedirect(f.targets[index].groupID, time.Now()) {
		return false
	}
	source.preferredReplica = int32(node.BrokerID)
	return true
}
