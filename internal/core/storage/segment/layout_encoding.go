package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// An encoded layout is:
//
//	version       4 bytes, little-endian
//	offsets       start and end
//	entries       their count, then the fields of each; in version 2 followed by entry flags and the fields that those select
//	active index  if the last entry is not rolled
//	sections      only in version 2: section flags and the sections that those select
//
// Other integers are varints. An unknown flag is an error, so new kinds of entry
// and new parts of a footer need only a flag and a cluster version.
const (
	initialLayoutVersion = 1
	// flaggedLayoutVersion is used only for a layout that initialLayoutVersion cannot hold. Only
	// commands of cluster version 4 produce one.
	flaggedLayoutVersion = 2

	entryHasRewriteID = 1 << 0
	entryHasDigest    = 1 << 1 // marks a remote segment
	entryHasClusterID = 1 << 2 // omitted if it equals that of the previous entry
	entryHasSummary   = 1 << 3
	entryHasAborts    = 1 << 4
	knownEntryFlags   = entryHasRewriteID | entryHasDigest | entryHasClusterID | entryHasSummary | entryHasAborts

	sectionLastRewriteID = 1 << 0
	sectionRewrite       = 1 << 1 // end offset, the fields of the output, and its index if it has a batch
	knownSectionFlags    = sectionLastRewriteID | sectionRewrite
)

// maxSectionBytes bounds the batches and the index of a segment. It is far above
// the size at which a segment rolls, and keeps sums of sizes from overflowing.
const maxSectionBytes = 1 << 32

// listFields returns the fields that every entry has, in their encoded order.
func (s *segmentInfo) listFields() [7]*int64 {
	return [...]*int64{
		&s.baseOffset, &s.end.offset, &s.end.position, &s.indexBytes, &s.maxTimestamp, &s.firstAppendMillis, &s.lastAppendMillis,
	}
}

func (s *segmentInfo) appendFields(buffer []byte) []byte {
	for _, field := range s.listFields() {
		buffer = binary.AppendVarint(buffer, *field)
	}
	return buffer
}

func (s *segmentInfo) readFields(reader *codec.Reader) {
	for _, field := range s.listFields() {
		*field = reader.ReadVarint()
	}
}

func selectFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func readFlags(reader *codec.Reader, knownFlags uint64) (uint64, error) {
	flags := reader.ReadUvarint()
	if flags&^knownFlags != 0 {
		return 0, fmt.Errorf("segment list has the flags %#x, and this release knows only %#x: %w", flags, knownFlags, vfs.ErrUnsupportedVersion)
	}
	return flags, nil
}

// appendFlaggedFields needs the object of the previous entry.
func (s *segmentInfo) appendFlaggedFields(buffer []byte, previous RemoteObject) []byte {
	hasClusterID := s.isRemote && s.object.ClusterID != previous.ClusterID
	buffer = binary.AppendUvarint(buffer, selectFlag(entryHasRewriteID, s.rewriteID > 0)|selectFlag(entryHasDigest, s.isRemote)|
		selectFlag(entryHasClusterID, hasClusterID)|selectFlag(entryHasSummary, s.isSummary())|selectFlag(entryHasAborts, s.aborts.hasAborts))
	if s.rewriteID > 0 {
		buffer = binary.AppendUvarint(buffer, s.rewriteID)
	}
	if s.isRemote {
		buffer = append(buffer, s.object.Digest[:]...)
	}
	if hasClusterID {
		buffer = append(buffer, s.object.ClusterID[:]...)
	}
	if s.isSummary() {
		buffer = s.summary.appendTo(buffer)
	}
	if s.aborts.hasAborts {
		buffer = binary.AppendVarint(buffer, s.aborts.firstOffset)
	}
	return buffer
}

func (s *segmentInfo) readFlaggedFields(reader *codec.Reader, previous RemoteObject) error {
	flags, err := readFlags(reader, knownEntryFlags)
	if flags&entryHasRewriteID != 0 {
		s.rewriteID = reader.ReadUvarint()
	}
	if s.isRemote = flags&entryHasDigest != 0; s.isRemote {
		s.object.ClusterID = previous.ClusterID
		copy(s.object.Digest[:], reader.ReadFixed(len(s.object.Digest)))
		if flags&entryHasClusterID != 0 {
			copy(s.object.ClusterID[:], reader.ReadFixed(len(s.object.ClusterID)))
		}
	}
	if flags&entryHasSummary != 0 {
		s.summary, err = readSummary(reader)
	}
	if flags&entryHasAborts != 0 {
		s.aborts = abortSummary{true, reader.ReadVarint()}
	}
	return err
}

func (l *layout) getVersion() uint32 {
	if len(l.remote) > 0 || l.lastRewriteID > 0 || l.hasAborts() {
		return flaggedLayoutVersion
	}
	return initialLayoutVersion
}

// appendOffsets appends the fields whose size does not depend on the segments.
func (l *layout) appendOffsets(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, l.getVersion())
	return binary.AppendVarint(binary.AppendVarint(buffer, l.startOffset), l.endOffset)
}

func (l *layout) encode() []byte {
	hasFlags := l.getVersion() == flaggedLayoutVersion
	encoded := l.appendEntries(l.appendOffsets(nil), hasFlags)
	if hasFlags {
		encoded = l.appendSections(encoded)
	}
	return encoded
}

func (l *layout) appendEntries(buffer []byte, hasFlags bool) []byte {
	encoded := binary.AppendUvarint(buffer, uint64(l.countSegments()))
	var previous RemoteObject
	for index := range l.countSegments() {
		segment := l.getSegment(index)
		if encoded = segment.appendFields(encoded); hasFlags {
			encoded, previous = segment.appendFlaggedFields(encoded, previous), segment.object
		}
	}
	if l.hasActive() {
		encoded = codec.AppendBytes(encoded, l.activeIndex.encode())
	}
	return encoded
}

func (l *layout) appendSections(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, selectFlag(sectionLastRewriteID, l.lastRewriteID > 0)|selectFlag(sectionRewrite, l.rewrite != nil))
	if l.lastRewriteID > 0 {
		buffer = binary.AppendUvarint(buffer, l.lastRewriteID)
	}
	if l.rewrite != nil {
		buffer = l.rewrite.output.appendFields(binary.AppendVarint(buffer, l.rewrite.endOffset))
	}
	if _, hasBatch := l.getStaged(); hasBatch {
		buffer = codec.AppendBytes(buffer, l.rewrite.index.encode())
	}
	return buffer
}

func decodeLayout(encoded []byte) (layout, error) {
	reader := codec.NewReader(encoded)
	version := reader.ReadUint32()
	if err := vfs.CheckVersion("segment list", version, flaggedLayoutVersion); err != nil {
		return layout{}, err
	}
	decoded, hasFlags := layout{startOffset: reader.ReadVarint(), endOffset: reader.ReadVarint()}, version == flaggedLayoutVersion
	err := decoded.readEntries(&reader, hasFlags)
	if err == nil && hasFlags {
		err = decoded.readSections(&reader)
	}
	if err = cmp.Or(err, reader.Finish(), decoded.checkOffsets(), decoded.checkRewriteIDs()); err != nil {
		return layout{}, err
	}
	return decoded, nil
}

func (l *layout) readEntries(reader *codec.Reader, hasFlags bool) (err error) {
	var previous RemoteObject
	for range reader.ReadCount() {
		var segment segmentInfo
		if segment.readFields(reader); hasFlags {
			err = segment.readFlaggedFields(reader, previous)
		}
		if err := cmp.Or(err, reader.Err(), l.checkNextSegment(segment)); err != nil {
			return err
		}
		if previous = segment.object; segment.isRolled() {
			l.addClosed(segment)
		} else {
			l.active = segment
		}
	}
	if l.hasActive() {
		if l.activeIndex, err = decodeIndex(reader.ReadBytes(), l.active); err != nil {
			return fmt.Errorf("active segment: %w", err)
		}
	}
	return nil
}

func (l *layout) readSections(reader *codec.Reader) error {
	flags, err := readFlags(reader, knownSectionFlags)
	if flags&sectionLastRewriteID != 0 {
		l.lastRewriteID = reader.ReadUvarint()
	}
	if flags&sectionRewrite == 0 {
		return err
	}
	l.rewrite = &rewrite{endOffset: reader.ReadVarint(), output: segmentInfo{fileKey: fileKey{rewriteID: l.lastRewriteID}}}
	output := &l.rewrite.output
	output.readFields(reader)
	_, _, hasSources := l.findSources(output.baseOffset, l.rewrite.endOffset)
	_, hasBatch := l.getStaged()
	if !hasSources || output.rewriteID == 0 || output.indexBytes != 0 || output.end.offset > l.rewrite.endOffset || output.end.position > maxSectionBytes ||
		!hasBatch && *output != newSegmentInfo(output.fileKey, 0) {
		return fmt.Errorf("the rewrite %+v has an invalid range or size: %w", *l.rewrite, codec.ErrMalformed)
	}
	if hasBatch {
		l.rewrite.index, err = decodeIndex(reader.ReadBytes(), *output)
	}
	return err
}

// checkNextSegment returns an error unless segment has a batch and can follow the segments of l.
func (l *layout) checkNextSegment(segment segmentInfo) error {
	start, count := boundary{offset: segment.baseOffset, position: fileHeaderBytes}, l.countSegments()
	isContiguous := !l.hasActive() && (count == 0 || l.getSegment(count-1).end.offset == start.offset)
	maxBytes := int64(maxSectionBytes)
	if segment.isSummary() {
		maxBytes = maxSummaryBytes
	}
	hasValidSize := segment.indexBytes >= 0 && max(segment.end.position, segment.indexBytes) <= maxBytes
	hasValidKind := segment.isRolled() && (!segment.isRemote || len(l.rolled) == 0) || !segment.isRemote && segment.rewriteID == 0 && !segment.aborts.hasAborts
	if !isContiguous || !hasValidSize || !hasValidKind || segment.isSummary() && !segment.isRemote || !start.isBefore(segment.end) {
		return fmt.Errorf("segment %d has an invalid range, size or location: %+v: %w", count, segment, codec.ErrMalformed)
	}
	return nil
}

// checkOffsets returns an error unless the start and end offsets agree with the segments.
func (l *layout) checkOffsets() error {
	count, firstOffset := l.countSegments(), l.getFirstRetainedOffset()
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

// checkRewriteIDs returns an error if the current or a later rewrite could overwrite a listed file.
func (l *layout) checkRewriteIDs() error {
	for index := range l.countSegments() {
		if id := l.getSegment(index).rewriteID; id > l.lastRewriteID || id == l.lastRewriteID && l.rewrite != nil {
			return fmt.Errorf("segment %d is from rewrite %d, which has not ended: %w", index, id, codec.ErrMalformed)
		}
	}
	return nil
}
