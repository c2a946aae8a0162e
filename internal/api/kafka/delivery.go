package kafka

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

const (
	deliveryInterval = time.Second
	// minDeliveryStallTime allows for three retransmissions of a segment.
	minDeliveryStallTime = 3 * time.Second
	// maxWatchedCount bounds the system calls of a shard per deliveryInterval.
	maxWatchedCount = 64
	// maxUnusedWatchTime is how long a connection without responses keeps another from being watched.
	maxUnusedWatchTime = 5 * time.Second
)

type deliveryWatch struct {
	deliveredBytes int64
	// waitingSince is when deliveredBytes last grew or nothing was undelivered, and usedAt when it last grew.
	waitingSince, usedAt time.Time
}

// deliverySampler observes whether the responses of a shard reach their clients. It belongs to the strand, except for its atomics.
type deliverySampler struct {
	watches   map[*connection]deliveryWatch
	sampledAt time.Time
	latest    atomic.Pointer[deliveryCounts]
	// establishedCount counts the handshakes since the last SampleClients. Their connections may close before any sample.
	establishedCount atomic.Int64
}

// deliveryCounts separates producers, because one client may have a connection for each kind of request.
type deliveryCounts struct {
	stalledProducerCount, stalledOtherCount, deliveredCount int
	sampledAt                                               time.Time
}

func (s *deliverySampler) takeSample(active map[*connection]struct{}, now time.Time) {
	if now.Sub(s.sampledAt) < deliveryInterval-monitorInterval/2 {
		return
	}
	s.sampledAt = now
	maps.DeleteFunc(s.watches, func(c *connection, watch deliveryWatch) bool {
		return c.closeContext.Err() != nil || len(s.watches) == maxWatchedCount && watch.waitingSince.Sub(watch.usedAt) > maxUnusedWatchTime
	})
	for c := range active { // in random order
		if len(s.watches) == maxWatchedCount {
			break
		}
		if _, isWatched := s.watches[c]; !isWatched && c.abandonment.tcp != nil {
			s.watches[c] = deliveryWatch{deliveredBytes: c.abandonment.tcp.GetDeliveredBytes(), waitingSince: now, usedAt: now}
		}
	}
	counts := deliveryCounts{sampledAt: now}
	for c, watch := range s.watches {
		switch isDelivered, isStalled := watch.observeSocket(c.abandonment.tcp, now); {
		case isDelivered:
			counts.deliveredCount++
		case isStalled && c.order.requestCount > 0:
			counts.stalledProducerCount++
		case isStalled:
			counts.stalledOtherCount++
		}
		s.watches[c] = watch
	}
	s.latest.Store(&counts)
}

func (w *deliveryWatch) observeSocket(tcp *eventloop.Socket, now time.Time) (isDelivered, isStalled bool) {
	if tcp.GetWrittenBytes() == w.deliveredBytes {
		w.waitingSince = now
		return false, false
	}
	if deliveredBytes := tcp.GetDeliveredBytes(); deliveredBytes > w.deliveredBytes {
		*w = deliveryWatch{deliveredBytes: deliveredBytes, waitingSince: now, usedAt: now}
		return true, false
	}
	if !tcp.IsSendWindowOpen() { // the client has stopped reading
		w.waitingSince = now
	}
	return false, now.Sub(w.waitingSince) >= minDeliveryStallTime
}

// SampleClients returns the latest state of the responses. It is called once a second.
func (s *Server) SampleClients() health.ClientSample {
	var total deliveryCounts
	for _, sampled := range s.shards {
		total.deliveredCount += int(sampled.deliveries.establishedCount.Swap(0))
		if counts := sampled.deliveries.latest.Load(); counts != nil && time.Since(counts.sampledAt) < 2*deliveryInterval {
			total.stalledProducerCount += counts.stalledProducerCount
			total.stalledOtherCount += counts.stalledOtherCount
			total.deliveredCount += counts.deliveredCount
		}
	}
	return health.ClientSample{StalledCount: max(total.stalledProducerCount, total.stalledOtherCount), DeliveredCount: total.deliveredCount}
}
