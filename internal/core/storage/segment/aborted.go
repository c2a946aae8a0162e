package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// The index of a segment lists the aborted transactions whose markers it contains. A checkpoint thus has only those
// of the active segment, and for each other segment the lowest first offset, which selects the indexes to read.

const (
	// MaxAbortedCount is the number of aborted transactions at which the active segment must roll.
	MaxAbortedCount = 4096
	// maxCachedAbortListCount covers the transactions that span a few segments.
	maxCachedAbortListCount = 4
)

// AbortedRange is an aborted transaction: the transactional batches of its producer from FirstOffset up to its marker.
type AbortedRange struct {
	_            struct{} `cbor:",toarray"`
	ProducerID   int64
	FirstOffset  int64
	MarkerOffset int64
}

// appendAbortedRange appends the range that batch ends at offset, if it is the marker of an abort.
func appendAbortedRange(ranges []AbortedRange, batch recordbatch.Header, offset int64) []AbortedRange {
	if firstOffset, isAbort := batch.GetAbortedOffset(); isAbort && 0 <= firstOffset && firstOffset < offset {
		return append(ranges, AbortedRange{ProducerID: batch.GetProducerID(), FirstOffset: firstOffset, MarkerOffset: offset})
	}
	return ranges
}

// abortSummary describes the aborted transactions whose markers an entry of the segment list contains.
type abortSummary struct {
	hasAborts bool
	// firstOffset is the lowest AbortedRange.FirstOffset.
	firstOffset int64
}

func (s abortSummary) merge(other abortSummary) abortSummary {
	if !s.hasAborts || other.hasAborts && other.firstOffset < s.firstOffset {
		return other
	}
	return s
}

func summarizeAborts(ranges []AbortedRange) (summary abortSummary) {
	for _, aborted := range ranges {
		summary = summary.merge(abortSummary{true, aborted.FirstOffset})
	}
	return summary
}

func (l *layout) hasAborts() bool {
	return l.abortingCount > 0 || len(l.activeIndex.aborted) > 0
}

// CountActiveAborts returns the number of aborted transactions whose markers are in the active segment.
func (l *Log) CountActiveAborts() int { return len(l.layout.activeIndex.aborted) }

// SetOpenOffset sets the first offset of the oldest open transaction, or NoOpenOffset. It must precede the
// append of that record, and follow the append of the marker that ends the previous one.
func (l *Log) SetOpenOffset(offset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout.setOpenOffset(offset)
}

// NoOpenOffset stands for a log in which every record is decided.
const NoOpenOffset = -1

func (l *layout) setOpenOffset(offset int64) {
	l.hasOpenOffset, l.openOffset = offset != NoOpenOffset, max(offset, 0)
}

func (l *layout) getStableOffset() int64 {
	if l.hasOpenOffset {
		return min(max(l.openOffset, l.startOffset), l.endOffset)
	}
	return l.endOffset
}

// ReadCommitted is Read, or ReadBuffered if isBuffered, up to the last stable offset. It also returns the aborted
// transactions that overlap the batches, by ascending first offset. Both come from one state of the log.
func (l *Log) ReadCommitted(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch, isBuffered bool) ([]byte, []AbortedRange, error) {
	mode := fromMemoryOrFile
	if isBuffered {
		mode = fromMemory
	}
	read, err := l.readBatches(mode, batchRead{
		output: destination, offset: offset, endOffset: endOffset, remainingBytes: int64(maxBytes), allowOversizedBatch: allowOversizedBatch, isCommittedOnly: true,
	})
	aborted := slices.DeleteFunc(read.aborted, func(aborted AbortedRange) bool { return aborted.FirstOffset >= read.offset })
	if len(read.output) == len(destination) {
		aborted = nil
	}
	slices.SortFunc(aborted, func(a, b AbortedRange) int { return cmp.Compare(a.FirstOffset, b.FirstOffset) })
	return read.output, slices.Compact(aborted), err
}

// collectAborted adds the transactions that overlap the rest of read within segment. Its error is classified.
func (l *Log) collectAborted(mode readMode, view *layout, segment segmentInfo, read *batchRead) error {
	endOffset := min(read.endOffset, segment.end.offset)
	collect := func(ranges []AbortedRange) {
		for _, aborted := range ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].MarkerOffset >= read.offset }):] {
			if aborted.FirstOffset < endOffset {
				read.aborted = append(read.aborted, aborted)
			}
		}
	}
	var visitEntry func(entry segmentInfo) error
	visitEntry = func(entry segmentInfo) (err error) {
		switch {
		case !entry.aborts.hasAborts || entry.aborts.firstOffset >= endOffset:
		case entry.isSummary():
			var child segmentInfo
			for offset := max(read.offset, entry.baseOffset); err == nil && offset < entry.end.offset; offset = child.end.offset {
				if child, err = l.findChild(entry, offset); err == nil {
					err = visitEntry(child)
				}
			}
		default:
			var ranges []AbortedRange
			ranges, err = l.loadAborted(l.newReader(mode, view, entry))
			collect(ranges)
		}
		return err
	}
	for index := view.findSegment(read.offset); view.abortingCount > 0 && index < view.countSegments(); index++ {
		if err := visitEntry(view.getSegment(index)); err != nil {
			return err
		}
	}
	collect(view.activeIndex.aborted)
	return nil
}

// abortList is the aborted transactions of one rolled segment.
type abortList struct {
	key    fileKey
	ranges []AbortedRange
}

// loadAborted returns those of a rolled segment. The caller must not modify them.
func (l *Log) loadAborted(reader segmentReader) ([]AbortedRange, error) {
	if ranges := l.cache.findAborted(reader.segment.fileKey); ranges != nil {
		return ranges, nil
	}
	index, err := reader.readIndex()
	if err != nil && reader.mode == fromMemory {
		return nil, err
	}
	if err = l.classifyError(reader.segment, err, ErrOffsetOutOfRange); errors.Is(err, codec.ErrCorruption) {
		if rebuilt, _ := reader.rebuildIndex(); rebuilt.last.end == reader.segment.end {
			index, err = rebuilt, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("list aborted transactions: %w", err)
	}
	l.cache.addAborted(abortList{reader.segment.fileKey, index.aborted})
	return index.aborted, nil
}

func (c *readCache) findAborted(key fileKey) []AbortedRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.abortLists, func(list abortList) bool { return list.key == key }); index >= 0 {
		return c.abortLists[index].ranges
	}
	return nil
}

func (c *readCache) addAborted(list abortList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.abortLists) == maxCachedAbortListCount {
		c.abortLists = slices.Delete(c.abortLists, 0, 1)
	}
	c.abortLists = append(c.abortLists, list)
}
