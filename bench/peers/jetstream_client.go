package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

// jetStreamClient publishes asynchronously, over one connection per producer in turn.
type jetStreamClient struct {
	publishers []jetstream.JetStream
	sentCount  atomic.Uint64
	pending    sync.Map // from *nats.Msg to *appendRequest
}

func (d *jetStreamDriver) newClient(ctx context.Context, load bench.Config, requestTimeout time.Duration) (*jetStreamClient, error) {
	c := &jetStreamClient{}
	for index := range load.ProducerCount {
		publisher, err := d.openJetStream(ctx, index%nodeCount,
			jetstream.WithPublishAsyncMaxPending(computeMaxPendingCount(load)),
			jetstream.WithPublishAsyncTimeout(requestTimeout),
			jetstream.WithPublishAsyncAckHandler(func(_ jetstream.JetStream, message *nats.Msg, _ *jetstream.PubAck) {
				c.finishAttempt(message, (*appendRequest).acknowledge)
			}),
			jetstream.WithPublishAsyncErrHandler(func(_ jetstream.JetStream, message *nats.Msg, _ error) {
				c.finishAttempt(message, (*appendRequest).retry)
			}))
		if err != nil {
			c.close()
			return nil, err
		}
		c.publishers = append(c.publishers, publisher)
	}
	return c, nil
}

func (c *jetStreamClient) sendAppend(request *appendRequest) {
	message := &nats.Msg{Subject: formatStreamName(int(request.record.Partition)), Data: request.record.Value}
	c.pending.Store(message, request)
	publisher := c.publishers[c.sentCount.Add(1)%uint64(len(c.publishers))]
	if _, err := publisher.PublishMsgAsync(message, jetstream.WithRetryAttempts(0)); err != nil {
		c.finishAttempt(message, (*appendRequest).retry)
	}
}

func (c *jetStreamClient) finishAttempt(message *nats.Msg, finish func(*appendRequest)) {
	if request, isPending := c.pending.LoadAndDelete(message); isPending {
		finish(request.(*appendRequest))
	}
}

func (c *jetStreamClient) close() {
	for _, publisher := range c.publishers {
		publisher.Conn().Close()
	}
}
