package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	transactionalAttribute = 1 << 4
	maxAttemptCount        = 20
	// scratchTopic is created and deleted while it takes part in transactions. Nobody reads it.
	scratchTopic = "scratch"
)

// rawProducer follows the first transaction protocol, whose requests do not identify their transaction.
type rawProducer struct {
	transactionalID string
	id              int64
	epoch           int16
	sequences       map[history.Partition]int32
}

// startLateRequests starts producers whose requests arrive again after their transaction has ended.
func (r *run) startLateRequests(writers *workers) {
	for index := range 2 {
		r.startProber(writers, r.testbed.endpoint, true, 300*time.Millisecond, func(first *prober) {
			second := r.newProber(r.testbed.endpoint, true)
			defer second.close()
			for _, p := range []*prober{first, second} {
				// A transaction can time out during a fault.
				p.nodeIndex, p.expectedErrors = rand.IntN(r.NodeCount), []error{kerr.ConcurrentTransactions, kerr.InvalidProducerEpoch, kerr.InvalidTxnState, kerr.UnknownTopicOrPartition}
			}
			if err := sendLateRequests(first, second, &rawProducer{transactionalID: fmt.Sprint("late-", index), sequences: map[history.Partition]int32{}}); err != nil {
				r.countError("late requests", err)
			}
		})
	}
	r.startProber(writers, r.testbed.endpoint, false, 3*time.Second, (*prober).toggleScratchTopic)
}

// sendLateRequests begins a transaction through first, and ends it through second. The next one, with the opposite
// decision, must not be affected by what first then delivers.
func sendLateRequests(first, second *prober, producer *rawProducer) error {
	if err := producer.initialize(first); err != nil {
		return err
	}
	partition, isCommit := chooseAnyPartition(), rand.IntN(2) == 0
	earlierID, laterID := first.run.lastID.Add(1), first.run.lastID.Add(1)
	if err := producer.beginTransaction(first, partition, earlierID); err != nil {
		return err
	}
	if err := producer.endTransaction(second, earlierID, isCommit); err != nil {
		return err
	}
	// Its transaction ID has no commit, so no read_committed reader may get it.
	if err := producer.appendRecord(first, partition, first.run.lastID.Add(1)); !errors.Is(err, kerr.InvalidTxnState) {
		if err == nil {
			first.run.addViolation("append-outside-transaction", "%+v appended to %v", *producer, partition)
		}
		return err
	}
	if err := producer.beginTransaction(second, partition, laterID); err != nil {
		return err
	}
	if producer.sendEnd(first, isCommit) == nil {
		first.run.addCount("late EndTxn answered with success", 1)
	}
	first.run.addCount("late EndTxn", 1)
	err := producer.endTransaction(second, laterID, !isCommit)
	if errors.Is(err, kerr.InvalidTxnState) {
		first.run.addViolation("late-end-took-effect", "%+v cannot end transaction %d with commit=%t", *producer, laterID, !isCommit)
	}
	return err
}

// repeatWhileRetriable repeats a request of the coordinator, as client libraries do.
func repeatWhileRetriable(send func() error) (err error) {
	for attempt := range maxAttemptCount {
		if err = send(); !kerr.IsRetriable(err) && !errors.Is(err, kerr.ConcurrentTransactions) || errors.Is(err, kerr.UnknownTopicOrPartition) {
			break
		}
		time.Sleep(time.Duration(attempt) * 10 * time.Millisecond)
	}
	return err
}

func (r *rawProducer) initialize(p *prober) error {
	return repeatWhileRetriable(func() error {
		request := kmsg.NewPtrInitProducerIDRequest()
		request.TransactionalID, request.TransactionTimeoutMillis = &r.transactionalID, int32(transactionTimeout.Milliseconds())
		response, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.InitProducerIDResponse) int16 { return r.ErrorCode })
		if err == nil {
			r.id, r.epoch = response.ProducerID, response.ProducerEpoch
		}
		return err
	})
}

func (r *rawProducer) addPartition(p *prober, partition history.Partition) error {
	return repeatWhileRetriable(func() error {
		_, err := sendAttempt(p, &kmsg.AddPartitionsToTxnRequest{
			TransactionalID: r.transactionalID, ProducerID: r.id, ProducerEpoch: r.epoch,
			Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: partition.Topic, Partitions: []int32{partition.Index}}},
		}, attemptTimeout, func(r *kmsg.AddPartitionsToTxnResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
		return err
	})
}

func (r *rawProducer) beginTransaction(p *prober, partition history.Partition, transactionID int64) error {
	if err := r.addPartition(p, partition); err != nil {
		return err
	}
	if err := r.addPartition(p, history.Partition{Topic: scratchTopic}); err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) {
		return err
	}
	return r.appendRecord(p, partition, transactionID)
}

func (r *rawProducer) appendRecord(p *prober, partition history.Partition, transactionID int64) error {
	record, event := p.run.newRecord(partition)
	request := newProduceRequest(record, kmsg.RecordBatch{Attributes: transactionalAttribute, ProducerID: r.id, ProducerEpoch: r.epoch, FirstSequence: r.sequences[partition]})
	request.TransactionID, event.TransactionID = &r.transactionalID, transactionID
	err := p.sendProduce(request, event)
	if err == nil {
		r.sequences[partition]++
	}
	return err
}

func (r *rawProducer) sendEnd(p *prober, isCommit bool) error {
	request := &kmsg.EndTxnRequest{TransactionalID: r.transactionalID, ProducerID: r.id, ProducerEpoch: r.epoch, Commit: isCommit}
	_, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.EndTxnResponse) int16 { return r.ErrorCode })
	return err
}

func (r *rawProducer) endTransaction(p *prober, transactionID int64, isCommit bool) error {
	start := p.run.getTime()
	err := repeatWhileRetriable(func() error { return r.sendEnd(p, isCommit) })
	if transaction := (history.Transaction{Interval: p.run.endInterval(start), ID: transactionID, Outcome: getOutcome(err)}); isCommit {
		addEvent(p.run.recorder, "probe commit "+string(transaction.Outcome), &p.run.history.Transactions, transaction)
	}
	return err
}

// toggleScratchTopic creates or deletes the topic. No check depends on the outcome.
func (p *prober) toggleScratchTopic() {
	p.expectedErrors = []error{kerr.TopicAlreadyExists, kerr.UnknownTopicOrPartition}
	const timeoutMillis = 5000
	if rand.IntN(2) == 0 {
		_, _ = sendAttempt(p, &kmsg.DeleteTopicsRequest{TimeoutMillis: timeoutMillis, TopicNames: []string{scratchTopic}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new(scratchTopic)}}},
			attemptTimeout, func(r *kmsg.DeleteTopicsResponse) int16 { return r.Topics[0].ErrorCode })
		return
	}
	_, _ = sendAttempt(p, &kmsg.CreateTopicsRequest{TimeoutMillis: timeoutMillis, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: scratchTopic, NumPartitions: 1, ReplicationFactor: 3}}},
		attemptTimeout, func(r *kmsg.CreateTopicsResponse) int16 { return r.Topics[0].ErrorCode })
}
