package segment

import (
	"cmp"
	"slices"
)

const (
	// minSharedBytes is the size from which a reference costs less than a copy.
	minSharedBytes = 512
	// The chunks into which smaller parts are copied double in size, so that a slow log holds little.
	minChunkBytes = 256
	maxChunkBytes = 8 << 10
	// extentOverheadBytes is the size of an extent.
	extentOverheadBytes = 32
)

// extent is bytes that never change, and their position in a file.
type extent struct {
	start int64
	data  []byte
}

func (e extent) getEnd() int64 { return e.start + int64(len(e.data)) }

// extentList holds a contiguous range of a file in memory. It references large parts instead of
// copying them, which keeps the event loop from reading the records at all.
type extentList struct {
	extents []extent
	// chunk has the latest copied parts. If isChunkLast, the last extent is a suffix of it.
	chunk       []byte
	isChunkLast bool
}

// appendPart adds part, which is at position, the end of the list. It retains a part of at least minSharedBytes.
func (l *extentList) appendPart(position int64, part []byte) {
	if len(part) >= minSharedBytes {
		l.extents, l.isChunkLast = append(l.extents, extent{position, part}), false
		return
	}
	if len(part) > cap(l.chunk)-len(l.chunk) {
		l.chunk, l.isChunkLast = make([]byte, 0, max(min(2*cap(l.chunk), maxChunkBytes), minChunkBytes, len(part))), false
	}
	if !l.isChunkLast {
		l.extents, l.isChunkLast = append(l.extents, extent{position, nil}), true
	}
	last := &l.extents[len(l.extents)-1]
	l.chunk = append(l.chunk, part...)
	last.data = l.chunk[len(l.chunk)-len(last.data)-len(part):]
}

// findExtent returns the index of the first extent that ends after position.
func (l *extentList) findExtent(position int64) int {
	// Tailing readers need one of the last extents, and each step of a search in all of them would miss the cache.
	const recentCount = 8
	start := max(len(l.extents)-recentCount, 0)
	if start > 0 && l.extents[start].start > position {
		start = 0
	}
	index, _ := slices.BinarySearchFunc(l.extents[start:], position+1, func(e extent, end int64) int { return cmp.Compare(e.getEnd(), end) })
	return start + index
}

// appendSlices appends the bytes from start to end to parts, as far as the list and the capacity of parts
// allow. start is within the list.
func (l *extentList) appendSlices(parts [][]byte, start, end int64) [][]byte {
	for _, e := range l.extents[l.findExtent(start):] {
		if e.start >= end || len(parts) == cap(parts) {
			break
		}
		parts = append(parts, e.data[max(start, e.start)-e.start:min(end, e.getEnd())-e.start])
	}
	return parts
}

// removePrefix drops the bytes before end.
func (l *extentList) removePrefix(end int64) {
	if l.extents = slices.Delete(l.extents, 0, l.findExtent(end)); len(l.extents) == 0 {
		l.isChunkLast = false
	} else if first := &l.extents[0]; first.start < end {
		*first = extent{end, first.data[end-first.start:]}
	}
}

// replaceRange replaces the extents that lie wholly within copied.
func (l *extentList) replaceRange(copied extent) {
	firstIndex, endIndex := l.findExtent(copied.start), l.findExtent(copied.getEnd())
	if firstIndex < endIndex && l.extents[firstIndex].start < copied.start {
		firstIndex++
	}
	if firstIndex >= endIndex {
		return
	}
	start, end := l.extents[firstIndex].start, l.extents[endIndex-1].getEnd()
	l.isChunkLast = l.isChunkLast && endIndex < len(l.extents)
	l.extents = slices.Replace(l.extents, firstIndex, endIndex, extent{start, copied.data[start-copied.start : end-copied.start]})
}
