package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

// Kafka has two protocols for transactions. In the first, a client adds each partition and group before it writes there.
// In the second (KIP-890), writes add them, and each transaction has its own epoch. These versions select the second.
const (
	minImplicitProduceVersion = 12
	minImplicitCommitVersion  = 5
	minImplicitEndVersion     = 5
	// transactionFeature tells clients of both protocols.
	transactionFeature      = "transaction.version"
	transactionFeatureLevel = 2
)

// maxCommitSilence exceeds the usual time from AddOffsetsToTxn to EndTxn.
const maxCommitSilence = 3 * time.Second

// Transactions is the part of *transaction.Service that the server uses. Its methods are called on the core loop.
type Transactions interface {
	InitProducer(call transaction.Call, init registry.Init, done func(registry.Producer, error))
	RegisterPartitions(call transaction.Call, partitionIDs []identity.GroupID, done func(participant.Transaction, error))
	AddPartitions(call transaction.Call, partitionIDs []identity.GroupID, done func(error))
	AddGroup(call transaction.Call, groupName string, done func(error))
	JoinGroupCommit(call transaction.Call, groupName string, isImplicit bool, done func(participant.Transaction, error))
	EndTransaction(call transaction.Call, isCommit, advancesEpoch bool, done func(registry.Producer, error))

	DescribeID(id string, done func(*registry.Row, error))
	ListIDs(filter transaction.Filter, done func([]*registry.Row, error))
	DescribeProducers(partitionID identity.GroupID, isOpenOnly bool, done func([]partition.ProducerDescription, error))
}

func listTransactionAPIs() []*api {
	return []*api{
		newAPI(kmsg.AddPartitionsToTxn, 0, 3, access.WriteTransactionalID, serveGroupAPI((*groupCall).addPartitionsToTransaction)),
		newAPI(kmsg.AddOffsetsToTxn, 0, 4, access.WriteTransactionalID, serveGroupAPI((*groupCall).addOffsetsToTransaction)),
		newAPI(kmsg.EndTxn, 0, 5, access.WriteTransactionalID, serveGroupAPI((*groupCall).endTransaction)),
		newAPI(kmsg.TxnOffsetCommit, 0, 5, access.WriteTransactionalID, serveGroupAPI((*groupCall).commitTransactionalOffsets)),
		newAPI(kmsg.DescribeProducers, 0, 0, access.ReadTopic, serveGroupAPI((*groupCall).describeProducers)),
		newAPI(kmsg.DescribeTransactions, 0, 0, access.DescribeTransactionalID, serveGroupAPI((*groupCall).describeTransactions)),
		newAPI(kmsg.ListTransactions, 0, 1, access.DescribeTransactionalID, serveGroupAPI((*groupCall).listTransactions)),
	}
}

func announceTransactionFeature(response *kmsg.ApiVersionsResponse) {
	response.SupportedFeatures = []kmsg.ApiVersionsResponseSupportedFeature{{Name: transactionFeature, MinVersion: 1, MaxVersion: transactionFeatureLevel}}
	response.FinalizedFeaturesEpoch = 0
	response.FinalizedFeatures = []kmsg.ApiVersionsResponseFinalizedFeature{
		{Name: transactionFeature, MinVersionLevel: transactionFeatureLevel, MaxVersionLevel: transactionFeatureLevel},
	}
}

// checkTransactionSupport refuses only by a current view, because clients take that as final. It may block.
func (c *connection) checkTransactionSupport() error {
	if transaction.CheckSupport(c.server.config.Cluster.GetView()) == nil {
		return nil
	}
	view, isCurrent := c.server.views.syncView(c.closeContext)
	if err := transaction.CheckSupport(view); err == nil || isCurrent {
		return err
	}
	return fmt.Errorf("the cluster version is unknown: %w", errcode.ErrUnavailable)
}

// errIDDenied marks a transactional ID that the user may not use.
var errIDDenied = errors.New("permission denied for the transactional ID")

// producerErrorCodes has the errors that a client must not retry. librdkafka, like the other clients, reports
// TRANSACTIONAL_ID_AUTHORIZATION_FAILED to the application at once.
var producerErrorCodes = []errorMapping{
	{errIDDenied, kerr.TransactionalIDAuthorizationFailed},
	{transaction.ErrUnsupported, kerr.TransactionalIDAuthorizationFailed},
	{participant.ErrFenced, kerr.InvalidProducerEpoch},
	{participant.ErrNotOpen, kerr.InvalidTxnState},
	{registry.ErrInvalidState, kerr.InvalidTxnState},
	{registry.ErrInvalidTimeout, kerr.InvalidTransactionTimeout},
	{registry.ErrUnknownProducer, kerr.InvalidProducerIDMapping},
	{transaction.ErrNotFound, kerr.TransactionalIDNotFound},
}

// listTransactionErrorCodes returns the overrides of groupCall.reportError. retryKind is for a request that must wait for other transactions.
func listTransactionErrorCodes(knowsProducerFenced bool, retryKind *kerr.Error) (mappings []errorMapping) {
	if knowsProducerFenced {
		mappings = append(mappings, errorMapping{participant.ErrFenced, kerr.ProducerFenced})
	}
	for _, sentinel := range []error{registry.ErrConcurrent, registry.ErrWrongNumber, registry.ErrFull, participant.ErrTooManyOpen} {
		mappings = append(mappings, errorMapping{sentinel, retryKind})
	}
	return append(mappings, producerErrorCodes...)
}

func (g *groupCall) reportTransactionError(err error, knowsProducerFenced bool) int16 {
	if err == nil {
		return 0
	}
	return g.reportError(err, listTransactionErrorCodes(knowsProducerFenced, kerr.ConcurrentTransactions)...)
}

func (c *connection) newTransactionCall(current *call, id string, producer registry.Producer, isAbandoned func() bool) transaction.Call {
	return transaction.Call{
		ID: id, Producer: producer, Session: &c.transactions, Position: current.startPosition, GetReceivedPosition: c.getReceivedBytes, IsAbandoned: isAbandoned,
	}
}

// callCoordinator authorizes id, and runs start on the core loop. It blocks.
func callCoordinator[Result any](
	g *groupCall, id string, producerID int64, epoch int16, start func(Transactions, transaction.Call, func(Result, error)),
) (result Result, err error) {
	if err := g.call.checkPermission(access.WriteTransactionalID, id, errIDDenied); err != nil {
		return result, err
	}
	producerCall := g.newTransactionCall(g.call, id, registry.Producer{ID: producerID, Epoch: epoch}, g.isAbandoned)
	return sched.Await(g.closeContext, g.server.core.loop, func(done func(Result, error)) { start(g.server.config.Transactions, producerCall, done) })
}

func (g *groupCall) initTransactionalProducer(request *kmsg.InitProducerIDRequest) kmsg.Response {
	response := &kmsg.InitProducerIDResponse{ProducerID: noValue, ProducerEpoch: noValue}
	previous := registry.Producer{ID: request.ProducerID, Epoch: request.ProducerEpoch}
	if (previous.ID < 0) != (previous.Epoch < 0) {
		response.ErrorCode = kerr.InvalidRequest.Code
		return response
	}
	if previous.ID < 0 {
		previous = registry.Producer{}
	}
	init := registry.Init{Timeout: time.Duration(request.TransactionTimeoutMillis) * time.Millisecond, UserName: g.getShareName()}
	producer, err := callCoordinator(g, *request.TransactionalID, previous.ID, previous.Epoch, func(t Transactions, call transaction.Call, done func(registry.Producer, error)) {
		t.InitProducer(call, init, done)
	})
	if errors.Is(err, registry.ErrUnknownProducer) { // the cluster has no shards, which FindCoordinator creates
		response.ErrorCode = kerr.NotCoordinator.Code
	} else if response.ErrorCode = g.reportTransactionError(err, request.Version >= 4); err == nil {
		response.ProducerID, response.ProducerEpoch = producer.ID, producer.Epoch
	}
	return response
}

// addPartitionsToTransaction adds all partitions or none.
func (g *groupCall) addPartitionsToTransaction(request *kmsg.AddPartitionsToTxnRequest) kmsg.Response {
	resolver := &partitionResolver{view: g.server.config.Cluster.GetView()}
	response, partitionIDs, isRefused := g.resolveAddedPartitions(request, resolver)
	if errors.Is(resolver.err, metadata.ErrStale) {
		resolver = g.syncResolver()
		response, partitionIDs, isRefused = g.resolveAddedPartitions(request, resolver)
	}
	_, err := callCoordinator(g, request.TransactionalID, request.ProducerID, request.ProducerEpoch, func(t Transactions, call transaction.Call, done func(struct{}, error)) {
		if isRefused || len(partitionIDs) == 0 {
			done(struct{}{}, resolver.err)
			return
		}
		t.AddPartitions(call, partitionIDs, func(err error) { done(struct{}{}, err) })
	})
	code := g.reportTransactionError(err, request.Version >= 2)
	for _, topic := range response.Topics {
		for index := range topic.Partitions {
			if result := &topic.Partitions[index]; code != 0 || !isRefused {
				result.ErrorCode = code
			} else {
				result.ErrorCode = cmp.Or(result.ErrorCode, kerr.OperationNotAttempted.Code)
			}
		}
	}
	return response
}

// resolveAddedPartitions returns a response with the errors of single partitions.
func (g *groupCall) resolveAddedPartitions(
	request *kmsg.AddPartitionsToTxnRequest, resolver *partitionResolver,
) (response *kmsg.AddPartitionsToTxnResponse, partitionIDs []identity.GroupID, isRefused bool) {
	response = &kmsg.AddPartitionsToTxnResponse{}
	for _, topic := range request.Topics {
		results := make([]kmsg.AddPartitionsToTxnResponseTopicPartition, len(topic.Partitions))
		denied := g.call.authorizePermission(access.WriteTopic, topic.Topic)
		for index, partitionIndex := range topic.Partitions {
			partitionID, code := identity.GroupID(0), denied.code
			if code == 0 {
				partitionID, code = resolver.findServedID(topic.Topic, partitionIndex)
			}
			results[index].Partition, results[index].ErrorCode = partitionIndex, code
			partitionIDs, isRefused = append(partitionIDs, partitionID), isRefused || code != 0
		}
		response.Topics = append(response.Topics, kmsg.AddPartitionsToTxnResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response, partitionIDs, isRefused
}

// findServedID is findID with an error code. Clients retry it, also for a partition that is being created.
func (r *partitionResolver) findServedID(topicName string, partitionIndex int32) (partitionID identity.GroupID, errorCode int16) {
	if partitionID, _ = r.findID(topicName, partitionIndex); partitionID == 0 {
		return 0, kerr.UnknownTopicOrPartition.Code
	}
	return partitionID, 0
}

func (g *groupCall) addOffsetsToTransaction(request *kmsg.AddOffsetsToTxnRequest) kmsg.Response {
	denial := g.authorizeGroup(request.Group)
	_, err := callCoordinator(g, request.TransactionalID, request.ProducerID, request.ProducerEpoch, func(t Transactions, call transaction.Call, done func(struct{}, error)) {
		if denial != nil {
			done(struct{}{}, denial)
			return
		}
		t.AddGroup(call, request.Group, func(err error) { done(struct{}{}, err) })
	})
	if err == nil && g.handover.GetProfile().AwaitsOmittedCoordinator {
		g.disconnectAfterSilence()
	}
	return &kmsg.AddOffsetsToTxnResponse{ErrorCode: g.reportTransactionError(err, request.Version >= 2)}
}

// disconnectAfterSilence ends the connection unless it receives another request within maxCommitSilence.
// A client that is only slow reconnects, and its transaction continues.
func (c *connection) disconnectAfterSilence() {
	if c.silenceTimer != nil {
		c.silenceTimer.Stop()
	}
	receivedBytes := c.getReceivedBytes()
	c.silenceTimer = time.AfterFunc(maxCommitSilence, func() {
		if c.readContext.Err() == nil && c.getReceivedBytes() == receivedBytes {
			c.stopReading()
		}
	})
}

func (g *groupCall) endTransaction(request *kmsg.EndTxnRequest) kmsg.Response {
	next, err := callCoordinator(g, request.TransactionalID, request.ProducerID, request.ProducerEpoch, func(t Transactions, call transaction.Call, done func(registry.Producer, error)) {
		t.EndTransaction(call, request.Commit, request.Version >= minImplicitEndVersion, done)
	})
	if err != nil {
		next = registry.Producer{ID: noValue, Epoch: noValue}
	}
	return &kmsg.EndTxnResponse{ErrorCode: g.reportTransactionError(err, request.Version >= 2), ProducerID: next.ID, ProducerEpoch: next.Epoch}
}

// commitTransactionalOffsets is commitOffsets within the ongoing transaction.
func (g *groupCall) commitTransactionalOffsets(request *kmsg.TxnOffsetCommitRequest) kmsg.Response {
	commit := &kmsg.OffsetCommitRequest{Group: request.Group, Generation: request.Generation, MemberID: request.MemberID, InstanceID: request.InstanceID}
	for _, topic := range request.Topics {
		partitions := make([]kmsg.OffsetCommitRequestTopicPartition, len(topic.Partitions))
		for index, p := range topic.Partitions {
			partitions[index] = kmsg.OffsetCommitRequestTopicPartition{Partition: p.Partition, Offset: p.Offset, LeaderEpoch: p.LeaderEpoch, Metadata: p.Metadata}
		}
		commit.Topics = append(commit.Topics, kmsg.OffsetCommitRequestTopic{Topic: topic.Topic, Partitions: partitions})
	}
	findTransaction := func() (*participant.Transaction, error) {
		// A producer sends no heartbeats. librdkafka caches the group's coordinator, and can block once Metadata omits that broker.
		if g.server.mustRedirectMembers(request.Group) {
			return nil, errExiting
		}
		ongoing, err := callCoordinator(g, request.TransactionalID, request.ProducerID, request.ProducerEpoch,
			func(t Transactions, call transaction.Call, done func(participant.Transaction, error)) {
				t.JoinGroupCommit(call, request.Group, request.Version >= minImplicitCommitVersion, done)
			})
		return &ongoing, err
	}
	response := &kmsg.TxnOffsetCommitResponse{}
	for _, topic := range g.executeCommit(commit, findTransaction, listTransactionErrorCodes(false, kerr.CoordinatorLoadInProgress)...).Topics {
		results := make([]kmsg.TxnOffsetCommitResponseTopicPartition, len(topic.Partitions))
		for index, result := range topic.Partitions {
			results[index].Partition, results[index].ErrorCode = result.Partition, result.ErrorCode
		}
		response.Topics = append(response.Topics, kmsg.TxnOffsetCommitResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response
}
