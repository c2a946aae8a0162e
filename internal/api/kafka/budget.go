package kafka

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// The upper bounds of the small and medium size classes. Tailing readers and
// producers without linger are small, and clients with default limits are at
// most medium.
const (
	maxSmallBytes  = 64 << 10
	maxMediumBytes = 4 << 20
)

// budget divides memory equally between three size classes. Each class has its
// own queue, so large reservations, stalled or not, never delay smaller ones.
type budget struct {
	small, medium, large *memoryPool
}

func newBudget(capacityBytes int) *budget {
	classBytes := capacityBytes / 3
	return &budget{newMemoryPool(classBytes), newMemoryPool(classBytes), newMemoryPool(classBytes)}
}

// selectPool returns the pool for a connection that will hold totalBytes of b.
func (b *budget) selectPool(totalBytes int) *memoryPool {
	switch {
	case totalBytes <= maxSmallBytes:
		return b.small
	case totalBytes <= maxMediumBytes:
		return b.medium
	default:
		return b.large
	}
}

func (b *budget) hasWaiters() bool {
	return b.small.waiterCount.Load()+b.medium.waiterCount.Load()+b.large.waiterCount.Load() > 0
}

func (b *budget) getReservedBytes() int64 {
	return b.small.reservedBytes.Load() + b.medium.reservedBytes.Load() + b.large.reservedBytes.Load()
}

// memoryPool grants reservations in arrival order. A reservation above the
// capacity is granted when it is the only one.
type memoryPool struct {
	capacityBytes int
	semaphore     *semaphore.Weighted
	reservedBytes atomic.Int64
	waiterCount   atomic.Int32
}

func newMemoryPool(capacityBytes int) *memoryPool {
	return &memoryPool{capacityBytes: capacityBytes, semaphore: semaphore.NewWeighted(int64(capacityBytes))}
}

// reserve suspends waiter until sizeBytes are free or ctx ends.
func (p *memoryPool) reserve(ctx context.Context, waiter *eventloop.Coroutine, sizeBytes int) (reservation, error) {
	if granted, ok := p.tryReserve(sizeBytes); ok {
		return granted, nil
	}
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	var err error
	waiter.Offload(func() { err = p.semaphore.Acquire(ctx, p.getWeight(sizeBytes)) })
	if err != nil {
		return reservation{}, fmt.Errorf("reserve %d bytes: %w", sizeBytes, err)
	}
	return p.recordReservation(sizeBytes), nil
}

func (p *memoryPool) tryReserve(sizeBytes int) (reservation, bool) {
	if !p.semaphore.TryAcquire(p.getWeight(sizeBytes)) {
		return reservation{}, false
	}
	return p.recordReservation(sizeBytes), true
}

func (p *memoryPool) getWeight(sizeBytes int) int64 { return int64(min(sizeBytes, p.capacityBytes)) }

func (p *memoryPool) recordReservation(sizeBytes int) reservation {
	p.reservedBytes.Add(int64(sizeBytes))
	return reservation{pool: p, sizeBytes: sizeBytes}
}

// reservation is a share of a memoryPool. The zero value holds nothing.
type reservation struct {
	pool      *memoryPool
	sizeBytes int
}

// release returns the share and resets r, so a second call has no effect.
func (r *reservation) release() {
	if r.pool != nil {
		r.pool.reservedBytes.Add(-int64(r.sizeBytes))
		r.pool.semaphore.Release(r.pool.getWeight(r.sizeBytes))
		*r = reservation{}
	}
}
