package verify

import (
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// maxSnapshotCount bounds the snapshots that a leader holds for one comparison.
const maxSnapshotCount = 16

// stateRound is the leader's side of one comparison of states.
//
// Replicas apply entries in batches, so under load a follower may pass the read
// index without stopping at it. But its batches end at commit indexes that the
// leader sent, where the leader's batches ended too. The leader therefore takes a
// snapshot after each of its next batches, and compares with the one that matches.
type stateRound struct {
	service *Service
	leader  replica.Status
	// digests holds, by applied index, a function that encodes the snapshot at most once.
	digests map[raft.Index]func() (uint64, error)
}

func (s *Service) handleCompareStates(_ identity.NodeID, groupID identity.GroupID, respond func(stateComparison, error)) {
	reads := []replica.Read{{GroupID: groupID}}
	s.config.Host.ConfirmReads(reads, confirmTimeout, func() {
		if err := reads[0].Err; err != nil {
			respond(stateComparison{}, fmt.Errorf("confirm the commit index: %w", err))
			return
		}
		leader, _ := s.config.Host.GetStatus(groupID)
		round := &stateRound{service: s, leader: leader, digests: map[raft.Index]func() (uint64, error){}}
		round.compareReplicas(respond)
	})
}

func (r *stateRound) compareReplicas(done func(stateComparison, error)) {
	snapshot := r.leader.Machine.TakeSnapshot()
	r.addSnapshot(r.leader.AppliedIndex, snapshot)
	stopWatch := r.service.watchReplica(r.leader, func(status replica.Status) {
		if len(r.digests) < maxSnapshotCount {
			r.addSnapshot(status.AppliedIndex, status.Machine.TakeSnapshot())
		}
	})
	configuration := r.leader.CommittedConfiguration
	members := configuration.ListMembers()
	states := make([]replicaState, len(members))
	sched.RunForEach(members, func(index int, member identity.Member, finish func()) {
		state := &states[index]
		state.Member, state.IsVoter = member, configuration.IsVoter(member.ReplicaID)
		r.compareReplica(state, func(err error) {
			if err != nil {
				state.Err = errcode.From(err)
			}
			finish()
		})
	}, func() {
		stopWatch()
		runInBackground(r.service, func() (stateComparison, error) {
			return stateComparison{Files: snapshot.Files(), Replicas: states}, nil
		}, done)
	})
}

func (r *stateRound) addSnapshot(index raft.Index, snapshot statemachine.Snapshot) {
	r.digests[index] = sync.OnceValues(func() (uint64, error) { return digestSnapshot(snapshot), nil })
}

// compareReplica sets state.Index and state.EqualsLeader, unless it fails.
func (r *stateRound) compareReplica(state *replicaState, done func(error)) {
	if state.Member.ReplicaID == r.leader.ReplicaID {
		state.Index, state.EqualsLeader = r.leader.AppliedIndex, true
		done(nil)
		return
	}
	request := stateRequest{GroupID: r.leader.GroupID, ReplicaID: state.Member.ReplicaID, MinIndex: r.leader.AppliedIndex}
	callNode(r.service, digestStateMethod, state.Member.NodeID, request, digestTimeout, func(actual stateDigest, err error) {
		getExpected, hasSnapshot := r.digests[actual.Index]
		switch {
		case err != nil:
			done(err)
		case !hasSnapshot:
			done(fmt.Errorf("the leader has no snapshot at the replica's applied index %d: %w", actual.Index, errcode.ErrUnavailable))
		default:
			runInBackground(r.service, getExpected, func(expected uint64, err error) {
				state.Index, state.EqualsLeader = actual.Index, expected == actual.Digest
				done(err)
			})
		}
	})
}

// handleDigestState responds with the first state that has reached request.MinIndex.
func (s *Service) handleDigestState(_ identity.NodeID, request stateRequest, respond func(stateDigest, error)) {
	if _, err := s.config.Host.GetMachine(request.GroupID, request.ReplicaID); err != nil {
		respond(stateDigest{}, err)
		return
	}
	status, _ := s.config.Host.GetStatus(request.GroupID)
	s.waitForIndex(status, request.MinIndex, func(status replica.Status, err error) {
		if err != nil {
			respond(stateDigest{}, err)
			return
		}
		snapshot := status.Machine.TakeSnapshot()
		runInBackground(s, func() (stateDigest, error) {
			return stateDigest{Index: status.AppliedIndex, Digest: digestSnapshot(snapshot)}, nil
		}, respond)
	})
}

func digestSnapshot(snapshot statemachine.Snapshot) uint64 { return xxhash.Sum64(snapshot.State()) }

// waitForIndex calls done with the current status of a replica once it has applied minIndex.
func (s *Service) waitForIndex(status replica.Status, minIndex raft.Index, done func(replica.Status, error)) {
	if status.AppliedIndex >= minIndex {
		done(status, nil)
		return
	}
	var stopWatch func()
	timer := s.config.Loop.PostAfter(applyTimeout, func() {
		stopWatch()
		done(status, fmt.Errorf("applied index is %d after %s, expected at least %d: %w",
			status.AppliedIndex, applyTimeout, minIndex, errcode.ErrUnavailable))
	})
	stopWatch = s.watchReplica(status, func(current replica.Status) {
		if status = current; status.AppliedIndex >= minIndex {
			timer.Stop()
			stopWatch()
			done(status, nil)
		}
	})
}

// watchReplica calls observe with the current status after each batch that the
// replica applies, until its leader changes or stop is called.
func (s *Service) watchReplica(initial replica.Status, observe func(replica.Status)) (stop func()) {
	host := s.config.Host
	trigger := sched.NewTrigger(s.config.Loop, func() {
		if status, _ := host.GetStatus(initial.GroupID); status.ReplicaID == initial.ReplicaID {
			observe(status)
		}
	})
	read := replica.Read{GroupID: initial.GroupID, AppliedIndex: initial.AppliedIndex, Leader: initial.Leader}
	watch := host.Watch([]replica.Read{read}, trigger.Schedule)
	return func() {
		watch.Stop()
		trigger.Stop()
	}
}
