package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

// retryBackoff equals that of the tuned Kafka client.
const retryBackoff = 10 * time.Millisecond

// appendClient makes single attempts. It is safe for concurrent use.
type appendClient interface {
	// sendAppend leads to one call of request.acknowledge or request.retry, unless the
	// client is closed first.
	sendAppend(request *appendRequest)
	close()
}

// retryingProducer is a bench.Producer that, like the Kafka client, bounds the
// unacknowledged records and retries each until it is acknowledged. Unlike that client it
// may duplicate and reorder records, which spares the server the cost of preventing that.
type retryingProducer struct {
	client appendClient
	// slots has one element per unacknowledged record.
	slots    chan struct{}
	isClosed atomic.Bool
}

type appendRequest struct {
	producer      *retryingProducer
	record        *kgo.Record
	handleOutcome func(*kgo.Record, error)
}

// runAppends closes client.
func runAppends(ctx context.Context, load bench.Config, client appendClient) (bench.Report, error) {
	return bench.RunAppends(ctx, load, &retryingProducer{client: client, slots: make(chan struct{}, computeMaxPendingCount(load))})
}

func computeMaxPendingCount(load bench.Config) int {
	return load.ProducerCount * load.ProducerBufferBytes / load.ValueBytes
}

func (p *retryingProducer) Produce(ctx context.Context, record *kgo.Record, handleOutcome func(*kgo.Record, error)) {
	select {
	case p.slots <- struct{}{}:
		p.client.sendAppend(&appendRequest{producer: p, record: record, handleOutcome: handleOutcome})
	case <-ctx.Done():
		handleOutcome(record, ctx.Err())
	}
}

func (p *retryingProducer) Close() {
	p.isClosed.Store(true)
	p.client.close()
}

func (r *appendRequest) acknowledge() {
	r.handleOutcome(r.record, nil)
	<-r.producer.slots
}

func (r *appendRequest) retry() {
	time.AfterFunc(retryBackoff, func() {
		if !r.producer.isClosed.Load() {
			r.producer.client.sendAppend(r)
		}
	})
}
