package kafka

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/fetchdelay"
	"github.com/churnlog/churnlog/internal/base/latency"
)

// Stats is a snapshot of a server's gauges and counters.
type Stats struct {
	// ConnectionCount, RequestMemoryBytes and ResponseMemoryBytes are gauges.
	ConnectionCount     int
	RequestMemoryBytes  int64
	ResponseMemoryBytes int64

	// RequestCounts has one counter per API name, such as "Produce".
	RequestCounts map[string]uint64
	// ProducedBytes and FetchedBytes count record batches in their wire format.
	ProducedBytes uint64
	FetchedBytes  uint64
	// RackFetchedBytes is the part for consumers that name a rack, and CrossZoneFetchedBytes the part of that from another zone.
	RackFetchedBytes, CrossZoneFetchedBytes uint64
	// ProduceLatencies has, per Produce request, the time from its decoding to its response.
	ProduceLatencies latency.Snapshot
	// ProduceErrorCount and FetchErrorCount count partitions answered with an error.
	ProduceErrorCount uint64
	FetchErrorCount   uint64
	// MalformedRequestCount counts requests that closed their connection.
	MalformedRequestCount uint64
	// StalledConnectionCount counts connections closed for lack of progress.
	StalledConnectionCount uint64
	// RefusedConnectionCount and EvictedConnectionCount are the sums of connlimit.Stats.
	RefusedConnectionCount uint64
	EvictedConnectionCount uint64
	// LossRiskConnectionCount counts connections of producers whose settings can lose records.
	LossRiskConnectionCount uint64
	// FailedLoginCount counts connections closed for wrong or missing credentials.
	FailedLoginCount uint64
}

type counters struct {
	producedBytes           atomic.Uint64
	fetchedBytes            atomic.Uint64
	rackFetchedBytes        atomic.Uint64
	crossZoneFetchedBytes   atomic.Uint64
	produceErrorCount       atomic.Uint64
	fetchErrorCount         atomic.Uint64
	malformedRequestCount   atomic.Uint64
	stalledConnectionCount  atomic.Uint64
	lossRiskConnectionCount atomic.Uint64
	failedLoginCount        atomic.Uint64
	// A Produce request is in appendLatencies if it appended a batch, and otherwise in refusalLatencies.
	appendLatencies, refusalLatencies latency.Recorder
	fetchDelay                        fetchdelay.Policy
}

func (c *counters) recordProduce(appendedBytes int, duration time.Duration) {
	if appendedBytes == 0 {
		c.refusalLatencies.Observe(duration)
		return
	}
	c.producedBytes.Add(uint64(appendedBytes))
	c.appendLatencies.Observe(duration)
	c.fetchDelay.RecordAppend(duration)
}

// GetStats returns the current gauges and counters.
func (s *Server) GetStats() Stats {
	requestCounts := make(map[string]uint64, len(s.apis))
	for _, api := range s.apis {
		requestCounts[api.key.Name()] = api.requestCount.Load()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var refusedCount, evictedCount uint64
	for _, listener := range s.listeners {
		stats := listener.GetStats()
		refusedCount, evictedCount = refusedCount+stats.RefusedCount, evictedCount+stats.EvictedCount
	}
	return Stats{
		ConnectionCount: s.shards.countConnections(),
		RequestMemoryBytes: s.receiveMemory.GetReservedBytes() + s.pendingMemory.GetReservedBytes() +
			s.longPollMemory.GetReservedBytes() + s.sessionMemory.GetReservedBytes(),
		ResponseMemoryBytes:     s.responseMemory.GetReservedBytes(),
		RequestCounts:           requestCounts,
		ProducedBytes:           s.counters.producedBytes.Load(),
		FetchedBytes:            s.counters.fetchedBytes.Load(),
		RackFetchedBytes:        s.counters.rackFetchedBytes.Load(),
		CrossZoneFetchedBytes:   s.counters.crossZoneFetchedBytes.Load(),
		ProduceLatencies:        s.counters.appendLatencies.TakeSnapshot().Add(s.counters.refusalLatencies.TakeSnapshot()),
		ProduceErrorCount:       s.counters.produceErrorCount.Load(),
		FetchErrorCount:         s.counters.fetchErrorCount.Load(),
		MalformedRequestCount:   s.counters.malformedRequestCount.Load(),
		StalledConnectionCount:  s.counters.stalledConnectionCount.Load(),
		RefusedConnectionCount:  refusedCount,
		EvictedConnectionCount:  evictedCount,
		LossRiskConnectionCount: s.counters.lossRiskConnectionCount.Load(),
		FailedLoginCount:        s.counters.failedLoginCount.Load(),
	}
}

// GetProduceTotals returns the latencies of the Produce requests that appended a batch,
// Stats.ProducedBytes and Stats.ProduceErrorCount. It takes no lock, so the loop may call it.
func (s *Server) GetProduceTotals() (latencies latency.Histogram, producedBytes, errorCount uint64) {
	return s.counters.appendLatencies.TakeSnapshot().Histogram, s.counters.producedBytes.Load(), s.counters.produceErrorCount.Load()
}
