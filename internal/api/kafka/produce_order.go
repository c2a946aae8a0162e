package kafka

import (
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// This file keeps the batches of a connection in order. A batch is refused if its client sent it
// before it saw the failure of its predecessor, whose retry it would overtake.

// maxUnknownPartitionCount is how many more failures than the cluster has groups a connection may
// remember. Beyond that it is closed.
const maxUnknownPartitionCount = 4096

// maxTransitTime is how long after a refusal a batch with the next sequence counts as sent before it.
const maxTransitTime = 250 * time.Millisecond

// produceOrder is the state of one connection.
type produceOrder struct {
	// These belong to the strand. requestCount counts the calls of addRequest.
	lastBatches    lastBatches
	requestCount   int64
	isCheckPending bool
	// openCount is the number of requests that the core loop had queued when the socket was last seen open.
	openCount atomic.Int64
	// successorRefusals has the groups whose last batch was refused for its predecessor. It belongs to the core loop.
	successorRefusals refusalTracker
}

// addRequest numbers a request that strand is about to pass to the core loop.
//
// A request must not overtake those that its client sends on a new connection after it has closed this one. So
// the socket must be seen open after the request has its position in the core's queue. The strand makes that
// system call once for all its requests of a batch, which saves it the core loop unless that is faster.
func (o *produceOrder) addRequest(strand *eventloop.Strand, socket net.Conn) (number int64) {
	if !o.isCheckPending && !strand.IsOnMain() {
		o.isCheckPending = true
		strand.RunAfterHandoff(func() {
			if o.isCheckPending = false; !tlsconn.IsClosed(socket) {
				o.openCount.Store(o.requestCount)
			}
		})
	}
	o.requestCount++
	return o.requestCount
}

func (o *produceOrder) wasOpenAfterHandoff(number int64) bool { return number <= o.openCount.Load() }

// hasPersistentRefusals reports whether, for maxRefusalTime, every batch of a group has followed a failed
// one. A client whose backoff is shorter than the delay of the responses would sustain that forever. On a
// new connection it starts with its oldest batch. It runs on the core loop, which sets the errors of predecessors.
func (o *produceOrder) hasPersistentRefusals(proposals []*replica.Proposal, now time.Time) (isPersistent bool) {
	for _, proposal := range proposals { // this is the core loop's first access to them
		prefetch.Object(proposal)
	}
	for _, proposal := range proposals {
		if proposal.Previous != nil {
			prefetch.Object(&proposal.Previous.Err)
		}
	}
	for _, proposal := range proposals {
		if proposal.Previous == nil || proposal.Previous.Err == nil {
			delete(o.successorRefusals.periods, proposal.GroupID)
		} else if o.successorRefusals.recordRefusal(proposal.GroupID, now) >= maxRefusalTime {
			isPersistent = true
		}
	}
	return isPersistent
}

// lastBatches holds, per partition, a connection's last batch if that is unanswered or has failed.
type lastBatches map[partitionKey]lastBatch

type lastBatch struct {
	unanswered *producedBatch
	failure    batchFailure
	// gapSequence is that of the first batch that deferSequenceError has seen since the last success.
	gapSequence producerSequence
}

// batchFailure describes the successors of a failed batch. The zero value has none.
type batchFailure struct {
	// receivedBytes is the size of the input when the response was written. It is 0 unless the client may retry.
	receivedBytes int64
	// nextSequence also identifies a successor that was in transit at that time. A batch
	// with it may equally follow a retry that has succeeded through another node.
	nextSequence producerSequence
	// redirectionTime is when the client was sent to another node, or zero.
	redirectionTime time.Time
	isDiskFull      bool
}

// producerSequence is a position in the records of a producer. It is zero without idempotence.
type producerSequence struct {
	producerID   int64
	sequence     int32
	epoch        int16
	isIdempotent bool
}

// readHeader notes what the order of b depends on. batch need not be valid.
func (b *producedBatch) readHeader(batch recordbatch.Header) {
	if len(batch) < recordbatch.HeaderBytes {
		return
	}
	b.isDivisible = batch.GetRecordCount() > 1
	if batch.IsIdempotent() {
		b.baseSequence = producerSequence{batch.GetProducerID(), batch.GetBaseSequence(), batch.GetProducerEpoch(), true}
		b.endSequence = batch.GetEndSequence()
	}
}

// describeFailure requires that b.result has an error code.
func (b *producedBatch) describeFailure(receivedBytes int64) batchFailure {
	failure := batchFailure{nextSequence: b.baseSequence, isDiskFull: errors.Is(b.proposal.Err, replica.ErrDiskFull)}
	failure.nextSequence.sequence = b.endSequence
	// The Java client splits a batch that is too large, and sends the parts.
	if code := b.result.ErrorCode; kerr.TypedErrorForCode(code).Retriable || code == kerr.MessageTooLarge.Code && b.isDivisible {
		failure.receivedBytes = receivedBytes
	}
	return failure
}

// findPrevious returns the Previous of the proposal of batch, which belongs to p.
func (l lastBatches) findPrevious(p *produce, batch *producedBatch) *replica.Proposal {
	last := l[batch.key]
	hasNextSequence := batch.baseSequence.isIdempotent && batch.baseSequence == last.failure.nextSequence
	// A slow producer returns with the next sequence when the leadership does. Its refusal would cost a backoff,
	// so the partition decides. With digests it refuses every gap, even of a producer that it does not know.
	batch.mayFollowFailure = hasNextSequence && !last.failure.redirectionTime.IsZero() &&
		p.startedAt.Sub(last.failure.redirectionTime) > maxTransitTime && p.connection.server.config.Cluster.GetView().Supports(version.BatchDigests)
	isSuccessor := p.call.startPosition < last.failure.receivedBytes || hasNextSequence && !batch.mayFollowFailure
	switch {
	case isSuccessor && last.failure.isDiskFull:
		return &replica.Proposal{Err: replica.ErrDiskFull}
	case isSuccessor:
		return &replica.Proposal{Err: errcode.ErrUnavailable}
	case last.unanswered == nil:
		return nil
	case last.unanswered.isForwardedOnce: // a local proposal could overtake it, and a producer that pipelines needs the hint
		return &replica.Proposal{Err: errcode.ErrUnavailable}
	case last.unanswered.proposal.GroupID != batch.proposal.GroupID: // the topic was created again
		return &replica.Proposal{Err: errcode.ErrUnavailable}
	default:
		return &last.unanswered.proposal
	}
}

// recordStart follows findPrevious, or the refusal of an invalid batch.
func (l lastBatches) recordStart(batch *producedBatch) {
	last := lastBatch{unanswered: batch, gapSequence: l[batch.key].gapSequence}
	if batch.result.ErrorCode != 0 {
		if last.failure = batch.describeFailure(math.MaxInt64); last.failure == (batchFailure{}) {
			return
		}
	}
	l[batch.key] = last
}

// deferSequenceError follows completeResult. It makes OUT_OF_ORDER_SEQUENCE_NUMBER retriable until the
// client repeats that batch. librdkafka can send a batch to a new leader before the retry of its predecessor,
// and answers this error with a new epoch, which duplicates the unacknowledged batches of all partitions.
func (l lastBatches) deferSequenceError(batch *producedBatch) {
	last, exists := l[batch.key]
	switch gap, sequence := last.gapSequence, batch.baseSequence; {
	case !exists:
		return
	case batch.result.ErrorCode == 0:
		last.gapSequence = producerSequence{}
	case batch.result.ErrorCode == kerr.OutOfOrderSequenceNumber.Code && sequence != gap:
		batch.result.ErrorCode = kerr.NotEnoughReplicas.Code
		if !gap.isIdempotent || gap.producerID != sequence.producerID || gap.epoch != sequence.epoch || sequence.sequence < gap.sequence {
			last.gapSequence = sequence
		}
	}
	l[batch.key] = last
}

// recordResults follows completeResult for all batches.
func (p *produce) recordResults() {
	c, receivedBytes := p.connection, int64(0)
	for index := range p.batches {
		batch := &p.batches[index]
		switch last := c.order.lastBatches[batch.key]; {
		case last.unanswered != batch:
		case batch.result.ErrorCode == 0:
			delete(c.order.lastBatches, batch.key)
		default:
			if receivedBytes == 0 {
				receivedBytes = c.getReceivedBytes()
			}
			failure := batch.describeFailure(receivedBytes)
			if batch.result.ErrorCode == kerr.NotLeaderForPartition.Code && batch.proposal.Err != nil {
				failure.redirectionTime = time.Now()
			}
			c.order.lastBatches[batch.key] = lastBatch{failure: failure, gapSequence: last.gapSequence}
		}
	}
	if receivedBytes > 0 && len(c.order.lastBatches) > maxUnknownPartitionCount+c.server.config.Cluster.GetView().CountGroups() {
		c.stopReading()
	}
}

// isAbandoned reports whether the client has given up on p, and may have sent later batches to
// another node. Unlike connection.isAbandoned it requires a visible close, because backpressure
// resembles a hidden one. It is safe for concurrent use.
func (p *produce) isAbandoned() bool {
	c := p.connection
	return p.acks != 0 && !c.handover.Producer.IsOutputClosed() && c.isClosed()
}
