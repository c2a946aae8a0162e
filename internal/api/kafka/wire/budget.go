package wire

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
	MaxSmallBytes  = 64 << 10
	MaxMediumBytes = 4 << 20
)

// Budget divides memory equally between three size classes. Each class has its
// own queue, so large reservations, stalled or not, never delay smaller ones.
type Budget struct {
	Small, Medium, Large *Pool
}

// NewBudget returns a Budget whose pools have capacityBytes together.
func NewBudget(capacityBytes int) *Budget {
	classBytes := capacityBytes / 3
	return &Budget{NewPool(classBytes), NewPool(classBytes), NewPool(classBytes)}
}

// SelectPool returns the pool for a connection that will hold totalBytes of b.
func (b *Budget) SelectPool(totalBytes int) *Pool {
	switch {
	case totalBytes <= MaxSmallBytes:
		return b.Small
	case totalBytes <= MaxMediumBytes:
		return b.Medium
	default:
		return b.Large
	}
}

// HasWaiters reports whether a reservation waits in any class.
func (b *Budget) HasWaiters() bool {
	return b.Small.waiterCount.Load()+b.Medium.waiterCount.Load()+b.Large.waiterCount.Load() > 0
}

// GetReservedBytes returns the sum over all classes.
func (b *Budget) GetReservedBytes() int64 {
	return b.Small.reservedBytes.Load() + b.Medium.reservedBytes.Load() + b.Large.reservedBytes.Load()
}

// User owns the reservations that are made with a context of WithUser.
type User interface {
	// GetUserName returns "" before the login.
	GetUserName() string
}

type userKey struct{}

// WithUser returns a context whose reservations count toward the share of user.
func WithUser(ctx context.Context, user User) context.Context {
	return context.WithValue(ctx, userKey{}, user)
}

// Pool grants reservations in arrival order. A reservation above the
// capacity is granted when it is the only one.
type Pool struct {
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

// NewPool returns a Pool without reservations.
func NewPool(capacityBytes int) *Pool {
	return &Pool{capacityBytes: capacityBytes, semaphore: semaphore.NewWeighted(int64(capacityBytes)), shares: map[string]*userShare{}}
}

// GetCapacityBytes returns the argument of NewPool.
func (p *Pool) GetCapacityBytes() int { return p.capacityBytes }

// GetReservedBytes returns the size of the granted reservations.
func (p *Pool) GetReservedBytes() int64 { return p.reservedBytes.Load() }

// CountWaiters returns the number of waiting reservations.
func (p *Pool) CountWaiters() int { return int(p.waiterCount.Load()) }

// Reserve suspends waiter until sizeBytes are free or ctx ends.
func (p *Pool) Reserve(ctx context.Context, waiter *eventloop.Coroutine, sizeBytes int) (Reservation, error) {
	share, weight := p.openShare(ctx), p.getWeight(sizeBytes)
	if share != nil {
		if err := p.acquireWeight(ctx, waiter, share.semaphore, p.getShareWeight(weight)); err != nil {
			p.closeShare(share, 0)
			return Reservation{}, err
		}
	}
	if err := p.acquireWeight(ctx, waiter, p.semaphore, weight); err != nil {
		p.closeShare(share, weight)
		return Reservation{}, err
	}
	return p.recordReservation(sizeBytes, share), nil
}

func (p *Pool) acquireWeight(ctx context.Context, waiter *eventloop.Coroutine, source *semaphore.Weighted, weight int64) error {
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
func (p *Pool) openShare(ctx context.Context) *userShare {
	user, hasUser := ctx.Value(userKey{}).(User)
	if !hasUser || user.GetUserName() == "" {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	userName := user.GetUserName()
	if p.shares[userName] == nil {
		p.shares[userName] = &userShare{userName: userName, semaphore: semaphore.NewWeighted(p.getShareWeight(int64(p.capacityBytes)))}
	}
	share := p.shares[userName]
	share.useCount++
	return share
}

// closeShare undoes openShare, and releases the part of share that a reservation of weight took.
func (p *Pool) closeShare(share *userShare, weight int64) {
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

func (p *Pool) getShareWeight(weight int64) int64 {
	return min(weight, int64(p.capacityBytes)/4*3)
}

// TryReserve fails where Reserve would wait.
func (p *Pool) TryReserve(ctx context.Context, sizeBytes int) (Reservation, bool) {
	share, weight := p.openShare(ctx), p.getWeight(sizeBytes)
	if share != nil && !share.semaphore.TryAcquire(p.getShareWeight(weight)) {
		p.closeShare(share, 0)
		return Reservation{}, false
	}
	if !p.semaphore.TryAcquire(weight) {
		p.closeShare(share, weight)
		return Reservation{}, false
	}
	return p.recordReservation(sizeBytes, share), true
}

func (p *Pool) getWeight(sizeBytes int) int64 { return int64(min(sizeBytes, p.capacityBytes)) }

func (p *Pool) recordReservation(sizeBytes int, share *userShare) Reservation {
	p.reservedBytes.Add(int64(sizeBytes))
	return Reservation{pool: p, share: share, sizeBytes: sizeBytes}
}

// Reservation is a share of a Pool. The zero value holds nothing.
type Reservation struct {
	pool      *Pool
	share     *userShare // nil without a user
	sizeBytes int
}

// GetSizeBytes returns the reserved size.
func (r *Reservation) GetSizeBytes() int { return r.sizeBytes }

// IsFrom reports whether r holds memory of pool.
func (r *Reservation) IsFrom(pool *Pool) bool { return r.pool == pool }

// Release returns the share and resets r, so a second call has no effect.
func (r *Reservation) Release() {
	if r.pool != nil {
		r.pool.reservedBytes.Add(-int64(r.sizeBytes))
		r.pool.semaphore.Release(r.pool.getWeight(r.sizeBytes))
		r.pool.closeShare(r.share, r.pool.getWeight(r.sizeBytes))
		*r = Reservation{}
	}
}
