package kafka

import (
	"context"
	"fmt"
	"sync"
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

// loginKey is the key of a connection's *login in its contexts.
type loginKey struct{}

// memoryPool grants reservations in arrival order. A reservation above the
// capacity is granted when it is the only one.
type memoryPool struct {
	capacityBytes int
	semaphore     *semaphore.Weighted
	reservedBytes atomic.Int64
	waiterCount   atomic.Int32

	mutex  sync.Mutex
	shares map[string]*userShare // by user name
}

// userShare bounds what one user holds or awaits in a pool. However many stalled connections the
// user has, they leave a quarter of the pool free, and add little to its queue.
type userShare struct {
	userName  string
	semaphore *semaphore.Weighted
	useCount  int // the pool's mutex guards it
}

func newMemoryPool(capacityBytes int) *memoryPool {
	return &memoryPool{capacityBytes: capacityBytes, semaphore: semaphore.NewWeighted(int64(capacityBytes)), shares: map[string]*userShare{}}
}

// reserve suspends waiter until sizeBytes are free or ctx ends.
func (p *memoryPool) reserve(ctx context.Context, waiter *eventloop.Coroutine, sizeBytes int) (reservation, error) {
	share, weight := p.openShare(ctx), p.getWeight(sizeBytes)
	if share != nil {
		if err := p.acquireWeight(ctx, waiter, share.semaphore, p.getShareWeight(weight)); err != nil {
			p.closeShare(share, 0)
			return reservation{}, err
		}
	}
	if err := p.acquireWeight(ctx, waiter, p.semaphore, weight); err != nil {
		p.closeShare(share, weight)
		return reservation{}, err
	}
	return p.recordReservation(sizeBytes, share), nil
}

func (p *memoryPool) acquireWeight(ctx context.Context, waiter *eventloop.Coroutine, source *semaphore.Weighted, weight int64) error {
	if source.TryAcquire(weight) {
		return nil
	}
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	var err error
	if waiter.Offload(func() { err = source.Acquire(ctx, weight) }); err != nil {
		return fmt.Errorf("reserve %d bytes: %w", weight, err)
	}
	return nil
}

// openShare returns the share of the user in ctx, or nil.
func (p *memoryPool) openShare(ctx context.Context) *userShare {
	client, _ := ctx.Value(loginKey{}).(*login)
	if client == nil || !client.isComplete() {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	userName := client.principal.Name
	if p.shares[userName] == nil {
		p.shares[userName] = &userShare{userName: userName, semaphore: semaphore.NewWeighted(p.getShareWeight(int64(p.capacityBytes)))}
	}
	share := p.shares[userName]
	share.useCount++
	return share
}

// closeShare undoes openShare, and releases the part of share that a reservation of weight took.
func (p *memoryPool) closeShare(share *userShare, weight int64) {
	if share == nil {
		return
	}
	share.semaphore.Release(p.getShareWeight(weight))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if share.useCount--; share.useCount == 0 {
		delete(p.shares, share.userName)
	}
}

func (p *memoryPool) getShareWeight(weight int64) int64 {
	return min(weight, int64(p.capacityBytes)/4*3)
}

// tryReserve fails where reserve would wait.
func (p *memoryPool) tryReserve(ctx context.Context, sizeBytes int) (reservation, bool) {
	share, weight := p.openShare(ctx), p.getWeight(sizeBytes)
	if share != nil && !share.semaphore.TryAcquire(p.getShareWeight(weight)) {
		p.closeShare(share, 0)
		return reservation{}, false
	}
	if !p.semaphore.TryAcquire(weight) {
		p.closeShare(share, weight)
		return reservation{}, false
	}
	return p.recordReservation(sizeBytes, share), true
}

func (p *memoryPool) getWeight(sizeBytes int) int64 { return int64(min(sizeBytes, p.capacityBytes)) }

func (p *memoryPool) recordReservation(sizeBytes int, share *userShare) reservation {
	p.reservedBytes.Add(int64(sizeBytes))
	return reservation{pool: p, share: share, sizeBytes: sizeBytes}
}

// reservation is a share of a memoryPool. The zero value holds nothing.
type reservation struct {
	pool      *memoryPool
	share     *userShare // nil without a user
	sizeBytes int
}

// release returns the share and resets r, so a second call has no effect.
func (r *reservation) release() {
	if r.pool != nil {
		r.pool.reservedBytes.Add(-int64(r.sizeBytes))
		r.pool.semaphore.Release(r.pool.getWeight(r.sizeBytes))
		r.pool.closeShare(r.share, r.pool.getWeight(r.sizeBytes))
		*r = reservation{}
	}
}
