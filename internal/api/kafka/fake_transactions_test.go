package kafka

import (
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

// fakeTransactions counts the changes of clients that still wait, and has one ID. The tests of package node use real coordinators.
type fakeTransactions struct {
	changeCount int
	err         error // the result of each change
}

func (f *fakeTransactions) applyChange(call transaction.Call) error {
	if call.IsAbandoned() {
		return errcode.ErrUnavailable
	}
	f.changeCount++
	return f.err
}

func (f *fakeTransactions) InitProducer(call transaction.Call, _ registry.Init, done func(registry.Producer, error)) {
	done(registry.Producer{ID: 1}, f.applyChange(call))
}

func (f *fakeTransactions) RegisterPartitions(call transaction.Call, _ []identity.GroupID, done func(participant.Transaction, error)) {
	done(participant.Transaction{}, f.applyChange(call))
}

func (f *fakeTransactions) AddPartitions(call transaction.Call, _ []identity.GroupID, done func(error)) {
	done(f.applyChange(call))
}

func (f *fakeTransactions) AddGroup(call transaction.Call, _ string, done func(error)) {
	done(f.applyChange(call))
}

func (f *fakeTransactions) JoinGroupCommit(call transaction.Call, _ string, _ bool, done func(participant.Transaction, error)) {
	done(participant.Transaction{}, f.applyChange(call))
}

func (f *fakeTransactions) EndTransaction(call transaction.Call, _, _ bool, done func(registry.Producer, error)) {
	done(call.Producer, f.applyChange(call))
}

func (*fakeTransactions) DescribeID(id string, done func(*registry.Row, error)) {
	done(&registry.Row{ID: id}, nil)
}

func (*fakeTransactions) ListIDs(_ transaction.Filter, done func([]*registry.Row, error)) {
	done([]*registry.Row{{ID: "events"}}, nil)
}

func (*fakeTransactions) DescribeProducers(_ identity.GroupID, _ bool, done func([]partition.ProducerDescription, error)) {
	done(nil, nil)
}
