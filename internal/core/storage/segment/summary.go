package segment

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// A summary is a remote entry that replaces consecutive others, its children. Its object, the index
// object, lists them: indexObjectVersion (4 bytes, little-endian), and then entries as in a layout.
// Its range, sizes and times cover theirs, so retention treats it as one large segment.
// Children can be summaries, so the list grows with the logarithm of the number of segments.
const (
	indexObjectVersion = 1
	maxSummaryLevel    = 62
	maxIndexBytes      = 1 << 20
	// maxSummaryBytes bounds the sizes of a summary, as maxSectionBytes does those of a segment.
	maxSummaryBytes = 1 << 56
)

// Summary is the part of an entry that only a summary has.
type Summary struct {
	// SegmentCount includes the segments of all levels below.
	SegmentCount int64
	// IndexBytes is the size of the index object.
	IndexBytes int32
	// Level is one above that of the children. A segment has 0.
	Level int32
}

func (s *segmentInfo) isSummary() bool { return s.summary.Level > 0 }

func (s *segmentInfo) countSegments() int64 { return max(s.summary.SegmentCount, 1) }

func (s Summary) appendTo(buffer []byte) []byte {
	for _, field := range []int64{s.SegmentCount, int64(s.IndexBytes), int64(s.Level)} {
		buffer = binary.AppendVarint(buffer, field)
	}
	return buffer
}

func readSummary(reader *codec.Reader) (Summary, error) {
	segmentCount, indexBytes, level := reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()
	if min(segmentCount, indexBytes, level) < 1 || segmentCount > maxSummaryBytes || indexBytes > maxIndexBytes || level > maxSummaryLevel {
		return Summary{}, fmt.Errorf("summary of level %d with %d segments and an index of %d bytes: %w", level, segmentCount, indexBytes, codec.ErrMalformed)
	}
	return Summary{SegmentCount: segmentCount, IndexBytes: int32(indexBytes), Level: int32(level)}, nil
}

// summarize returns the summary of children, which the cluster clusterID uploads, and its index object.
func summarize(children []segmentInfo, clusterID identity.ClusterID) (summary segmentInfo, content []byte) {
	content = (&layout{remote: children}).appendEntries(binary.LittleEndian.AppendUint32(nil, indexObjectVersion), true)
	summary = newSegmentInfo(fileKey{baseOffset: children[0].baseOffset}, children[0].firstAppendMillis)
	summary.lastAppendMillis = math.MinInt64
	for _, child := range children {
		summary.end = boundary{offset: child.end.offset, position: summary.end.position + child.getBatchBytes()}
		summary.indexBytes += child.getFileBytes() - child.getBatchBytes()
		summary.maxTimestamp, summary.lastAppendMillis = max(summary.maxTimestamp, child.maxTimestamp), max(summary.lastAppendMillis, child.lastAppendMillis)
		summary.aborts = summary.aborts.merge(child.aborts)
		summary.summary.SegmentCount += child.countSegments()
		summary.summary.Level = max(summary.summary.Level, child.summary.Level+1)
	}
	summary.indexBytes -= fileHeaderBytes // end.position has one header
	summary.isRemote, summary.object = true, RemoteObject{Digest: computeIndexDigest(content), ClusterID: clusterID}
	summary.summary.IndexBytes = int32(len(content))
	return summary, content
}

func computeIndexDigest(content []byte) [16]byte {
	digest := sha256.Sum256(content)
	return [16]byte(digest[:])
}

// decodeChildren returns the entries of an index object. The error wraps codec.ErrCorruption unless content has digest.
func decodeChildren(content []byte, digest [16]byte) ([]segmentInfo, error) {
	if actual := computeIndexDigest(content); actual != digest {
		return nil, fmt.Errorf("index object: expected digest %x, actual %x: %w", digest, actual, codec.ErrCorruption)
	}
	reader := codec.NewReader(content)
	if err := vfs.CheckVersion("index object", reader.ReadUint32(), indexObjectVersion); err != nil {
		return nil, err
	}
	var decoded layout
	if err := cmp.Or(decoded.readEntries(&reader, true), reader.Finish()); err != nil {
		return nil, err
	}
	return decoded.remote, nil
}

// ListChildren returns the entries in content, which is the index object of the summary s.
// The error wraps codec.ErrCorruption if content is damaged.
func (s Segment) ListChildren(content []byte) ([]Segment, error) {
	decoded, err := decodeChildren(content, s.Object.Digest)
	children := make([]Segment, len(decoded))
	for index := range decoded {
		children[index] = decoded[index].describe()
	}
	return children, err
}

// PlanSummary returns a summary of childCount entries that clusterID has uploaded, and its index object, or false if the list needs none.
//
// It leaves the newest childCount segments, whose append times may still rise. It also leaves as many of the oldest
// as the summary would have, so that retention does not reach it at once, which would expand it again.
func (l *Log) PlanSummary(childCount int, clusterID identity.ClusterID) (summary Segment, content []byte, isNeeded bool) {
	entries := l.layout.remote
	var precedingSegmentCount int64
	runStart := 0
	for index := range len(entries) - childCount {
		entry := &entries[index]
		isEligible := entry.object.ClusterID == clusterID && entry.lastAppendMillis != statemachine.UnknownMillis &&
			precedingSegmentCount >= int64(childCount)*entry.countSegments()
		precedingSegmentCount += entry.countSegments()
		if !isEligible {
			runStart = index + 1
		} else if entry.summary.Level != entries[runStart].summary.Level {
			runStart = index
		}
		if index+1-runStart == childCount {
			planned, content := summarize(entries[runStart:index+1], clusterID)
			return planned.describe(), content, true
		}
	}
	return Segment{}, nil, false
}

// CommitSummary replaces the remote entries from baseOffset to endOffset with their summary.
// The error wraps ErrStaleEdit unless object is their index object.
func (l *Log) CommitSummary(baseOffset, endOffset int64, object RemoteObject) error {
	entries := l.layout.remote
	if first, end := countEndingBy(entries, baseOffset), countEndingBy(entries, endOffset); end-first > 1 {
		if summary, _ := summarize(entries[first:end], object.ClusterID); summary.object == object && summary.baseOffset == baseOffset && summary.end.offset == endOffset {
			l.replaceRemoteEntries(first, end, summary)
			return nil
		}
	}
	return fmt.Errorf("the remote entries from offset %d to %d do not have the digest %x: %w", baseOffset, endOffset, object.Digest, ErrStaleEdit)
}

// ExpandSummary replaces the first entry with its retained children, so that retention can delete them one by one.
// The error wraps ErrStaleEdit unless content is its index object.
func (l *Log) ExpandSummary(content []byte) error {
	summary := l.layout.getSegment(0)
	if !summary.isSummary() || summary.object.Digest != computeIndexDigest(content) {
		return fmt.Errorf("the first entry is not the summary of this index object: %w", ErrStaleEdit)
	}
	children, err := decodeChildren(content, summary.object.Digest)
	if err == nil {
		l.replaceRemoteEntries(0, 1, children[countEndingBy(children, l.layout.startOffset):]...)
	}
	return err
}

func (l *Log) replaceRemoteEntries(first, end int, replacements ...segmentInfo) {
	edited := l.layout
	edited.addToSums(-1, edited.remote[first:end]...)
	edited.addToSums(1, replacements...)
	edited.remote = slices.Concat(edited.remote[:first], replacements, edited.remote[end:]) // snapshots and readers share the original
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout = edited
}
