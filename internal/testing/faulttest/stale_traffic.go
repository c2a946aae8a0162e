package faulttest

import (
	"sync"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
)

// groupRejoin is the traffic of a node's new replica in a group in which it had another.
type groupRejoin struct {
	// The sender and the term of the latest append to the new replica.
	leaderEndpoint int
	term           raft.Term
	isCatchingUp   bool // that append was a catch-up request

	// staleCounts has, by endpoint, the acknowledgements of the earlier replica that a
	// leader received in their own term, after its first append to the new replica.
	staleCounts map[int]int
	// A replica rejects catch-up requests for as long as it copies files, so those
	// rejections depend on the size of the group and are counted separately.
	appendRejectionCount, catchUpRejectionCount int
}

// rejoinObserver derives the rejoins of one node from the Raft messages, so its counts
// do not depend on what the nodes report. It implements relay.Observer.
type rejoinObserver struct {
	mutex             sync.Mutex
	endpoint          int
	earlierReplicaIDs map[identity.GroupID]identity.ReplicaID
	rejoins           map[identity.GroupID]*groupRejoin
}

func (o *rejoinObserver) startRound(endpoint int, replicaIDs map[identity.GroupID]identity.ReplicaID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endpoint, o.earlierReplicaIDs, o.rejoins = endpoint, replicaIDs, map[identity.GroupID]*groupRejoin{}
}

func (o *rejoinObserver) finishRound() map[identity.GroupID]*groupRejoin {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	rejoins := o.rejoins
	o.earlierReplicaIDs, o.rejoins = nil, nil
	return rejoins
}

func (o *rejoinObserver) isNewReplica(endpoint int, groupID identity.GroupID, replicaID identity.ReplicaID) bool {
	earlierReplicaID, wasMember := o.earlierReplicaIDs[groupID]
	return endpoint == o.endpoint && wasMember && replicaID > earlierReplicaID
}

func (o *rejoinObserver) ObserveSend(route proxy.Route, message *raft.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	rejoin := o.rejoins[message.GroupID]
	isAppend := message.Kind == raft.MessageAppend || message.Kind == raft.MessageCatchUp
	isRejection := message.Kind == raft.MessageAppendResponse && message.IsRejected
	switch {
	case isAppend && o.isNewReplica(route.Destination, message.GroupID, message.To.ReplicaID):
		if rejoin == nil {
			rejoin = &groupRejoin{staleCounts: map[int]int{}}
			o.rejoins[message.GroupID] = rejoin
		}
		rejoin.leaderEndpoint, rejoin.term, rejoin.isCatchingUp = route.Source, message.Term, message.Kind == raft.MessageCatchUp
	case isRejection && rejoin != nil && o.isNewReplica(route.Source, message.GroupID, message.From.ReplicaID):
		if rejoin.isCatchingUp {
			rejoin.catchUpRejectionCount++
		} else {
			rejoin.appendRejectionCount++
		}
	}
}

func (o *rejoinObserver) ObserveLateDelivery(route proxy.Route, message *raft.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	rejoin := o.rejoins[message.GroupID]
	if rejoin != nil && message.MatchIndex > 0 && message.From.ReplicaID == o.earlierReplicaIDs[message.GroupID] &&
		route.Destination == rejoin.leaderEndpoint && message.Term == rejoin.term {
		rejoin.staleCounts[route.Destination]++
	}
}
