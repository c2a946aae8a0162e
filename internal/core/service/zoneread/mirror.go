package zoneread

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

const (
	// mirrorLifetime bounds how long a mirror keeps a group that no client reads any more.
	mirrorLifetime = time.Minute
	roundTimeout   = 2 * confirmTimeout
	// failedMirrorLifetime is how long reads bypass a leader's mirror after a failed round, as for an earlier release.
	failedMirrorLifetime = time.Second
)

// mirror has the states of the groups that one other node leads and that clients read here. One round confirms all of
// them for all waiting reads, and transfers only the changes. A query per partition and request would cost a consumer
// of many slow partitions more bytes across zones than its records have.
type mirror struct {
	config   *Config
	leaderID identity.NodeID
	request  roundRequest // of the next round
	// states has the groups of the subscription. One that the current round adds has no Term.
	states map[identity.GroupID]groupState
	// waiting have arrived after the start of the current round.
	waiting              []waitingReads
	isRunning, hasFailed bool
	// expiry runs forget, which makes later reads use a new mirror.
	expiry sched.Timer
	forget func()
}

type waitingReads struct {
	reads []*Read
	// done receives those of reads that the round has not confirmed.
	done func(unconfirmed []*Read)
}

// confirmReads calls done in a later task.
func (m *mirror) confirmReads(reads []*Read, done func(unconfirmed []*Read)) {
	if m.waiting = append(m.waiting, waitingReads{reads, done}); !m.isRunning {
		m.isRunning = true
		m.config.Loop.Post(m.startRound) // after the other requests of this iteration
	}
}

func (m *mirror) startRound() {
	served, request := m.waiting, m.request
	for _, waiting := range served {
		for _, read := range waiting.reads {
			if _, exists := m.states[read.GroupID]; !exists {
				m.states[read.GroupID], request.AddedIDs = groupState{}, append(request.AddedIDs, read.GroupID)
			}
		}
	}
	m.waiting = nil
	m.request.Round++
	roundMethod.Call(m.config.Router, m.leaderID, request, roundTimeout, func(changes []groupState, err error) {
		if err != nil {
			m.hasFailed, m.states, served, m.waiting = true, nil, append(served, m.waiting...), nil
			m.expiry.Stop()
			m.expiry = m.config.Loop.PostAfter(failedMirrorLifetime, m.forget)
			changes = nil
		}
		for _, changed := range changes {
			if m.states[changed.GroupID] = changed; changed.Term == 0 {
				delete(m.states, changed.GroupID)
			}
		}
		if m.isRunning = len(m.waiting) > 0; m.isRunning {
			m.config.Loop.Post(m.startRound)
		}
		for _, waiting := range served {
			waiting.done(m.fillReads(waiting.reads))
		}
	})
}

func (m *mirror) fillReads(reads []*Read) (unconfirmed []*Read) {
	for _, read := range reads {
		state := m.states[read.GroupID]
		if state.Term == 0 {
			unconfirmed = append(unconfirmed, read)
			continue
		}
		read.Leader, read.AppliedIndex, read.CleanedOffset = replica.Leader{NodeID: m.leaderID, Term: state.Term}, state.AppliedIndex, state.CleanedOffset
		read.Offsets = partition.Offsets{Start: state.StartOffset, End: state.EndOffset, UnstableCount: state.UnstableCount}
	}
	return unconfirmed
}
