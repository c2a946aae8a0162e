package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// observation is the part of a group's state to which the host reacts.
type observation struct {
	leader                 Leader
	isServing              bool
	isSealed               bool
	healthyVoterCount      int
	configuration          raft.Configuration
	committedConfiguration raft.Configuration
}

func (o *observation) equal(other *observation) bool {
	return o.leader == other.leader &&
		o.isServing == other.isServing &&
		o.isSealed == other.isSealed &&
		o.healthyVoterCount == other.healthyVoterCount &&
		o.configuration.Equal(other.configuration) &&
		o.committedConfiguration.Equal(other.committedConfiguration)
}

// AddObserver registers a function that is called after a replica was deleted, and
// after its leader, term, configuration, IsServing, IsSealed or HealthyVoterCount changed.
func (h *Host) AddObserver(observer func(identity.GroupID)) {
	h.observers = append(h.observers, observer)
}

func (r *replica) notifyObservers() {
	r.host.completions.deferCallback(func() {
		for _, observer := range r.host.observers {
			observer(r.assignment.GroupID)
		}
	})
}

func (r *replica) computeObservation() observation {
	return observation{
		leader:                 Leader{NodeID: r.group.GetLeader().NodeID, Term: r.group.GetTerm()},
		isServing:              r.group.IsServing(),
		isSealed:               r.isSealed,
		healthyVoterCount:      r.group.CountHealthyVoters(),
		configuration:          r.group.GetConfiguration(),
		committedConfiguration: r.group.GetCommittedConfiguration(),
	}
}

func (r *replica) observeGroup(now time.Time) {
	current := r.computeObservation()
	hasChanged := !current.equal(&r.observed)
	if hasChanged {
		hasLeaderChanged := current.leader != r.observed.leader
		hasStartedServing := current.isServing && (hasLeaderChanged || !r.observed.isServing)
		r.setObservation(current)
		r.notifyObservers()
		if hasLeaderChanged {
			if current.leader.NodeID != 0 {
				r.changeBudget.RecordChange(now)
			}
			r.reads.forgetRounds()
			r.watches.setQuorumDigest(0)
			r.tasks.endLeadership()
		}
		if hasStartedServing {
			r.startServing(now)
		}
	}
	if quorumDigest := r.group.GetReadQuorumDigest(); hasChanged || quorumDigest != r.watches.quorumDigest {
		r.publishQuorum(quorumDigest)
	}
	r.updateHoldDeadline(now)
}

// publishQuorum gives readers the observed leader and the read quorum with quorumDigest, which is 0 for none.
func (r *replica) publishQuorum(quorumDigest uint64) {
	r.watches.setQuorumDigest(quorumDigest)
	var quorum *sharedQuorum
	if quorumDigest != 0 && !r.observed.isSealed {
		quorum = r.host.sharedProber.joinQuorum(quorumDigest, r.group)
	}
	if previous := r.published.quorum; previous != nil {
		r.host.sharedProber.leaveQuorum(previous)
	}
	r.published.publishLeadership(r.observed.leader, quorum)
}

// setObservation replaces r.observed and everything that is derived from it.
func (r *replica) setObservation(current observation) {
	r.toggleDigests()
	r.observed = current
	r.updatePeers()
	r.toggleDigests()
	r.updateDistance()
	r.host.prober.hasChanged = true
}

func (r *replica) startServing(now time.Time) {
	r.host.stats.ElectionWinCount++
	r.leadership = leadershipTimes{earliestYieldAt: now.Add(minLeadershipTime)}
	r.retention.ObserveLeadership(r.group.GetTerm())
	r.tasks.plannedCommands.StartStep()
	r.markReady()
}

func (r *replica) isLeader() bool { return r.observed.leader.NodeID == r.host.nodeID }

func (r *replica) isFollowingLeader() bool { return r.observed.leader.NodeID != 0 && !r.isLeader() }
