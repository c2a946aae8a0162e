package segment

import (
	"slices"
	"sync"
	"sync/atomic"
)

// cursorCount is the number of distinct reader positions per log that need no lookup.
const cursorCount = 8

// cursor is the end of a batch in a file.
type cursor struct {
	key fileKey
	boundary
}

// readCache holds what the readers of one log have derived from its files. An element never
// becomes wrong, because the bytes of a file never change. It is safe for concurrent use.
type readCache struct {
	mutex sync.Mutex
	// cursors is where recent reads ended. A consumer's next read starts there, so it
	// needs neither the index nor a scan of a block.
	cursors         [cursorCount]cursor
	nextCursorIndex int
	largeBatches    []*largeBatch // oldest first
	abortLists      []abortList   // oldest first

	// rebuiltIndex is the result of the last rebuildIndex since a repair.
	rebuiltIndex atomic.Pointer[blockIndex]
	// remoteSeek belongs to the last read of a remote segment, until a read succeeds.
	remoteSeek atomic.Pointer[remoteSeek]
	// remoteBatchBytes is the size of the last batch that a read of a remote segment has met, or 0.
	remoteBatchBytes atomic.Int64
	summaries        summaryCache
}

// findCursor requires an offset above the base offset of key, which no unused cursor has.
func (c *readCache) findCursor(key fileKey, offset int64) (boundary, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range &c.cursors {
		if cached.offset == offset && cached.key == key {
			return cached.boundary, true
		}
	}
	return boundary{}, false
}

func (c *readCache) addCursor(added cursor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.cursors[:], added) {
		c.cursors[c.nextCursorIndex] = added
		c.nextCursorIndex = (c.nextCursorIndex + 1) % cursorCount
	}
}

func (c *readCache) findOrAddLargeBatch(start cursor) *largeBatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.largeBatches, func(batch *largeBatch) bool { return batch.start == start }); index >= 0 {
		return c.largeBatches[index]
	}
	if len(c.largeBatches) == maxLargeBatchCount {
		c.largeBatches = slices.Delete(c.largeBatches, 0, 1)
	}
	c.largeBatches = append(c.largeBatches, &largeBatch{start: start})
	return c.largeBatches[len(c.largeBatches)-1]
}
