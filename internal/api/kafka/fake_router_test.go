package kafka

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// fakeRouter reaches the groups of fakeReplicas that have isLedRemotely set, and passes
// other proposals through. Only the loop uses it.
type fakeRouter struct {
	replicas *fakeReplicas
	cluster  *fakeCluster
}

func (r fakeRouter) ListAddedPartitions(topics []metadata.Topic, _ time.Duration, done func(forward.AddedPartitions, error)) {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	added := forward.AddedPartitions{}
	for _, topic := range topics {
		current, _ := r.cluster.committedView.GetTopic(topic.Name)
		for _, groupID := range current.Groups[min(len(topic.Groups), len(current.Groups)):] {
			group, _ := r.cluster.committedView.GetGroup(groupID)
			added[topic.Name] = append(added[topic.Name], group)
		}
	}
	done(added, nil)
}

func (r fakeRouter) Propose(proposals []*replica.Proposal, timeout time.Duration, done func()) {
	var local []*replica.Proposal
	for _, proposal := range proposals {
		if group := r.replicas.getGroup(proposal.GroupID); group.isLedRemotely {
			proposal.Leader, proposal.Result = group.leader, group.applyCommand(proposal.Command)
		} else {
			local = append(local, proposal)
		}
	}
	r.replicas.Propose(local, timeout, done)
}

// ProposeUnlessAbandoned makes one immediate attempt, which needs no check.
func (r fakeRouter) ProposeUnlessAbandoned(proposals []*replica.Proposal, timeout time.Duration, _ func() bool, done func()) {
	r.Propose(proposals, timeout, done)
}

func (r fakeRouter) Read(reads []forward.Read, done func()) {
	for index := range reads {
		read := &reads[index]
		group := r.replicas.getGroup(read.GroupID)
		read.Leader, read.Offsets = group.leader, group.machine.GetOffsets()
		switch {
		case !group.isLedRemotely:
			read.Err = errcode.ErrUnavailable
		case read.TimestampMillis != nil:
			read.FoundOffset, read.FoundMillis, read.Err = group.machine.FindOffsetByTime(*read.TimestampMillis)
		case read.MaxBytes > 0:
			read.Batches, read.Err = group.machine.Read(nil, read.Offset, read.Offsets.End, min(read.MaxBytes, forward.MaxReadBytes), true)
			if len(read.Batches) > max(forward.MaxReadBytes, read.ReservedBytes) {
				read.Batches, read.WithheldBytes = nil, len(read.Batches)
			}
		}
	}
	done()
}

func (r fakeRouter) Watch(reads []forward.Read, notify func()) (stop func()) {
	for _, read := range reads {
		group := r.replicas.getGroup(read.GroupID)
		group.watchers = append(group.watchers, notify)
		if group.machine.GetOffsets() != read.Offsets {
			notify()
		}
	}
	return func() {}
}
