package forward

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// Watch calls notify at least once if the result of a successful read may be outdated:
// its group has applied an entry or changed its leader, or the leader is unreachable.
// notify must not block or call the Router. The caller must call stop.
func (r *Router) Watch(reads []Read, notify func()) (stop func()) {
	groupsByNode := map[identity.NodeID][]watchedGroup{}
	for index := range reads {
		if read := &reads[index]; read.Err == nil {
			nodeID := read.destination.nodeID
			groupsByNode[nodeID] = append(groupsByNode[nodeID], watchedGroup{read.GroupID, read.Leader, read.AppliedIndex})
		}
	}
	var stopFunctions []func()
	for _, nodeID := range slices.Sorted(maps.Keys(groupsByNode)) {
		stopFunctions = append(stopFunctions, r.watchNode(nodeID, groupsByNode[nodeID], notify))
	}
	return func() {
		for _, stopWatch := range stopFunctions {
			stopWatch()
		}
	}
}

func (r *Router) watchNode(nodeID identity.NodeID, groups []watchedGroup, notify func()) (stop func()) {
	if r.isLocal(nodeID) {
		return watchHost(r.config.Host, groups, notify).Stop
	}
	c := r.ensureChannel(nodeID)
	callID := startCall(c, messageWatch, groups, nil, func(struct{}, error) { notify() })
	return func() { c.cancelCall(callID) }
}

func watchHost(host *replica.Host, groups []watchedGroup, notify func()) *replica.Watch {
	reads := make([]replica.Read, len(groups))
	for index, group := range groups {
		reads[index] = replica.Read{GroupID: group.GroupID, Leader: group.Leader, AppliedIndex: group.AppliedIndex}
	}
	return host.Watch(reads, notify)
}
