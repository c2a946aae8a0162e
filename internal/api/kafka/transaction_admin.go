package kafka

import (
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// describedProducerBytes is the memory of one producer in a response.
const describedProducerBytes = 48

// unusedTransactionStates are valid filters in Kafka, and match nothing here.
var unusedTransactionStates = []string{"Dead", "PrepareEpochFence"}

// readCore runs a read on the core loop, and accounts for the size of its result. After a transient failure it
// answers at once, or a call for many resources would time out once for each.
func readCore[Result any](g *groupCall, start func(done func(Result, error)), measureBytes func(Result) int) (result Result, err error) {
	if g.unreachableErr != nil {
		return result, g.unreachableErr
	}
	if result, err = sched.Await(g.closeContext, g.server.core.loop, start); err != nil {
		if errcode.IsRetryable(err) {
			g.unreachableErr = err
		}
		return result, err
	}
	sizeBytes := measureBytes(result)
	if g.usedBytes+sizeBytes > g.allowedBytes {
		if g.unreachableErr = g.reserveResponse(sizeBytes, true); g.unreachableErr != nil {
			return *new(Result), g.unreachableErr
		}
	}
	g.usedBytes += sizeBytes
	return result, nil
}

// listTransactions returns all IDs or none, for the reasons of listGroups.
func (g *groupCall) listTransactions(request *kmsg.ListTransactionsRequest) kmsg.Response {
	response, filter := &kmsg.ListTransactionsResponse{}, transaction.Filter{ProducerIDs: request.ProducerIDFilters}
	for _, name := range request.StateFilters {
		if state, isKnown := registry.ParseState(name); isKnown {
			filter.States = append(filter.States, state)
		} else if !slices.Contains(unusedTransactionStates, name) {
			response.UnknownStateFilters = append(response.UnknownStateFilters, name)
		}
	}
	slices.Sort(filter.States)
	if filter.States = slices.Compact(filter.States); request.DurationFilterMillis >= 0 {
		filter.MinAge = new(time.Duration(min(request.DurationFilterMillis, 2*registry.MaxTimeout.Milliseconds())) * time.Millisecond)
	}
	view, isCurrent := g.server.views.syncView(g.closeContext)
	if len(filter.States) == 0 && len(request.StateFilters) > 0 || isCurrent && g.server.isListGroupsDelegated(view) {
		return response
	}
	rows, err := readCore(g, func(done func([]*registry.Row, error)) { g.server.config.Transactions.ListIDs(filter, done) }, func(rows []*registry.Row) (sizeBytes int) {
		for _, row := range rows {
			sizeBytes += len(row.ID) + describedProducerBytes
		}
		return sizeBytes
	})
	if err != nil {
		return &kmsg.ListTransactionsResponse{ErrorCode: kerr.CoordinatorNotAvailable.Code}
	}
	for _, row := range rows {
		if g.call.mayList(access.DescribeTransactionalID, row.ID) {
			response.TransactionStates = append(response.TransactionStates, kmsg.ListTransactionsResponseTransactionState{
				TransactionalID: row.ID, ProducerID: row.Producer.ID, TransactionState: row.State.String(),
			})
		}
	}
	return response
}

func (g *groupCall) describeTransactions(request *kmsg.DescribeTransactionsRequest) kmsg.Response {
	response := &kmsg.DescribeTransactionsResponse{}
	view, _ := g.server.views.syncView(g.closeContext)
	for _, id := range request.TransactionalIDs {
		described := kmsg.DescribeTransactionsResponseTransactionState{
			TransactionalID: id, ErrorCode: g.call.authorize(id).code, StartTimestamp: noValue, ProducerID: noValue, ProducerEpoch: noValue,
		}
		if described.ErrorCode == 0 {
			row, err := readCore(g, func(done func(*registry.Row, error)) { g.server.config.Transactions.DescribeID(id, done) }, (*registry.Row).GetSizeBytes)
			if described.ErrorCode = g.reportTransactionError(err, true); err == nil {
				g.describeRow(view, row, &described)
			}
		}
		response.TransactionStates = append(response.TransactionStates, described)
	}
	return response
}

func (g *groupCall) describeRow(view *metadata.View, row *registry.Row, described *kmsg.DescribeTransactionsResponseTransactionState) {
	described.State, described.TimeoutMillis = row.State.String(), int32(row.Timeout.Milliseconds())
	described.ProducerID, described.ProducerEpoch = row.Producer.ID, row.Producer.Epoch
	if row.State.IsActive() && row.StartMillis != statemachine.UnknownMillis {
		described.StartTimestamp = row.StartMillis
	}
	for _, named := range transaction.NamePartitions(view, row) {
		if !g.call.mayList(access.DescribeTopic, named.Topic) {
			continue
		}
		if count := len(described.Topics); count == 0 || described.Topics[count-1].Topic != named.Topic {
			described.Topics = append(described.Topics, kmsg.DescribeTransactionsResponseTransactionStateTopic{Topic: named.Topic})
		}
		last := &described.Topics[len(described.Topics)-1]
		last.Partitions = append(last.Partitions, named.Partition)
	}
}

func (g *groupCall) describeProducers(request *kmsg.DescribeProducersRequest) kmsg.Response {
	response, resolver := &kmsg.DescribeProducersResponse{}, g.syncResolver()
	for _, topic := range request.Topics {
		results, denied := make([]kmsg.DescribeProducersResponseTopicPartition, len(topic.Partitions)), g.call.authorize(topic.Topic)
		for index, partitionIndex := range topic.Partitions {
			if results[index].Partition, results[index].ErrorCode = partitionIndex, denied.code; denied.code == 0 {
				g.describePartitionProducers(resolver, topic.Topic, &results[index])
			}
		}
		response.Topics = append(response.Topics, kmsg.DescribeProducersResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response
}

func (g *groupCall) describePartitionProducers(resolver *partitionResolver, topicName string, result *kmsg.DescribeProducersResponseTopicPartition) {
	partitionID, code := resolver.findServedID(topicName, result.Partition)
	if result.ErrorCode = code; code != 0 {
		return
	}
	producers, err := readCore(g, func(done func([]partition.ProducerDescription, error)) {
		g.server.config.Transactions.DescribeProducers(partitionID, false, done)
	}, func(producers []partition.ProducerDescription) int { return len(producers) * describedProducerBytes })
	if errors.Is(err, coordinator.ErrLimitExceeded) {
		result.ErrorCode, result.ErrorMessage = kerr.InvalidRequest.Code, new("the response is too large, so ask for fewer partitions")
	} else if err != nil {
		result.ErrorCode = kerr.NotLeaderForPartition.Code
	}
	for _, producer := range producers {
		result.ActiveProducers = append(result.ActiveProducers, kmsg.DescribeProducersResponseTopicPartitionActiveProducer{
			ProducerID: producer.ID, ProducerEpoch: int32(producer.Epoch), LastSequence: producer.LastSequence,
			LastTimestamp: producer.LastAppendMillis, CoordinatorEpoch: noValue, CurrentTxnStartOffset: producer.OpenOffset,
		})
	}
}
