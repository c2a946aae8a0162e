package segment

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// maxTimeSearchCount bounds the searches of a node that run at the same time. Each holds one block.
const maxTimeSearchCount = 4

// timeSearch is the progress of one call to FindOffsetByTime.
type timeSearch struct {
	minOffset, minMillis     int64
	foundOffset, foundMillis int64 // -1 until a record matches
}

// FindOffsetByTime returns the offset and timestamp of the first retained record
// whose timestamp is at least timestampMillis, or -1 twice if there is none. See also HighestTimestamp.
func (l *Log) FindOffsetByTime(timestampMillis int64) (offset, foundMillis int64, err error) {
	if !l.files.isOpen() {
		return -1, -1, fmt.Errorf("find timestamp %d: %w", timestampMillis, ErrClosed)
	}
	if LastRemoteOffset <= timestampMillis && timestampMillis <= HighestTimestamp {
		return l.findSpecialOffset(timestampMillis)
	}
	for {
		if offset, foundMillis, err = l.searchCurrentLayout(timestampMillis); !errors.Is(err, errSuperseded) {
			return offset, foundMillis, err
		}
	}
}

func (l *Log) searchCurrentLayout(timestampMillis int64) (offset, foundMillis int64, err error) {
	view := l.copyLayout()
	search := timeSearch{minOffset: max(view.startOffset, l.GetDiscardedOffset()), minMillis: timestampMillis, foundOffset: -1, foundMillis: -1}
	var segment segmentInfo
	for offset := search.minOffset; offset < view.endOffset && !search.isDone(); offset = segment.end.offset {
		segment = view.getSegment(view.findSegment(offset))
		for segment.isSummary() && search.canMatch(segment.end.offset, segment.maxTimestamp) {
			if segment, err = l.findChild(segment, offset); errors.Is(err, ErrOffsetOutOfRange) {
				return -1, -1, errSuperseded // the summary may have later records
			} else if err != nil {
				return -1, -1, err
			}
		}
		if !search.canMatch(segment.end.offset, segment.maxTimestamp) {
			continue
		}
		reader := l.newReader(fromMemoryOrFile, &view, segment)
		err := l.classifyErrorFrom(max(search.minOffset, segment.baseOffset), segment, reader.searchBlocks(&search), ErrOffsetOutOfRange)
		if errors.Is(err, codec.ErrCorruption) && reader.tolerateDamage().searchBlocks(&search) == nil && search.isDone() {
			break
		}
		if err != nil && !errors.Is(err, ErrOffsetOutOfRange) { // a deleted segment has no retained record
			return -1, -1, err
		}
	}
	return search.foundOffset, search.foundMillis, nil
}

func (r segmentReader) searchBlocks(search *timeSearch) error {
	release := r.files.store.timeSearches.acquire()
	defer release()
	index, err := r.getIndex()
	for block := 0; err == nil && block < index.countBlocks() && !search.isDone(); block++ {
		if entry := index.getEntry(block); search.canMatch(entry.end.offset, entry.maxTimestamp) {
			err = r.searchBlock(&index, block, search)
		}
	}
	if err == nil {
		r.finishRemoteSeek()
	}
	return err
}

func (r segmentReader) searchBlock(index *blockIndex, block int, search *timeSearch) error {
	var decodeErr error
	readErr := r.visitBlocks(index, block, block, func(batch recordbatch.Header) bool {
		if search.canMatch(batch.GetEndOffset(), batch.GetMaxTimestamp()) {
			decodeErr = recordbatch.VisitRecords(batch, search.visitRecord)
		}
		return decodeErr == nil && !search.isDone()
	})
	return cmp.Or(readErr, decodeErr)
}

func (s *timeSearch) visitRecord(offset, timestampMillis int64) bool {
	if s.canMatch(offset+1, timestampMillis) {
		s.foundOffset, s.foundMillis = offset, timestampMillis
	}
	return !s.isDone()
}

// canMatch reports whether records before endOffset with maxTimestamp can match.
func (s *timeSearch) canMatch(endOffset, maxTimestamp int64) bool {
	return endOffset > s.minOffset && maxTimestamp >= s.minMillis
}

func (s *timeSearch) isDone() bool { return s.foundOffset >= 0 }
