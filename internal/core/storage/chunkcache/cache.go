// Package chunkcache serves reads of immutable objects from memory, without blocking.
//
// A read that misses returns a Miss and starts to load its range. The reader repeats it
// when the load has ended. Loads start in FIFO order, and each reserves its whole range at
// once. The range then stays pinned until it is read, so readers make progress even if their
// ranges together exceed the cache.
package chunkcache

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	defaultRequestBytes = 1 << 20
	// requestChunkCount is the size of a request in chunks. A reader leaves its last chunk partly read, and with
	// many readers that is evicted before it returns. Small chunks keep what is thus loaded twice small.
	requestChunkCount    = 8
	defaultCapacityBytes = 128 << 20
	// prefetchRequestCount is how far the cache loads ahead of a sequential reader.
	prefetchRequestCount = 8
	// maxLoadingRequestCount is the size of the unfinished loads from which a miss waits. It exceeds what a node runs at a
	// time. Further reservations would only evict the partly read chunks of other readers, which then load them again.
	maxLoadingRequestCount = 40
	// pinTimeout ends the pin of a chunk whose reader has not returned.
	pinTimeout = 5 * time.Second
	// missTimeout ends a miss that waits for space and whose read was not repeated. A reader that has
	// gone thus pins nothing, and one that still waits repeats its read.
	missTimeout = time.Second
	// failureTimeout is how long reads get the error of a load, instead of starting another.
	failureTimeout = time.Second
	// idleTimeout frees a chunk that nobody has read.
	idleTimeout    = 30 * time.Second
	expiryInterval = 500 * time.Millisecond
	// maxWaitingMissCount bounds the ranges that wait for space.
	maxWaitingMissCount = 1 << 16
)

var errOverloaded = fmt.Errorf("%d reads of remote segments are waiting: %w", maxWaitingMissCount, errcode.ErrUnavailable)

// Object is the key and the size of an object whose bytes never change.
type Object struct {
	Key       string
	SizeBytes int64
}

// Config holds the dependencies of a Cache.
type Config struct {
	Loop sched.Queue
	// LoadRange starts to fill the consecutive buffers that allocate returns. It and done are called on Loop, in separate
	// tasks. allocate should run elsewhere, because clearing the buffers of a prefetch takes milliseconds.
	LoadRange func(key string, position, sizeBytes int64, allocate func() [][]byte, done func(error))
	// Zero selects the default of each size.
	RequestBytes, CapacityBytes int64
}

// Stats holds the gauges and counters of a Cache.
type Stats struct {
	CachedBytes int64
	// MissCount is the number of ranges for which readers have waited.
	MissCount   uint64
	LoadedBytes uint64
}

// Cache is safe for concurrent use. An empty Cache has no timer.
type Cache struct {
	config     Config
	chunkBytes int64
	// maintenance starts loads and expires chunks. Only Loop uses it.
	maintenance *sched.Trigger

	mutex  sync.Mutex
	chunks map[chunkID]*chunk
	// Invariant: a chunk is in one list unless it is loading or has misses. The lists are ordered by updatedAt. partlyRead
	// has the chunks in which a read has ended. They are evicted after evictable, because their reader needs the rest.
	pinned, evictable, partlyRead list.List
	// evictableBytes includes partlyRead.
	evictableBytes int64
	// loadingBytes is the size of the chunks without data.
	loadingBytes int64
	// unstartedLoads are the loading chunks that Loop has yet to pass to Config.LoadRange.
	unstartedLoads []*chunk
	// misses has at most one per first chunk. Another would reload and pin chunks that the first has delivered.
	misses        map[chunkID]*Miss
	waitingMisses deque.Deque[*Miss]
	// failures has the objects whose load has failed within failureTimeout.
	failures map[string]failure
	isPosted bool
	stats    Stats
}

type chunkID struct {
	key   string
	index int64
}

type chunkRange struct {
	object                Object
	firstIndex, lastIndex int64
}

func (r chunkRange) getFirstID() chunkID { return chunkID{r.object.Key, r.firstIndex} }

type chunk struct {
	id        chunkID
	sizeBytes int64
	data      []byte // nil while the chunk is loading; never modified afterward
	// owner is the list that has element, or nil.
	owner     *list.List
	element   *list.Element
	updatedAt time.Time
	// misses are the unfinished ones that have reserved the chunk.
	misses []*Miss
}

type failure struct {
	err      error
	deadline time.Time
}

// New returns an empty Cache.
func New(config Config) *Cache {
	config.RequestBytes, config.CapacityBytes = cmp.Or(config.RequestBytes, defaultRequestBytes), cmp.Or(config.CapacityBytes, defaultCapacityBytes)
	cache := &Cache{config: config, chunks: map[chunkID]*chunk{}, misses: map[chunkID]*Miss{}, failures: map[string]failure{}}
	cache.chunkBytes = config.RequestBytes / requestChunkCount
	cache.maintenance = sched.NewTrigger(config.Loop, cache.runMaintenance)
	return cache
}

// ReadAt fills destination with the bytes of object from position on. The error is a *Miss if
// that needs a load, or else the cause for which a recent load of the object has failed.
func (c *Cache) ReadAt(object Object, position int64, destination []byte) error {
	end, chunkBytes := position+int64(len(destination)), c.chunkBytes
	if position < 0 || end > object.SizeBytes {
		return fmt.Errorf("bytes %d to %d of %q exceed its size of %d: %w", position, end, object.Key, object.SizeBytes, errcode.ErrInvalidArgument)
	}
	if len(destination) == 0 {
		return nil
	}
	parts, err := c.findChunks(chunkRange{object: object, firstIndex: position / chunkBytes, lastIndex: (end - 1) / chunkBytes})
	skippedBytes := position % chunkBytes
	for _, part := range parts {
		destination, skippedBytes = destination[copy(destination, part[skippedBytes:]):], 0
	}
	return err
}

// CountCachedBytes returns for how many of the maxBytes of object from position on ReadAt needs no load.
// It stops at a chunk that a miss has reserved, which would be pinned again after its read.
func (c *Cache) CountCachedBytes(object Object, position, maxBytes int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := position / c.chunkBytes; index*c.chunkBytes < position+maxBytes; index++ {
		if cached := c.chunks[chunkID{object.Key, index}]; cached == nil || cached.owner == nil {
			return max(index*c.chunkBytes-position, 0)
		}
	}
	return maxBytes
}

// ReportDamage drops the chunks of object, whose reads then fail with err as after a failed load.
func (c *Cache) ReportDamage(object Object, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := int64(0); index*c.chunkBytes < object.SizeBytes; index++ {
		if cached := c.chunks[chunkID{object.Key, index}]; cached != nil && cached.owner != nil {
			c.dropLocked(cached)
		}
	}
	c.recordFailureLocked(object.Key, err)
	c.postMaintenanceLocked()
}

// GetStats returns the current statistics.
func (c *Cache) GetStats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stats
}

// Close stops the timer. It runs on the loop.
func (c *Cache) Close() { c.maintenance.Stop() }

func (c *Cache) findChunks(requested chunkRange) ([][]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := requested.object.Key
	parts := make([][]byte, 0, requested.lastIndex-requested.firstIndex+1)
	for index := requested.firstIndex; index <= requested.lastIndex; index++ {
		cached := c.chunks[chunkID{key, index}]
		if cached == nil || cached.data == nil {
			return nil, c.recordMissLocked(requested)
		}
		parts = append(parts, cached.data)
	}
	for index := requested.firstIndex; index <= requested.lastIndex; index++ {
		if cached := c.chunks[chunkID{key, index}]; len(cached.misses) == 0 {
			destination := &c.evictable
			if index == requested.lastIndex && (index+1)*c.chunkBytes < requested.object.SizeBytes {
				destination = &c.partlyRead
			}
			c.moveLocked(cached, destination)
		}
	}
	if c.prefetchLocked(requested); c.waitingMisses.Len() > 0 {
		c.postMaintenanceLocked()
	}
	return parts, nil
}

func (c *Cache) recordMissLocked(requested chunkRange) error {
	if recent, hasFailed := c.failures[requested.object.Key]; hasFailed {
		return recent.err
	}
	if miss := c.misses[requested.getFirstID()]; miss != nil {
		if miss.requestedAt = c.config.Loop.Now(); miss.chunks == nil {
			miss.requested.lastIndex = max(miss.requested.lastIndex, requested.lastIndex)
		}
		return miss
	}
	if c.waitingMisses.Len() >= maxWaitingMissCount {
		return errOverloaded
	}
	miss := &Miss{requested: requested, requestedAt: c.config.Loop.Now(), loaded: make(chan struct{})}
	c.misses[requested.getFirstID()] = miss
	c.waitingMisses.PushBack(miss)
	c.stats.MissCount++
	c.postMaintenanceLocked()
	return miss
}

func (c *Cache) recordFailureLocked(key string, err error) {
	c.failures[key] = failure{err: err, deadline: c.config.Loop.Now().Add(failureTimeout)}
}

// moveLocked makes cached the newest element of destination. nil removes it from its list.
func (c *Cache) moveLocked(cached *chunk, destination *list.List) {
	if c.isEvictableLocked(cached) {
		c.evictableBytes -= cached.sizeBytes
	}
	if cached.owner != nil {
		cached.owner.Remove(cached.element)
	}
	if cached.owner = destination; destination != nil {
		cached.element, cached.updatedAt = destination.PushBack(cached), c.config.Loop.Now()
	}
	if c.isEvictableLocked(cached) {
		c.evictableBytes += cached.sizeBytes
	}
}

func (c *Cache) isEvictableLocked(cached *chunk) bool {
	return cached.owner == &c.evictable || cached.owner == &c.partlyRead
}

func (c *Cache) dropLocked(cached *chunk) {
	c.moveLocked(cached, nil)
	delete(c.chunks, cached.id)
	c.stats.CachedBytes -= cached.sizeBytes
}

func (c *Cache) getReservedBytesLocked() int64 { return c.stats.CachedBytes - c.evictableBytes }

// GetMiss returns the Miss in the chain of err, or nil.
func GetMiss(err error) *Miss {
	miss, _ := errors.AsType[*Miss](err)
	return miss
}
