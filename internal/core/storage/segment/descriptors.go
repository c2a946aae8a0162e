package segment

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// defaultMaxOpenFileCount is the default of Config.MaxOpenFileCount.
	defaultMaxOpenFileCount = 512
	// An unused descriptor is closed after one to two times descriptorIdleTimeout.
	descriptorIdleTimeout = 5 * time.Second
	// unsyncedIdleTimeout replaces it for a file with unsynced writes. A checkpoint usually comes earlier.
	unsyncedIdleTimeout = 2 * time.Minute
)

// fileID identifies a segment file within a node.
type fileID struct {
	files *fileSet
	key   fileKey
}

// isObsolete reports whether a descriptor must be closed after use.
func (id fileID) isObsolete() bool {
	files := id.files
	return !files.isOpen() || files.deleted.contains(id.key)
}

type cachedDescriptor struct {
	id     fileID
	file   vfs.File
	usedAt time.Time
}

// descriptorCache keeps at most one unused descriptor per file. An operation takes
// the descriptor out and puts it back, so eviction never closes one that is in use.
// It is safe for concurrent use.
type descriptorCache struct {
	queue sched.Queue
	// maxOpenCount bounds order.Len() + takenCount.
	maxOpenCount int

	mutex             sync.Mutex
	order             list.List // of cachedDescriptor, least recently used first
	elements          map[*fileSet][]*list.Element
	isExpiryScheduled bool
	takenCount        int       // calls of take without their put
	returned          sync.Cond // takenCount has decreased
}

func newDescriptorCache(queue sched.Queue, maxOpenCount int) *descriptorCache {
	c := &descriptorCache{queue: queue, maxOpenCount: maxOpenCount, elements: make(map[*fileSet][]*list.Element)}
	c.returned.L = &c.mutex
	return c
}

func (c *descriptorCache) countDescriptors() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.order.Len()
}

// take removes and returns the descriptor of id, or returns nil, after which the caller
// may open one. It waits while maxOpenCount are taken. The caller must call put.
func (c *descriptorCache) take(id fileID) vfs.File {
	file, evicted := c.reserve(id)
	if evicted != nil {
		closeDescriptor(evicted)
	}
	return file
}

func (c *descriptorCache) reserve(id fileID) (file, evicted vfs.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.takenCount == c.maxOpenCount {
		c.returned.Wait()
	}
	c.takenCount++
	if element := c.findLocked(id); element != nil {
		return c.removeLocked(element), nil
	}
	if c.order.Len()+c.takenCount > c.maxOpenCount {
		return nil, c.evictLocked(c.order.Front())
	}
	return nil, nil
}

// put ends a take. It caches or closes file, which is nil if opening it failed.
func (c *descriptorCache) put(id fileID, file vfs.File) {
	if evicted := c.insert(id, file); evicted != nil {
		closeDescriptor(evicted)
	}
}

func (c *descriptorCache) insert(id fileID, file vfs.File) (evicted vfs.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.takenCount--
	c.returned.Signal()
	if file == nil || c.findLocked(id) != nil {
		return file
	}
	if id.isObsolete() {
		id.files.recordClose(id.key)
		return file
	}
	c.elements[id.files] = append(c.elements[id.files], c.order.PushBack(cachedDescriptor{id: id, file: file, usedAt: c.queue.Now()}))
	c.scheduleExpiryLocked()
	return nil
}

func (c *descriptorCache) findLocked(id fileID) *list.Element {
	for _, element := range slices.Backward(c.elements[id.files]) {
		if element.Value.(cachedDescriptor).id == id {
			return element
		}
	}
	return nil
}

// closeObsolete closes the descriptors of the deleted files of files, or all if that is closed.
func (c *descriptorCache) closeObsolete(files *fileSet) {
	var evicted []vfs.File
	c.mutex.Lock()
	for _, element := range slices.Clone(c.elements[files]) {
		if element.Value.(cachedDescriptor).id.isObsolete() {
			evicted = append(evicted, c.evictLocked(element))
		}
	}
	c.mutex.Unlock()
	for _, file := range evicted {
		closeDescriptor(file)
	}
}

func (c *descriptorCache) closeIdle() {
	now := c.queue.Now()
	c.closeMatching(func(cached cachedDescriptor) bool {
		idleTime := now.Sub(cached.usedAt)
		return idleTime >= unsyncedIdleTimeout || idleTime >= descriptorIdleTimeout && !cached.id.files.hasUnsyncedWrites(cached.id.key)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isExpiryScheduled = false
	c.scheduleExpiryLocked()
}

func (c *descriptorCache) closeMatching(matches func(cachedDescriptor) bool) {
	var evicted []vfs.File
	c.mutex.Lock()
	for element := c.order.Front(); element != nil; {
		next := element.Next()
		if matches(element.Value.(cachedDescriptor)) {
			evicted = append(evicted, c.evictLocked(element))
		}
		element = next
	}
	c.mutex.Unlock()
	for _, file := range evicted {
		closeDescriptor(file)
	}
}

func (c *descriptorCache) scheduleExpiryLocked() {
	if !c.isExpiryScheduled && c.order.Len() > 0 {
		c.isExpiryScheduled = true
		c.queue.PostAfter(descriptorIdleTimeout, c.closeIdle)
	}
}

// evictLocked removes a descriptor that the caller closes.
func (c *descriptorCache) evictLocked(element *list.Element) vfs.File {
	id := element.Value.(cachedDescriptor).id
	id.files.recordClose(id.key)
	return c.removeLocked(element)
}

func (c *descriptorCache) removeLocked(element *list.Element) vfs.File {
	cached := c.order.Remove(element).(cachedDescriptor)
	files := cached.id.files
	c.elements[files] = slices.DeleteFunc(c.elements[files], func(other *list.Element) bool { return other == element })
	if len(c.elements[files]) == 0 {
		delete(c.elements, files)
	}
	return cached.file
}

// closeDescriptor ignores the error, because durability rests on Sync and checkWrittenBytes.
func closeDescriptor(file vfs.File) { _ = file.Close() }
