package segment

import (
	"slices"
	"sync"
)

// pageBytes is small so that thousands of slow partitions fit in maxBufferedBytes.
const pageBytes = 8 << 10

type page [pageBytes]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

// fileTail is a contiguous range of appends to one file. It exists until they are
// durable and their pages are released.
//
// Invariants: syncedEnd <= writtenEnd <= end, and bufferStart <= writtenEnd. So
// each byte before end is in pages, in the file, or in both.
type fileTail struct {
	key   fileKey
	pages []*page // the bytes from bufferStart to end

	// Byte positions in the file.
	bufferStart   int64
	intervalStart int64 // writtenEnd after the last periodic flush
	syncedEnd     int64 // 0 means that the file's name is not durable either
	writebackEnd  int64
	writtenEnd    int64
	end           int64
	closedEnd     int64 // writtenEnd when the file last had no descriptor

	// These are CRC-32Cs from the start of the tail to syncedEnd and to writtenEnd.
	syncedChecksum, writtenChecksum uint32
	// skipsCheck disables checkWrittenBytes, because the file is damaged or has a new hole.
	skipsCheck bool
}

func newFileTail(key fileKey, position int64) *fileTail {
	return &fileTail{
		key:         key,
		bufferStart: position, syncedEnd: position, writebackEnd: position, writtenEnd: position, end: position,
	}
}

func (t *fileTail) appendBytes(data []byte) {
	for len(data) > 0 {
		if t.end-t.bufferStart == int64(len(t.pages))*pageBytes {
			t.pages = append(t.pages, pagePool.Get().(*page))
		}
		copiedBytes := copy(t.getPageSuffix(t.end), data)
		t.end += int64(copiedBytes)
		data = data[copiedBytes:]
	}
}

// copyBuffered handles a prefix of destination, which represents the bytes from
// position on. It copies from at most one page, or else returns the length of the
// prefix that is not in memory.
func (t *fileTail) copyBuffered(destination []byte, position int64) (prefixBytes int, isCopied bool) {
	switch {
	case position >= t.end:
		return len(destination), false
	case position < t.bufferStart:
		return min(len(destination), int(t.bufferStart-position)), false
	default:
		return copy(destination[:min(len(destination), int(t.end-position))], t.getPageSuffix(position)), true
	}
}

func (t *fileTail) getPageSuffix(position int64) []byte {
	distance := position - t.bufferStart
	return t.pages[distance/pageBytes][distance%pageBytes:]
}

func (t *fileTail) getWrittenEnd() int64 { return t.writtenEnd }

// getLagLimit returns the position before which pages exceed maxReaderLagBytes.
func (t *fileTail) getLagLimit() int64 { return t.writtenEnd - maxReaderLagBytes }

// advanceInterval ends a flushInterval, and returns the position before which pages are
// older than that interval or exceed maxReaderLagBytes.
func (t *fileTail) advanceInterval() int64 {
	expiredEnd := max(t.intervalStart, t.getLagLimit())
	t.intervalStart = t.writtenEnd
	return expiredEnd
}

// releasePages frees the pages before end, which is at most writtenEnd.
func (t *fileTail) releasePages(end int64) {
	pageCount := int(max(end-t.bufferStart, 0) / pageBytes)
	t.bufferStart += int64(pageCount) * pageBytes
	if end == t.end {
		pageCount, t.bufferStart = len(t.pages), t.end
	}
	for _, released := range t.pages[:pageCount] {
		pagePool.Put(released)
	}
	t.pages = slices.Delete(t.pages, 0, pageCount)
}

func (t *fileTail) isFinished() bool { return t.syncedEnd == t.end && len(t.pages) == 0 }

func (t *fileTail) getUsage() memoryUsage {
	return memoryUsage{unwrittenBytes: t.end - t.writtenEnd, bufferedBytes: int64(len(t.pages)) * pageBytes}
}

// memoryUsage is what tails contribute to the gauges of the Store.
type memoryUsage struct{ unwrittenBytes, bufferedBytes int64 }

func (u memoryUsage) add(other memoryUsage) memoryUsage {
	return memoryUsage{u.unwrittenBytes + other.unwrittenBytes, u.bufferedBytes + other.bufferedBytes}
}

func (u memoryUsage) negate() memoryUsage { return memoryUsage{-u.unwrittenBytes, -u.bufferedBytes} }
