package kafka

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

// shard is the connections of one strand.
type shard struct {
	*eventloop.Strand
	// getRecorder creates its result at the first call, because every recorder is read each second.
	getRecorder func() *tracing.Recorder
	// connectionCount includes those that have not started.
	connectionCount atomic.Int64
	// connections and checks belong to the strand.
	connections map[*connection]struct{}
	checks      monitorQueue
	deliveries  deliverySampler
}

// shards is safe for concurrent use.
type shards []*shard

func newShards(pool *eventloop.Pool, traces *tracing.Collector) (all shards) {
	for _, strand := range pool.ListStrands() {
		all = append(all, &shard{
			Strand: strand, getRecorder: sync.OnceValue(traces.NewRecorder),
			connections: map[*connection]struct{}{}, checks: monitorQueue{active: map[*connection]struct{}{}},
			deliveries: deliverySampler{watches: map[*connection]deliveryWatch{}},
		})
	}
	return all
}

func (all shards) findLeastLoaded() *shard {
	return slices.MinFunc(all, func(left, right *shard) int {
		return cmp.Compare(left.connectionCount.Load(), right.connectionCount.Load())
	})
}

func (all shards) countConnections() (connectionCount int) {
	for _, s := range all {
		connectionCount += int(s.connectionCount.Load())
	}
	return connectionCount
}

// startVisit calls visit for each connection on its strand, so calls may be concurrent. It does not wait.
func (all shards) startVisit(visit func(*connection)) *sync.WaitGroup {
	var visiting sync.WaitGroup
	for _, s := range all {
		if s.connectionCount.Load() == 0 {
			continue
		}
		visiting.Add(1)
		s.Post(func() {
			defer visiting.Done()
			for c := range s.connections {
				visit(c)
			}
		})
	}
	return &visiting
}

// visitConnections is startVisit that waits. The caller must not be on a loop.
func (all shards) visitConnections(visit func(*connection)) { all.startVisit(visit).Wait() }
