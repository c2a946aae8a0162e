package forward

import (
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// leaderSearchTimeout is how long after a group's first refusal its requests look for
	// a leader. Later ones get one attempt, so a group that stays without a leader
	// delays the other requests on a client's connection only once.
	leaderSearchTimeout = time.Second
	// searchRoundTripCount extends the search by a handover, a handshake and the attempts on other members.
	searchRoundTripCount   = 10
	maxLeaderSearchTimeout = 5 * time.Second
	// cutOffSearchTimeout lets a client try another node before its session or transaction times out.
	cutOffSearchTimeout = 500 * time.Millisecond
	// leaderSearchInterval separates the attempts while no newer leader is known.
	leaderSearchInterval = 10 * time.Millisecond
)

// route chooses the node for each attempt of one group's requests.
type route struct {
	router  *Router
	groupID identity.GroupID
	// Both fields are zero unless the last outcome was a refusal. The known leader is
	// the destination only if its term exceeds refusedTerm.
	refusedTerm    raft.Term
	searchDeadline time.Time
	// awaitedChannel leads to the leader of refusedTerm, if only its incomplete handshake has refused.
	awaitedChannel *channel
}

// awaitsLeader reports whether the known leader has yet to answer, and may still do so.
func (r *route) awaitsLeader() bool {
	c, cluster := r.awaitedChannel, r.router.config.Cluster
	return c != nil && r.router.channels[c.nodeID] == c && cluster.GetLeader(r.groupID).NodeID == c.nodeID && cluster.IsLive(c.nodeID)
}

// isCutOff reports whether this node reaches neither the controller nor a majority of the group's voters.
func (r *route) isCutOff() bool {
	cluster, liveCount := r.router.config.Cluster, 0
	if cluster.HasControllerContact() || cluster.IsRetired() {
		return false
	}
	group, _ := cluster.GetView().GetGroup(r.groupID)
	for member := range group.Members() {
		if member.NodeID == cluster.GetNodeID() || cluster.IsLive(member.NodeID) {
			liveCount++
		}
	}
	return liveCount <= len(group.Voters)/2
}

// destination is the node of an attempt, and the group's known term when it was chosen.
type destination struct {
	nodeID identity.NodeID
	term   raft.Term
}

// isRefusal reports whether err means that a request had no effect and may succeed elsewhere.
func isRefusal(err error) bool {
	return errors.Is(err, errcode.ErrNotLeader) || errors.Is(err, errcode.ErrUnavailable)
}

// chooseDestination returns the known leader or, after its refusal, a random node that
// may lead the group or know who does.
func (r *route) chooseDestination() destination {
	config := &r.router.config
	leader := config.Cluster.GetLeader(r.groupID)
	if leader.Term > r.refusedTerm || r.awaitsLeader() && r.awaitedChannel.isOpen {
		return destination{leader.NodeID, leader.Term}
	}
	candidateIDs := []identity.NodeID{leader.NodeID}
	group, _ := config.Cluster.GetView().GetGroup(r.groupID)
	for member := range group.Members() {
		if member.NodeID != leader.NodeID && config.Cluster.IsLive(member.NodeID) {
			candidateIDs = append(candidateIDs, member.NodeID)
		}
	}
	return destination{candidateIDs[config.Random.IntN(len(candidateIDs))], leader.Term}
}

// recordOutcome takes the result of an attempt, and the leader that its node named.
func (r *route) recordOutcome(attempted destination, leader replica.Leader, err error) {
	config := &r.router.config
	config.Cluster.ObserveLeader(r.groupID, leader)
	if !isRefusal(err) {
		r.refusedTerm, r.searchDeadline, r.awaitedChannel = 0, time.Time{}, nil
		return
	}
	switch c := r.router.channels[attempted.nodeID]; {
	case c == nil:
	case !c.isOpen && attempted.term > r.refusedTerm:
		r.awaitedChannel = c
	case c.isOpen && c == r.awaitedChannel:
		r.awaitedChannel = nil
	}
	r.refusedTerm = max(r.refusedTerm, attempted.term)
	if r.searchDeadline.IsZero() {
		r.searchDeadline = config.Loop.Now().Add(r.computeSearchTimeout())
	}
}

func (r *route) computeSearchTimeout() time.Duration {
	config, roundTripTime := &r.router.config, time.Duration(0)
	group, _ := config.Cluster.GetView().GetGroup(r.groupID)
	for member := range group.Members() {
		roundTripTime = max(roundTripTime, config.Host.GetMeasuredRoundTripTime(member.NodeID))
	}
	return min(leaderSearchTimeout+searchRoundTripCount*roundTripTime, maxLeaderSearchTimeout)
}

// planRetry decides whether and when a refused request gets another attempt.
func (r *route) planRetry() (delay time.Duration, isRetried bool) {
	config := &r.router.config
	switch {
	case r.router.isClosed:
		return 0, false
	case config.Cluster.GetLeader(r.groupID).Term > r.refusedTerm:
		return 0, true
	default:
		return leaderSearchInterval, r.awaitsLeader() || !sched.IsDue(r.searchDeadline, config.Loop.Now())
	}
}
