package transaction

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

// The methods of this file serve the requests of producers, on any node. Each calls done within a few seconds.
// After an error for which errcode.IsRetryable holds, the client must repeat the request, which may have had its effect.

// InitProducer aborts the ongoing transaction of an ID, fences its producer, and returns a new one.
// call.Producer is zero, unless the client continues after an error.
func (s *Service) InitProducer(call Call, init registry.Init, done func(registry.Producer, error)) {
	loop, router := s.config.Loop, s.config.Router
	deadline := loop.Now().Add(callTimeout)
	s.findShard(call.ID, func(shardID identity.GroupID, err error) {
		if err = cmp.Or(init.Validate(), err); err != nil {
			done(registry.Producer{}, err)
			return
		}
		fence.Call[response]{
			ReserveTicket: func(done func(fence.Ticket, error)) {
				reserveMethod.Call(router, shardID, fence.Scope{Subject: call.ID}, deadline.Sub(loop.Now()), done)
			},
			IsAbandoned: func() bool { return sched.IsDue(deadline, loop.Now()) || call.IsAbandoned() },
			SendRequest: func(ticket fence.Ticket, done responder) {
				s.callShard(shardID, request{ID: call.ID, Producer: call.Producer, Ticket: ticket, Init: &init}, done)
			},
		}.Start(func(result response, err error) { done(result.Producer, err) })
	})
}

// sendRequest passes done the response, and the transaction that has its number.
func (s *Service) sendRequest(call Call, sent request, done func(response, participant.Transaction, error)) {
	s.findShard(call.ID, func(shardID identity.GroupID, err error) {
		if err == nil && call.IsAbandoned() {
			err = fence.ErrAbandoned
		}
		if err != nil {
			done(response{}, participant.Transaction{}, err)
			return
		}
		sent.ID, sent.Producer = call.ID, call.Producer
		s.callShard(shardID, sent, func(result response, err error) { done(result, call.describeTransaction(shardID, result.Number), err) })
	})
}

// addParticipants begins a transaction unless one is ongoing.
func (s *Service) addParticipants(call Call, add registry.Add, done func(participant.Transaction, error)) {
	s.sendRequest(call, request{Add: &add}, func(result response, ongoing participant.Transaction, err error) {
		if err == nil && result.IsImplicit {
			call.recordTransaction(ongoing, add.PartitionIDs)
		} else if err == nil {
			call.recordTransaction(ongoing, nil)
		}
		done(ongoing, err)
	})
}

// RegisterPartitions precedes the first append of a transaction to each partition, in Kafka's second protocol.
// The appends open the resulting transaction; see partition.EncodeTransactionalAppend.
func (s *Service) RegisterPartitions(call Call, partitionIDs []identity.GroupID, done func(participant.Transaction, error)) {
	s.addParticipants(call, registry.Add{PartitionIDs: partitionIDs, IsImplicit: true}, done)
}

// AddPartitions replaces RegisterPartitions in Kafka's first protocol. It also opens the transaction at the
// partitions, so that appends need no coordinator. partitionIDs is not empty.
func (s *Service) AddPartitions(call Call, partitionIDs []identity.GroupID, done func(error)) {
	s.addParticipants(call, registry.Add{PartitionIDs: partitionIDs}, func(ongoing participant.Transaction, err error) {
		if err != nil {
			done(err)
			return
		}
		command, proposals := partition.EncodeBegin(ongoing, s.config.Clock.GetCommandTime()), make([]*replica.Proposal, len(partitionIDs))
		for index, partitionID := range partitionIDs {
			proposals[index] = &replica.Proposal{GroupID: partitionID, Command: command, IgnoresDiskLimit: true}
		}
		s.config.Router.Propose(proposals, quorumTimeout, func() {
			for _, proposal := range proposals {
				if err := cmp.Or(proposal.Err, proposal.Result.Err); err != nil { // the coordinator answers the repetition
					done(fmt.Errorf("open the transaction in group %d: %s: %w", proposal.GroupID, err.Error(), registry.ErrConcurrent))
					return
				}
			}
			done(nil)
		})
	})
}

// AddGroup precedes the first CommitOffsets of a transaction for a consumer group, in Kafka's first protocol.
func (s *Service) AddGroup(call Call, groupName string, done func(error)) {
	s.findGroupShard(groupName, done, func(shardIDs []identity.GroupID) {
		s.addParticipants(call, registry.Add{ShardIDs: shardIDs}, func(_ participant.Transaction, err error) { done(err) })
	})
}

func (s *Service) findGroupShard(groupName string, fail func(error), proceed func([]identity.GroupID)) {
	s.awaitShards(func(view *metadata.View, err error) {
		if err = cmp.Or(coordinator.ValidateGroupName(groupName), err); err != nil {
			fail(err)
			return
		}
		proceed([]identity.GroupID{coordinator.FindShard(view, groupName)})
	})
}

// JoinGroupCommit returns the transaction for a coordinator.CommitOffsets. isImplicit selects Kafka's second protocol, which has no AddGroup.
func (s *Service) JoinGroupCommit(call Call, groupName string, isImplicit bool, done func(participant.Transaction, error)) {
	s.findGroupShard(groupName, func(err error) { done(participant.Transaction{}, err) }, func(shardIDs []identity.GroupID) {
		add := registry.Add{ShardIDs: shardIDs, IsImplicit: isImplicit}
		if isImplicit {
			s.addParticipants(call, add, done)
			return
		}
		s.sendRequest(call, request{Verify: &add}, func(_ response, ongoing participant.Transaction, err error) { done(ongoing, err) })
	})
}

// EndTransaction commits or aborts. It succeeds once every participant has applied that, and returns the producer
// of the next transaction. advancesEpoch selects Kafka's second protocol.
func (s *Service) EndTransaction(call Call, isCommit, advancesEpoch bool, done func(registry.Producer, error)) {
	end := &registry.End{IsCommit: isCommit, AdvancesEpoch: advancesEpoch, Number: call.getExpectedNumber()}
	s.sendRequest(call, request{End: end}, func(result response, ongoing participant.Transaction, err error) {
		if errors.Is(err, registry.ErrWrongNumber) {
			call.recordTransaction(ongoing, nil)
		}
		done(result.Producer, err)
	})
}

// AbortAfterRecovery aborts the ongoing transactions of all shards, once per recovery. It precedes the first append to
// partitionIDs, which may have lost records that those transactions have written or read.
func (s *Service) AbortAfterRecovery(partitionIDs []identity.GroupID, done func(error)) {
	view := s.config.Agent.GetView()
	shardIDs := coordinator.ListShards(view)
	if CheckSupport(view) != nil || shardIDs == nil {
		done(nil)
		return
	}
	abort := &registry.AbortAll{HistoryCount: uint64(view.History.RecoveryCount)}
	for _, partitionID := range partitionIDs {
		group, _ := view.GetGroup(partitionID)
		topic, _ := view.GetTopicByID(group.TopicID)
		abort.TopicEpoch = max(abort.TopicEpoch, uint64(topic.Epoch))
	}
	s.callShards(shardIDs, request{AbortAll: abort}, func(_ []response, err error) { done(err) })
}

func (s *Service) callShards(shardIDs []identity.GroupID, sent request, done func([]response, error)) {
	results, errs := make([]response, len(shardIDs)), make([]error, len(shardIDs))
	sched.RunForEach(shardIDs, func(index int, shardID identity.GroupID, finish func()) {
		s.callShard(shardID, sent, func(result response, err error) {
			if results[index] = result; err != nil {
				errs[index] = fmt.Errorf("%s/%d: %s: %w", metadata.CoordinatorTopicName, index, err.Error(), errcode.ErrUnavailable)
			}
			finish()
		})
	}, func() { done(results, cmp.Or(errs...)) })
}
