package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// maxSectionBytes bounds the batches and the index of a decoded segment. It is far above
// the size at which a segment rolls, and keeps sums of sizes from overflowing.
const maxSectionBytes = 1 << 32

// segmentInfo describes a segment file. A segment has at least one batch, so no
// two segments of a log ever have the same base offset or name.
type segmentInfo struct {
	baseOffset   int64
	end          boundary // of the last batch
	indexBytes   int64    // 0 until the segment is rolled
	maxTimestamp int64    // of the records, as producers set it

	// Replicated times, which producers cannot influence.
	firstAppendMillis, lastAppendMillis int64
}

func (s *segmentInfo) getFileBytes() int64 { return s.end.position + s.indexBytes }

func (s *segmentInfo) getBatchBytes() int64 { return max(s.end.position-fileHeaderBytes, 0) }

// listFields returns the fields in their encoded order.
func (s *segmentInfo) listFields() [7]*int64 {
	return [...]*int64{
		&s.baseOffset, &s.end.offset, &s.end.position, &s.indexBytes, &s.maxTimestamp, &s.firstAppendMillis, &s.lastAppendMillis,
	}
}

// layout is the replicated state of a log. Its slices are only appended to or
// resliced, so a copy is an immutable view that costs nothing per segment.
//
// Invariant: the segments are contiguous, the first one contains startOffset, and
// the last one ends at endOffset. Without segments, the two offsets are equal.
type layout struct {
	startOffset, endOffset int64

	rolled                            []segmentInfo
	rolledFileBytes, rolledBatchBytes int64 // sums over rolled

	active      segmentInfo // zero if the next append starts a segment
	activeIndex blockIndex
}

func (l *layout) hasActive() bool { return l.active.end.position > 0 }

func (l *layout) countSegments() int {
	if l.hasActive() {
		return len(l.rolled) + 1
	}
	return len(l.rolled)
}

func (l *layout) getSegment(index int) segmentInfo {
	if index == len(l.rolled) {
		return l.active
	}
	return l.rolled[index]
}

// findSegment returns the index of the first segment that ends after offset, or
// the segment count.
func (l *layout) findSegment(offset int64) int {
	if l.hasActive() && offset >= l.endOffset {
		return len(l.rolled) + 1
	}
	return sort.Search(len(l.rolled), func(index int) bool { return l.rolled[index].end.offset > offset })
}

// getFirstBaseOffset returns the base offset of the first current or future segment.
func (l *layout) getFirstBaseOffset() int64 {
	if l.countSegments() == 0 {
		return l.endOffset
	}
	return l.getSegment(0).baseOffset
}

func (l *layout) addRolled(segment segmentInfo) {
	l.rolled = append(l.rolled, segment)
	l.rolledFileBytes += segment.getFileBytes()
	l.rolledBatchBytes += segment.getBatchBytes()
}

func (l *layout) clearActive() { l.active, l.activeIndex = segmentInfo{}, blockIndex{} }

func (l *layout) trimBefore(offset int64) {
	l.startOffset = min(max(l.startOffset, offset), l.endOffset)
	for len(l.rolled) > 0 && l.rolled[0].end.offset <= l.startOffset {
		l.rolledFileBytes -= l.rolled[0].getFileBytes()
		l.rolledBatchBytes -= l.rolled[0].getBatchBytes()
		l.rolled = l.rolled[1:]
	}
	if l.startOffset == l.endOffset {
		l.rolled = nil
		l.clearActive()
	}
}

// appendOffsets appends the fields whose size does not depend on the segments.
func (l *layout) appendOffsets(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, formatVersion)
	return binary.AppendVarint(binary.AppendVarint(buffer, l.startOffset), l.endOffset)
}

func (l *layout) encode() []byte {
	encoded := binary.AppendUvarint(l.appendOffsets(nil), uint64(l.countSegments()))
	for index := range l.countSegments() {
		segment := l.getSegment(index)
		for _, field := range segment.listFields() {
			encoded = binary.AppendVarint(encoded, *field)
		}
	}
	if l.hasActive() {
		encoded = codec.AppendBytes(encoded, l.activeIndex.encode())
	}
	return encoded
}

func decodeLayout(encoded []byte) (layout, error) {
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint32(); reader.Err() == nil {
		if err := vfs.CheckVersion("segment list", version, formatVersion); err != nil {
			return layout{}, err
		}
	}
	decoded := layout{startOffset: reader.ReadVarint(), endOffset: reader.ReadVarint()}
	for range reader.ReadCount() {
		var segment segmentInfo
		for _, field := range segment.listFields() {
			*field = reader.ReadVarint()
		}
		if err := cmp.Or(reader.Err(), decoded.checkNextSegment(segment)); err != nil {
			return layout{}, err
		}
		if segment.indexBytes > 0 {
			decoded.addRolled(segment)
		} else {
			decoded.active = segment
		}
	}
	if decoded.hasActive() {
		var err error
		if decoded.activeIndex, err = decodeIndex(reader.ReadBytes(), decoded.active); err != nil {
			return layout{}, fmt.Errorf("active segment: %w", err)
		}
	}
	return decoded, cmp.Or(reader.Finish(), decoded.checkOffsets())
}

// checkNextSegment returns an error unless segment has a batch and can follow the segments of l.
func (l *layout) checkNextSegment(segment segmentInfo) error {
	start := boundary{offset: segment.baseOffset, position: fileHeaderBytes}
	isContiguous := !l.hasActive() && (len(l.rolled) == 0 || l.rolled[len(l.rolled)-1].end.offset == start.offset)
	hasValidSize := segment.indexBytes >= 0 && max(segment.end.position, segment.indexBytes) <= maxSectionBytes
	if !isContiguous || !hasValidSize || !start.isBefore(segment.end) {
		return fmt.Errorf("segment %d has an invalid range or size: %+v: %w", l.countSegments(), segment, codec.ErrMalformed)
	}
	return nil
}

// checkOffsets returns an error unless the start and end offsets agree with the segments.
func (l *layout) checkOffsets() error {
	count, firstOffset := l.countSegments(), l.getFirstBaseOffset()
	isValid := l.startOffset == l.endOffset
	if count > 0 {
		isValid = l.startOffset < l.getSegment(0).end.offset && l.getSegment(count-1).end.offset == l.endOffset
	}
	if !isValid || firstOffset < 0 || l.startOffset < firstOffset {
		return fmt.Errorf("start offset %d and end offset %d contradict the %d segments: %w",
			l.startOffset, l.endOffset, count, codec.ErrMalformed)
	}
	return nil
}
