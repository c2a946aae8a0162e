package kafka

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// fakeReplicas commits each proposal at once to a real machine. Only the loop uses it.
type fakeReplicas struct {
	loop     sched.Queue
	segments *segment.Store
	groups   map[identity.GroupID]*fakeGroup

	// areResultsHeld moves the callbacks of Propose to heldResults.
	areResultsHeld bool
	heldResults    []func()
	// confirmDelay is the round-trip time to a quorum.
	confirmDelay time.Duration
	watchCount   int
	isStalling   atomic.Bool
}

type fakeGroup struct {
	machine      *partition.Machine
	policy       partition.Policy
	leader       replica.Leader
	appliedIndex raft.Index
	// err fails proposals and reads. errcode.ErrUnavailable fails reads at their timeout.
	err       error
	listeners []replica.QuorumListener
	watchers  []func()
	// readCount counts the reads of ConfirmReads.
	readCount int
	// isLedRemotely makes the group fail on fakeReplicas and succeed on fakeRouter.
	isLedRemotely bool
}

func (r *fakeReplicas) getGroup(id identity.GroupID) *fakeGroup {
	if r.groups[id] == nil {
		group := &fakeGroup{leader: replica.Leader{NodeID: localNodeID, Term: initialTerm}}
		group.machine = partition.NewMachine(partition.Config{
			Segments: r.segments, Directory: fmt.Sprint("/data/", id), GetPolicy: func() partition.Policy { return group.policy },
		})
		r.groups[id] = group
	}
	return r.groups[id]
}

func (g *fakeGroup) applyCommand(command []byte) statemachine.Result {
	defer g.notifyWatchers()
	g.appliedIndex++
	return g.machine.Apply(uint64(g.leader.Term), command)
}

// applyPolicy applies the commands that the machine plans under policy.
func (g *fakeGroup) applyPolicy(policy partition.Policy, now time.Time) {
	g.policy = policy
	for command := g.machine.PlanCommand(now); command != nil; command = g.machine.PlanCommand(now) {
		g.applyCommand(command)
	}
	if deletion, _ := g.machine.PlanDeletion(now); deletion != nil {
		g.applyCommand(deletion)
	}
}

func (g *fakeGroup) transferLeadership(leader replica.Leader) {
	g.leader, g.err = leader, errcode.ErrNotLeader
	g.notifyWatchers()
}

func (g *fakeGroup) notifyWatchers() {
	for _, notify := range g.watchers {
		notify()
	}
}

func (r *fakeReplicas) Propose(proposals []*replica.Proposal, _ time.Duration, done func()) {
	for _, proposal := range proposals {
		group := r.getGroup(proposal.GroupID)
		proposal.Leader, proposal.Err = group.leader, group.err
		if proposal.Previous != nil && proposal.Previous.Err != nil {
			proposal.Err = errcode.ErrUnavailable
		}
		proposal.Previous = nil
		if proposal.Err == nil {
			proposal.Result = group.applyCommand(proposal.Command)
		}
	}
	if r.areResultsHeld {
		r.heldResults = append(r.heldResults, done)
	} else {
		done()
	}
}

// releaseResults finishes the held proposals in reverse order.
func (r *fakeReplicas) releaseResults() {
	for _, done := range slices.Backward(r.heldResults) {
		done()
	}
	r.areResultsHeld, r.heldResults = false, nil
}

func (r *fakeReplicas) ConfirmReads(reads []replica.Read, timeout time.Duration, done func()) {
	delay := r.confirmDelay
	isPending := !slices.ContainsFunc(reads, func(read replica.Read) bool {
		group := r.getGroup(read.GroupID)
		return !read.IsLongPoll || group.err != nil || group.machine.IsSealed() || group.machine.GetEndOffset() != read.Offset
	})
	for index := range reads {
		read := &reads[index]
		group := r.getGroup(read.GroupID)
		if read.PendingRound = 0; isPending {
			read.PendingRound, read.Machine, read.AppliedIndex, read.Leader, delay = 1, group.machine, group.appliedIndex, group.leader, 0
			continue
		}
		group.readCount++
		read.IsProbed = true
		read.Machine, read.AppliedIndex, read.Leader, read.Err = group.machine, group.appliedIndex, group.leader, group.err
		if r.confirmDelay > timeout || errors.Is(group.err, errcode.ErrUnavailable) {
			delay, read.Machine, read.Err = timeout, nil, errcode.ErrUnavailable
		}
	}
	if delay == 0 {
		done()
	} else {
		r.loop.PostAfter(delay, done)
	}
}

// WatchQuorum gives all groups the same digest.
func (r *fakeReplicas) WatchQuorum(read replica.Read, listener replica.QuorumListener) (quorumDigest uint64) {
	group := r.getGroup(read.GroupID)
	group.listeners = append(group.listeners, listener)
	r.addWatch([]replica.Read{read}, func() {
		if slices.Contains(group.listeners, listener) {
			listener.HandleChange(group.leader != read.Leader)
		}
	})
	r.watchCount--
	return 1
}

func (r *fakeReplicas) StopWatchingQuorum(groupID identity.GroupID, listener replica.QuorumListener) {
	group := r.getGroup(groupID)
	group.listeners = slices.DeleteFunc(group.listeners, func(other replica.QuorumListener) bool { return other == listener })
}

func (*fakeReplicas) TryConfirmReads([]replica.Read) (bool, *replica.ProbeWait) { return false, nil }

func (*fakeReplicas) AwaitProbes(_ *replica.ProbeWait, done func()) { done() }

func (r *fakeReplicas) Watch(reads []replica.Read, notify func()) *replica.Watch {
	reads = slices.Clone(reads)
	r.loop.Post(func() { r.addWatch(reads, notify) })
	return new(replica.Watch)
}

func (r *fakeReplicas) addWatch(reads []replica.Read, notify func()) {
	r.watchCount++
	for _, read := range reads {
		group := r.getGroup(read.GroupID)
		group.watchers = append(group.watchers, notify)
		if group.appliedIndex > read.AppliedIndex || group.leader != read.Leader {
			notify()
		}
	}
}

func (r *fakeReplicas) ListStatuses() (statuses []replica.Status) {
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		statuses = append(statuses, replica.Status{GroupID: id, SizeBytes: r.groups[id].machine.SizeBytes()})
	}
	return statuses
}

func (r *fakeReplicas) IsStalling() bool { return r.isStalling.Load() }

func (*fakeReplicas) ObserveTransfer(bool) bool { return false }

func (*fakeReplicas) DeferReads([]replica.Read) replica.ReadRound { return 1 }
