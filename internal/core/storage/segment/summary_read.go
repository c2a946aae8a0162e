package segment

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/churnlog/churnlog/internal/base/codec"
)

// maxCachedSummaryCount covers the paths of a few readers through the levels.
const maxCachedSummaryCount = 8

// summaryCache has the children of the summaries that a log has read last. A read that is repeated after a failed
// RemoteReader.ReadAt thus needs only the bytes of its next step. It is safe for concurrent use.
type summaryCache struct {
	mutex   sync.Mutex
	entries []cachedSummary // least recently used first
}

type cachedSummary struct {
	digest   [16]byte
	children []segmentInfo
}

// findChildren returns nil for an index object that is not cached.
func (c *summaryCache) findChildren(digest [16]byte) []segmentInfo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(cached cachedSummary) bool { return cached.digest == digest })
	if index < 0 {
		return nil
	}
	found := c.entries[index]
	c.entries = append(slices.Delete(c.entries, index, index+1), found)
	return found.children
}

func (c *summaryCache) addChildren(digest [16]byte, children []segmentInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.entries) == maxCachedSummaryCount {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cachedSummary{digest, children})
}

// resolveSegment returns the segment of view that contains offset, which must be below its end offset. The
// error is that of the RemoteReader, or wraps ErrOffsetOutOfRange if offset has meanwhile been deleted.
func (l *Log) resolveSegment(view *layout, offset int64) (segment segmentInfo, err error) {
	segment = view.getSegment(view.findSegment(offset))
	for err == nil && segment.isSummary() {
		segment, err = l.findChild(segment, offset)
	}
	return segment, err
}

// findChild returns the child of summary that contains offset. Its errors are those of resolveSegment.
func (l *Log) findChild(summary segmentInfo, offset int64) (segmentInfo, error) {
	children := l.cache.summaries.findChildren(summary.object.Digest)
	if children == nil {
		content := make([]byte, summary.summary.IndexBytes)
		err := l.remote.ReadAt(summary.describe(), 0, content)
		if err == nil {
			children, err = decodeChildren(content, summary.object.Digest)
		}
		switch {
		case err == nil:
			l.cache.summaries.addChildren(summary.object.Digest, children)
		case offset < l.GetOffsets().Start:
			return segmentInfo{}, fmt.Errorf("read offset %d: %w", offset, ErrOffsetOutOfRange)
		case errors.Is(err, codec.ErrCorruption):
			err = l.remote.ReportDamage(summary.describe(), err)
			fallthrough
		default:
			return segmentInfo{}, fmt.Errorf("read the index object of offsets %d to %d of %q: %w", summary.baseOffset, summary.end.offset, l.files.directory, err)
		}
	}
	return children[countEndingBy(children, offset)], nil
}
