package kafka

import (
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// minRecordBatchVersion is the first Produce version that carries record batches.
	minRecordBatchVersion = 3
	// The request's timeout is clamped to this range. Kafka ignores it unless acks is
	// all, so clients may send 0, but here every append waits for a quorum.
	minProduceTimeout = time.Second
	maxProduceTimeout = 30 * time.Second
	// maxLoopDecompressionBytes is how much of one request is decompressed before the rest is offloaded.
	maxLoopDecompressionBytes = 64 << 10
)

// produce is a Produce request in progress. The reader builds it, the core fills in
// the proposals, and the writer answers it.
type produce struct {
	connection     *connection
	call           *call
	acks           int16
	startedAt      time.Time
	timeout        time.Duration
	response       kmsg.ProduceResponse
	batches        []producedBatch // one per partition, in request order
	requestRefusal refusal
	proposals      []*replica.Proposal   // of the batches that were not refused
	growthBytes    int                   // by which convertBatch has enlarged the batches
	isLocal        bool                  // proposed without the Router
	number         int64                 // from produceOrder.addRequest, if isLocal
	transaction    *transactionalProduce // nil without a transactional ID
}

// partitionKey is a partition as the client names it. Unlike the GroupID, it is known for
// a topic that the view lacks, and outlasts the replacement of a group during its creation.
type partitionKey struct {
	topicName      string
	partitionIndex int32
}

// newPartitionKey omits a name that no topic can have, which bounds the time to hash the key.
func newPartitionKey(topicName string, partitionIndex int32) partitionKey {
	if len(topicName) > metadata.MaxTopicNameBytes {
		topicName = ""
	}
	return partitionKey{topicName, partitionIndex}
}

type producedBatch struct {
	key       partitionKey
	proposal  replica.Proposal
	sizeBytes int
	result    *kmsg.ProduceResponseTopicPartition

	baseSequence producerSequence
	endSequence  int32
	isDivisible  bool
	// mayFollowFailure means that a sequence error is due to a refused predecessor, which the client will retry.
	mayFollowFailure bool
	// isForwardedOnce is set by tryForwardOnce.
	isForwardedOnce bool
}

func prepareProduce(c *connection, received *call, decoded kmsg.Request) {
	request := decoded.(*kmsg.ProduceRequest)
	c.handover.RecordClientID(received.clientID)
	p := &produce{
		connection: c, call: received, acks: request.Acks, startedAt: time.Now(),
		timeout: clampMillis(request.TimeoutMillis, minProduceTimeout, maxProduceTimeout), requestRefusal: checkProduceRequest(request),
	}
	received.start, received.respond = p.startProposals, p.writeResponse
	if isTransactional(request.TransactionID) && p.requestRefusal.code == 0 {
		p.transaction = &transactionalProduce{id: *request.TransactionID}
		p.requestRefusal = p.checkTransactionalID()
	}
	targets := p.layOutResponse(request)
	p.reportLossRisk(request)
	view := c.resolveTargets(c.reader, received, targets)
	c.requestMetadataRefresh(targets)

	budget := recordbatch.Budget{RemainingBytes: maxLoopDecompressionBytes}
	if index := p.encodeCommands(view, targets, 0, &budget); index < len(targets) {
		c.reader.Offload(func() { p.encodeCommands(view, targets, index, nil) })
	}
	if p.transaction != nil {
		p.encodeTransactionalCommands(view, targets)
	}
	p.reserveGrowth()
	c.workBytes += maxLoopDecompressionBytes - budget.RemainingBytes
}

// startProposals runs on the strand.
func (p *produce) startProposals() {
	c := p.connection
	c.recordProduce(p)
	p.proposals = make([]*replica.Proposal, 0, len(p.batches))
	for index := range p.batches {
		batch := &p.batches[index]
		if batch.result.ErrorCode == 0 {
			batch.proposal.Previous = c.order.lastBatches.findPrevious(p, batch)
			p.proposals = append(p.proposals, &batch.proposal)
		}
		c.order.lastBatches.recordStart(batch)
	}
	if len(p.proposals) == 0 {
		c.pipeline.markReady(p.call)
		return
	}
	if p.isLocal = !c.handover.Producer.IsForwarded() && !p.tryForwardOnce(); p.isLocal {
		c.handover.Producer.StartLocalRequest()
		p.number = c.order.addRequest(c.shard.Strand, c.socket)
	}
	c.server.core.startProduce(c.reader, p)
}

// propose implements proposer.
func (p *produce) propose(replicas Replicas, router Router) {
	c := p.connection
	if (!p.isLocal || !c.order.wasOpenAfterHandoff(p.number)) && p.isAbandoned() {
		for _, proposal := range p.proposals {
			proposal.Previous, proposal.Err = nil, errAbandoned
		}
		c.pipeline.markReady(p.call)
		return
	}
	if c.order.hasPersistentRefusals(p.proposals, p.startedAt) {
		c.stopReading()
	}
	done := func() {
		p.traceProposals()
		c.pipeline.markReady(p.call)
	}
	if p.isLocal {
		replicas.Propose(p.proposals, p.timeout, done)
	} else {
		router.ProposeUnlessAbandoned(p.proposals, p.timeout, p.isAbandoned, done)
	}
}

func clampMillis(millis int32, minimum, maximum time.Duration) time.Duration {
	return min(max(time.Duration(millis)*time.Millisecond, minimum), maximum)
}

// layOutResponse gives each partition of request a batch and a result, and returns their targets.
func (p *produce) layOutResponse(request *kmsg.ProduceRequest) []target {
	batchCount := 0
	for _, topic := range request.Topics {
		batchCount += len(topic.Partitions)
	}
	p.response.Version = request.Version
	p.response.Topics = make([]kmsg.ProduceResponseTopic, len(request.Topics))
	p.batches = make([]producedBatch, 0, batchCount)
	targets, results := make([]target, 0, batchCount), make([]kmsg.ProduceResponseTopicPartition, batchCount)
	for topicIndex, topic := range request.Topics {
		p.response.Topics[topicIndex] = kmsg.ProduceResponseTopic{Topic: topic.Topic, Partitions: results[len(targets):][:len(topic.Partitions)]}
		for _, requested := range topic.Partitions {
			result := &results[len(targets)]
			result.Default()
			result.Partition, result.BaseOffset = requested.Partition, noValue
			p.batches = append(p.batches, producedBatch{
				key: newPartitionKey(topic.Topic, requested.Partition), sizeBytes: len(requested.Records), result: result,
			})
			targets = append(targets, target{
				topic: topicKey{name: topic.Topic}, partitionIndex: requested.Partition, batch: requested.Records, needsMinQuorum: request.Acks == -1,
			})
		}
	}
	return targets
}

// encodeCommands gives the batches from firstIndex on a command or a refusal. It returns the
// index of the first batch that exceeds budget, or else len(targets).
func (p *produce) encodeCommands(view *metadata.View, targets []target, firstIndex int, budget *recordbatch.Budget) int {
	now := p.connection.server.config.GetCommandTime()
	for index := firstIndex; index < len(targets); index++ {
		batch, t := &p.batches[index], &targets[index]
		batch.readHeader(t.batch)
		refused, isDecided := checkTarget(t, p.requestRefusal), true
		var digest recordbatch.Digest
		rules := recordbatch.Rules{
			Timestamps:      getTimestampRange(&t.records, now),
			RequiresKeys:    t.cleanupPolicy.Compacts(),
			IsTransactional: p.transaction != nil && batch.baseSequence.isIdempotent && recordbatch.Header(t.batch).IsTransactional(),
		}
		if refused.code == 0 {
			digest, refused, isDecided = validateBatch(t.batch, rules, budget)
		}
		if refused.code == 0 && isDecided && t.records != (metadata.RecordSettings{}) {
			refused, isDecided = p.convertBatch(batch, t, now, budget)
		}
		if !isDecided {
			return index
		}
		batch.result.ErrorCode, batch.result.ErrorMessage = refused.code, refused.message
		if refused.code == kerr.InvalidRecord.Code && rules.RequiresKeys {
			batch.result.ErrorRecords = describeNullKeys(t.batch, budget)
		}
		if batch.proposal.GroupID = t.groupID; refused.code == 0 && rules.IsTransactional {
			p.transaction.valid = append(p.transaction.valid, validBatch{index, digest})
		} else if refused.code == 0 {
			batch.proposal.Command = encodeAppend(view, t, t.batch, digest, now)
		}
	}
	return len(targets)
}

// checkProduceRequest returns the refusal that applies to all batches of request.
func checkProduceRequest(request *kmsg.ProduceRequest) refusal {
	switch {
	case request.Version < minRecordBatchVersion:
		return newRefusal(kerr.UnsupportedVersion, "Produce version %d is below %d", request.Version, minRecordBatchVersion)
	case request.Acks < -1 || request.Acks > 1:
		return newRefusal(kerr.InvalidRequiredAcks, "acks is %d: expected -1, 0 or 1", request.Acks)
	default:
		return refusal{}
	}
}

func checkTarget(t *target, requestRefusal refusal) refusal {
	switch t.errorCode {
	case 0:
		return requestRefusal
	case kerr.MessageTooLarge.Code:
		return newRefusal(kerr.MessageTooLarge, "batch of %d bytes exceeds the topic's limit of %d", len(t.batch), t.maxBatchBytes)
	case kerr.NotEnoughReplicas.Code:
		return newRefusal(kerr.NotEnoughReplicas, "the majority of the partition's replicas is below the topic's min.insync.replicas")
	default:
		return refusal{code: t.errorCode, message: t.denial}
	}
}

func validateBatch(batch []byte, rules recordbatch.Rules, budget *recordbatch.Budget) (digest recordbatch.Digest, refused refusal, isDecided bool) {
	digest, err := rules.Validate(batch, budget)
	if errors.Is(err, recordbatch.ErrInvalidTimestamp) {
		return 0, translateError(err, nil, kerr.InvalidTimestamp), true
	}
	if errors.Is(err, recordbatch.ErrCorrupt) { // clients retry this code, so exclude a permanent cause
		if batches, _ := recordbatch.Split(batch); len(batches) > 1 {
			return 0, newRefusal(kerr.InvalidRecord, "partition has %d record batches: expected 1 per request", len(batches)), true
		}
	}
	return digest, translateError(err, batchErrorCodes, kerr.InvalidRecord), !errors.Is(err, recordbatch.ErrOverBudget)
}

// describeNullKeys lets a client tell the invalid records of a refused batch from the others.
func describeNullKeys(batch []byte, budget *recordbatch.Budget) (described []kmsg.ProduceResponseTopicPartitionErrorRecord) {
	const maxRecordCount = 100
	for _, index := range recordbatch.ListNullKeys(batch, maxRecordCount, budget) {
		described = append(described, kmsg.ProduceResponseTopicPartitionErrorRecord{RelativeOffset: index})
	}
	return described
}

func (p *produce) writeResponse() error {
	c := p.connection
	hints := leaderHints{cluster: c.server.config.Cluster}
	var lastErrorCode int16
	appendedBytes := 0
	for index := range p.batches {
		batch := &p.batches[index]
		batch.completeResult(&hints)
		if c.handover.GetProfile().BumpsEpochAfterSequenceError {
			c.order.lastBatches.deferSequenceError(batch)
		}
		if c.mayHintOnSuccess(batch) {
			batch.result.CurrentLeader.LeaderID, batch.result.CurrentLeader.LeaderEpoch = hints.addHint(batch.proposal.GroupID, batch.proposal.Leader)
		}
		c.disconnectAfterRefusal(batch.proposal.GroupID, batch.result.ErrorCode)
		if batch.result.ErrorCode == 0 {
			appendedBytes += batch.sizeBytes
		} else {
			lastErrorCode = batch.result.ErrorCode
			c.server.counters.produceErrorCount.Add(1)
		}
	}
	p.recordResults()
	p.traceOutcome(appendedBytes, lastErrorCode != 0)
	if p.isLocal {
		c.handover.Producer.FinishLocalRequest()
	}
	latency := time.Since(p.startedAt)
	c.server.counters.recordProduce(appendedBytes, latency)
	throttleTime := p.settleThrottle(latency)

	if p.acks == 0 {
		if lastErrorCode != 0 { // a disconnect is the only way to make the client refresh its metadata
			return fmt.Errorf("%w: %w", errUnacknowledgedProduce, kerr.ErrorForCode(lastErrorCode))
		}
		return nil
	}
	if c.handover.Producer.IsOutputClosed() { // a failed write would end the input too
		return nil
	}
	p.response.ThrottleMillis = int32(max(throttleTime, c.handover.GetThrottleTime()).Milliseconds())
	if len(hints.brokers) > 0 {
		hints.brokers = p.redirectProducer(hints.brokers)
	}
	for _, broker := range hints.brokers {
		p.response.Brokers = append(p.response.Brokers, kmsg.ProduceResponseBroker(broker))
	}
	return c.output.WriteResponse(p.call.header, &p.response)
}

// completeResult enters the outcome of the proposal, unless the batch was refused.
func (b *producedBatch) completeResult(hints *leaderHints) {
	proposal, result := &b.proposal, b.result
	switch {
	case result.ErrorCode != 0:
	case proposal.Err == nil && proposal.Result.Err == nil:
		result.BaseOffset = int64(proposal.Result.Value)
	case proposal.Err == nil && b.mayFollowFailure && errors.Is(proposal.Result.Err, partition.ErrOutOfOrderSequence):
		result.ErrorCode = kerr.NotLeaderForPartition.Code
	case proposal.Err == nil && errors.Is(proposal.Result.Err, partition.ErrDuplicateSequence):
		result.ErrorCode = kerr.DuplicateSequenceNumber.Code // clients take it for a success
	case proposal.Err == nil:
		refused := translateError(proposal.Result.Err, appendErrorCodes, kerr.InvalidRecord)
		result.ErrorCode, result.ErrorMessage = refused.code, refused.message
	case errors.Is(proposal.Err, replica.ErrDiskFull), errors.Is(proposal.Err, partition.ErrProducerMemory):
		// kafka-python does not retry KAFKA_STORAGE_ERROR.
		result.ErrorCode, result.ErrorMessage = kerr.NotEnoughReplicas.Code, new(proposal.Err.Error())
	case errors.Is(proposal.Err, errcode.ErrNotLeader), errors.Is(proposal.Err, errcode.ErrUnavailable):
		// Clients conclude from this code that the batch was not appended.
		result.ErrorCode = kerr.NotLeaderForPartition.Code
	default:
		result.ErrorCode = kerr.RequestTimedOut.Code
	}
	if result.ErrorCode != 0 || proposal.Result.IsDuplicate { // the stored batch has the time of an earlier attempt
		result.LogAppendTime = noValue
	}
	if result.ErrorCode == kerr.NotLeaderForPartition.Code {
		result.CurrentLeader.LeaderID, result.CurrentLeader.LeaderEpoch = hints.addHint(proposal.GroupID, proposal.Leader)
	}
}
