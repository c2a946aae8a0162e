package recovery_test

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func callWithRetries[Result any](f *fixture, start func(*coretest.Node, func(Result, error))) (Result, error) {
	return coretest.Retry(f.Cluster, func(node *coretest.Node) (Result, error) {
		return coretest.Await(node, func(done func(Result, error)) { start(node, done) })
	})
}

func (f *fixture) initProducer() transaction.Call {
	call := transaction.Call{ID: "orders", Session: &transaction.Session{}, GetReceivedPosition: func() int64 { return 0 }, IsAbandoned: func() bool { return false }}
	var err error
	call.Producer, err = callWithRetries(f, func(node *coretest.Node, done func(registry.Producer, error)) {
		node.Transactions.InitProducer(call, registry.Init{Timeout: registry.MaxTimeout}, done)
	})
	require.NoError(f.t, err)
	return call
}

// appendTransactional sends the first batch of a transaction for a partition.
func (f *fixture) appendTransactional(call transaction.Call, groupID identity.GroupID) {
	_, err := callWithRetries(f, func(node *coretest.Node, done func(struct{}, error)) {
		node.Transactions.RegisterPartitions(call, []identity.GroupID{groupID}, func(begun participant.Transaction, err error) {
			if err != nil {
				done(struct{}{}, err)
				return
			}
			batch := recordbatchtest.Batch{
				Records: recordbatchtest.NewRecords("v"), IsTransactional: true, Producer: &recordbatchtest.Producer{ID: begun.ProducerID, Epoch: begun.Epoch},
			}
			proposal := &replica.Proposal{GroupID: groupID, Command: partition.EncodeTransactionalAppend(batch.Encode(), begun, partition.ProducerOrigin{}, 0, time.Time{})}
			node.Router.Propose([]*replica.Proposal{proposal}, time.Second, func() { done(struct{}{}, cmp.Or(proposal.Err, proposal.Result.Err)) })
		})
	})
	require.NoError(f.t, err)
}

func (f *fixture) commitTransaction(call *transaction.Call) error {
	next, err := callWithRetries(f, func(node *coretest.Node, done func(registry.Producer, error)) {
		node.Transactions.EndTransaction(*call, true, true, done)
	})
	if err == nil {
		call.Producer = next
	}
	return err
}

// requireAbortedOffsets waits until the partition has no open transaction, and compares the first offsets of the aborted ones.
func (f *fixture) requireAbortedOffsets(groupID identity.GroupID, expected ...int64) {
	var reader *partition.Reader
	f.WaitUntil("every transaction has ended", func() bool {
		leader := f.FindLeader(groupID)
		if leader != nil {
			status, _ := leader.Host.GetStatus(groupID)
			reader = partition.GetReader(status.Machine)
		}
		return leader != nil && reader.GetOffsets().UnstableCount == 0
	})
	_, ranges, err := reader.ReadCommitted(nil, 0, math.MaxInt64, math.MaxInt, true, false)
	require.NoError(f.t, err)
	var actual []int64
	for _, aborted := range ranges {
		actual = append(actual, aborted.FirstOffset)
	}
	require.Equal(f.t, expected, actual)
}

func TestRecoveryOfAPartitionAbortsTheTransactionWhoseRecordsItLost(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID, otherID := f.groupIDs[0], f.CreateTopic("other", 1, metadata.TopicSettings{ReplicaCount: 5}).Groups[0]
		f.createShard()
		voters, call := f.listVoters(groupID), f.initProducer()
		voters[0].Kill()
		f.Simulator.RunFor(time.Second)
		f.appendTransactional(call, otherID)
		f.appendTransactional(call, groupID)
		runOnEach(voters[1:], (*coretest.Node).Kill)
		voters[0].Start()

		f.runRecovery(voters[0])
		require.Equal(t, 0, f.appendValue(f.Nodes, groupID, "new"))
		require.ErrorIs(t, f.commitTransaction(&call), participant.ErrFenced)
		f.requireAbortedOffsets(otherID, 0)

		call = f.initProducer()
		f.appendTransactional(call, groupID)
		require.NoError(t, f.commitTransaction(&call))
		f.requireAbortedOffsets(groupID)
	})
}

func TestForkWithAnOlderShardAbortsTheTransactionsThatItLacks(t *testing.T) {
	runDisaster(t, shape{nodeCount: 7, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		shardVoters, fork := f.listVoters(f.createShard()), f.newFork()
		var groupID identity.GroupID
		for _, candidateID := range f.CreateTopic("other", 14, metadata.TopicSettings{ReplicaCount: 1}).Groups {
			if len(omitNodes(f.listVoters(candidateID), shardVoters...)) > 0 {
				groupID = candidateID
			}
		}
		call := f.initProducer()
		fork.addForkedCopies("restore", shardVoters...)
		for range 3 {
			f.appendTransactional(call, groupID)
			require.NoError(t, f.commitTransaction(&call))
		}
		f.appendTransactional(call, groupID)
		fork.addForkedCopies("restore", omitNodes(f.Nodes, shardVoters...)...)

		runOnEach(fork.Nodes, (*coretest.Node).Start)
		fork.appendValue(fork.Nodes, groupID, "new")
		require.ErrorIs(t, fork.commitTransaction(&call), participant.ErrFenced)
		call = fork.initProducer()
		fork.appendTransactional(call, groupID)
		require.NoError(t, fork.commitTransaction(&call))
		fork.requireAbortedOffsets(groupID, 6)
	})
}
