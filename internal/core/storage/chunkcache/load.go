package chunkcache

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

func (c *Cache) postMaintenanceLocked() {
	if !c.isPosted {
		c.isPosted = true
		c.config.Loop.Post(c.maintenance.Schedule)
	}
}

func (c *Cache) runMaintenance() {
	c.mutex.Lock()
	c.expireLocked(c.config.Loop.Now())
	finished := c.admitMissesLocked()
	loads, isEmpty := c.unstartedLoads, len(c.chunks) == 0 && len(c.failures) == 0
	c.unstartedLoads, c.isPosted = nil, false
	c.mutex.Unlock()

	if !isEmpty {
		c.maintenance.ScheduleAfter(expiryInterval)
	}
	for len(loads) > 0 {
		count := countRequestChunks(loads)
		c.startLoad(loads[:count])
		loads = loads[count:]
	}
	for _, miss := range finished {
		miss.finish()
	}
}

// countRequestChunks returns how many of the first chunks one request loads. It leaves no single chunk
// behind, because an unaligned read of the size of a request has one more than requestChunkCount.
func countRequestChunks(chunks []*chunk) int {
	count, first := 1, chunks[0].id
	for count < min(len(chunks), requestChunkCount+2) && chunks[count].id == (chunkID{first.key, first.index + int64(count)}) {
		count++
	}
	if count > requestChunkCount+1 {
		return requestChunkCount
	}
	return count
}

func (c *Cache) startLoad(chunks []*chunk) {
	var sizeBytes int64
	for _, loading := range chunks {
		sizeBytes += loading.sizeBytes
	}
	destinations := make([][]byte, len(chunks))
	allocate := func() [][]byte {
		for index, loading := range chunks {
			destinations[index] = make([]byte, loading.sizeBytes)
		}
		return destinations
	}
	c.config.LoadRange(chunks[0].id.key, chunks[0].id.index*c.chunkBytes, sizeBytes, allocate, func(err error) {
		for index, loading := range chunks {
			if err != nil { // after a timeout, allocate may still be running
				c.finishLoad(loading, nil, err)
			} else {
				c.finishLoad(loading, destinations[index], nil)
			}
		}
	})
}

func (c *Cache) expireLocked(now time.Time) {
	getExpired := func(chunks *list.List, timeout time.Duration) *chunk {
		if oldest := chunks.Front(); oldest != nil && now.Sub(oldest.Value.(*chunk).updatedAt) >= timeout {
			return oldest.Value.(*chunk)
		}
		return nil
	}
	for expired := getExpired(&c.pinned, pinTimeout); expired != nil; expired = getExpired(&c.pinned, pinTimeout) {
		c.moveLocked(expired, &c.evictable)
	}
	for _, chunks := range []*list.List{&c.evictable, &c.partlyRead} {
		for expired := getExpired(chunks, idleTimeout); expired != nil; expired = getExpired(chunks, idleTimeout) {
			c.dropLocked(expired)
		}
	}
	maps.DeleteFunc(c.failures, func(_ string, recent failure) bool { return sched.IsDue(recent.deadline, now) })
}

// admitMissesLocked reserves the ranges of the oldest misses, and returns those that need no load or have timed out.
// Prefetched chunks alone never delay a range, whatever its size: their reader may wait behind it.
func (c *Cache) admitMissesLocked() (finished []*Miss) {
	for c.waitingMisses.Len() > 0 {
		miss := c.waitingMisses.Front()
		if c.config.Loop.Now().Sub(miss.requestedAt) >= missTimeout {
			c.releaseMissLocked(c.waitingMisses.PopFront())
			finished = append(finished, miss)
			continue
		}
		requested := miss.requested
		reservedBytes, addedBytes := c.getReservedBytesLocked(), int64(0)
		for index := requested.firstIndex; index <= requested.lastIndex; index++ {
			if cached := c.chunks[chunkID{requested.object.Key, index}]; cached == nil || c.isEvictableLocked(cached) {
				addedBytes += c.getChunkBytes(requested.object, index)
			}
		}
		lacksSpace := reservedBytes > c.config.CapacityBytes/2 && reservedBytes+addedBytes > c.config.CapacityBytes
		if addedBytes > 0 && (lacksSpace || c.loadingBytes >= maxLoadingRequestCount*c.config.RequestBytes) {
			break
		}
		_ = c.waitingMisses.PopFront()
		for index := requested.firstIndex; index <= requested.lastIndex; index++ {
			cached := c.ensureChunkLocked(requested.object, index)
			c.moveLocked(cached, nil)
			cached.misses, miss.chunks = append(cached.misses, miss), append(miss.chunks, cached)
		}
		if c.prefetchLocked(requested); miss.isLoaded() {
			c.releaseMissLocked(miss)
			finished = append(finished, miss)
		}
	}
	c.evictLocked()
	return finished
}

// prefetchLocked loads ahead of a read that is large, starts an object or continues a cached chunk. It
// leaves half of the capacity to the ranges for which readers wait, because its reader may never return.
func (c *Cache) prefetchLocked(read chunkRange) {
	object := read.object
	isSequential := read.firstIndex == 0 || read.lastIndex > read.firstIndex+1 || c.chunks[chunkID{object.Key, read.firstIndex - 1}] != nil
	if isSequential {
		c.prefetchRequestsLocked(object, read.lastIndex+1, prefetchRequestCount)
	}
}

// PrefetchNext continues the prefetch for a reader in next, a later object. The reader has just read
// readBytes, and has remainingBytes left before next. It reports whether the prefetch extends beyond next.
func (c *Cache) PrefetchNext(next Object, readBytes, remainingBytes int64) (needsMore bool) {
	requestCount := prefetchRequestCount - remainingBytes/c.config.RequestBytes
	if requestCount <= 0 || readBytes < min(2*c.chunkBytes, next.SizeBytes/2) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.prefetchRequestsLocked(next, 0, requestCount)
	return next.SizeBytes < requestCount*c.config.RequestBytes
}

func (c *Cache) prefetchRequestsLocked(object Object, index, requestCount int64) {
	if _, hasFailed := c.failures[object.Key]; hasFailed || c.waitingMisses.Len() > 0 {
		return
	}
	chunkCount := (object.SizeBytes + c.chunkBytes - 1) / c.chunkBytes
	for range requestCount {
		endIndex := min(index-index%requestChunkCount+requestChunkCount, chunkCount) // aligned, so that requests are whole
		if index >= endIndex || c.getReservedBytesLocked()+(endIndex-index)*c.chunkBytes > c.config.CapacityBytes/2 {
			break
		}
		for ; index < endIndex; index++ {
			c.ensureChunkLocked(object, index)
		}
	}
	if len(c.unstartedLoads) > 0 {
		c.postMaintenanceLocked()
	}
}

func (c *Cache) getChunkBytes(object Object, index int64) int64 {
	return min(c.chunkBytes, object.SizeBytes-index*c.chunkBytes)
}

func (c *Cache) ensureChunkLocked(object Object, index int64) *chunk {
	id := chunkID{object.Key, index}
	if c.chunks[id] == nil {
		c.chunks[id] = &chunk{id: id, sizeBytes: c.getChunkBytes(object, index)}
		c.stats.CachedBytes += c.chunks[id].sizeBytes
		c.loadingBytes += c.chunks[id].sizeBytes
		c.unstartedLoads = append(c.unstartedLoads, c.chunks[id])
	}
	return c.chunks[id]
}

func (c *Cache) evictLocked() {
	for _, chunks := range []*list.List{&c.evictable, &c.partlyRead} {
		for c.stats.CachedBytes > c.config.CapacityBytes && chunks.Len() > 0 {
			c.dropLocked(chunks.Front().Value.(*chunk))
		}
	}
}

func (c *Cache) finishLoad(loading *chunk, data []byte, err error) {
	c.mutex.Lock()
	if c.loadingBytes -= loading.sizeBytes; c.waitingMisses.Len() > 0 {
		c.postMaintenanceLocked()
	}
	if err != nil {
		c.dropLocked(loading)
		c.recordFailureLocked(loading.id.key, err)
	} else {
		loading.data = data
		c.stats.LoadedBytes += uint64(len(data))
		c.pinLocked(loading)
	}
	var finished []*Miss
	for _, miss := range slices.Clone(loading.misses) {
		if err != nil || miss.isLoaded() {
			c.releaseMissLocked(miss)
			finished = append(finished, miss)
		}
	}
	if c.mutex.Unlock(); err != nil {
		c.maintenance.Schedule()
	}
	for _, miss := range finished {
		miss.finish()
	}
}

func (m *Miss) isLoaded() bool {
	return !slices.ContainsFunc(m.chunks, func(reserved *chunk) bool { return reserved.data == nil })
}

// releaseMissLocked replaces the reservations of miss with pins.
func (c *Cache) releaseMissLocked(miss *Miss) {
	delete(c.misses, miss.requested.getFirstID())
	for _, reserved := range miss.chunks {
		reserved.misses = slices.DeleteFunc(reserved.misses, func(other *Miss) bool { return other == miss })
		c.pinLocked(reserved)
	}
	miss.chunks = nil
}

func (c *Cache) pinLocked(cached *chunk) {
	if cached.data != nil && len(cached.misses) == 0 {
		c.moveLocked(cached, &c.pinned)
	}
}
