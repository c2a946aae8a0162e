package segment

import (
	"iter"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// ErrStaleEdit marks an edit that was planned for another state of the segment list. It has no effect.
var ErrStaleEdit = errcode.New("stale_segment_edit", "the segment list has changed")

// RemoteObject locates the bytes of a remote segment.
type RemoteObject struct {
	// Digest is a prefix of the SHA-256 of the segment file.
	Digest [16]byte
	// ClusterID is that of the cluster that uploaded it, which a fork changes.
	ClusterID identity.ClusterID
}

// Segment describes an entry of the segment list.
type Segment struct {
	BaseOffset, EndOffset int64
	// RewriteID is 0 unless a rewrite has produced the segment.
	RewriteID uint64
	// FileBytes is BatchBytes plus the header and, if IsRolled, the index.
	FileBytes, BatchBytes int64
	// The replicated times of the first and the last append, or statemachine.UnknownMillis.
	FirstAppendMillis, LastAppendMillis int64
	IsRolled, IsRemote                  bool
	// Object is zero unless IsRemote.
	Object RemoteObject
	// Summary is zero unless the entry stands for many remote segments. Object is then their index object.
	Summary Summary
}

// IsSummary reports whether the entry stands for many remote segments.
func (s Segment) IsSummary() bool { return s.Summary.Level > 0 }

// GetObjectBytes returns the size of the object of a remote entry.
func (s Segment) GetObjectBytes() int64 {
	if s.IsSummary() {
		return int64(s.Summary.IndexBytes)
	}
	return s.FileBytes
}

// GetFileName returns the name for Log.ReadFile, which serves only local segments.
func (s Segment) GetFileName() string { return fileKey{s.BaseOffset, s.RewriteID}.formatName() }

func (s *segmentInfo) describe() Segment {
	return Segment{
		BaseOffset: s.baseOffset, EndOffset: s.end.offset, RewriteID: s.rewriteID,
		FileBytes: s.getFileBytes(), BatchBytes: s.getBatchBytes(),
		FirstAppendMillis: s.firstAppendMillis, LastAppendMillis: s.lastAppendMillis,
		IsRolled: s.isRolled(), IsRemote: s.isRemote, Object: s.object, Summary: s.summary,
	}
}

// ListSegments yields the entries that end after offset, oldest first, from one state of the list.
// It is safe for concurrent use.
func (l *Log) ListSegments(offset int64) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		view := l.copyLayout()
		for index := view.findSegment(offset); index < view.countSegments(); index++ {
			if segment := view.getSegment(index); !yield(segment.describe()) {
				return
			}
		}
	}
}

// GetLocalStartOffset returns the base offset of the oldest local segment, or else the end offset.
// It is safe for concurrent use.
func (l *Log) GetLocalStartOffset() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.layout.getFirstLocalOffset()
}

// GetFileBytes returns the total size of Snapshot.Files: what the log needs on this disk.
func (l *Log) GetFileBytes() int64 { return l.layout.getLocalBytes() }

// GetRetainedBytes returns the total size of the segments, local or remote.
func (l *Log) GetRetainedBytes() int64 {
	return l.layout.remoteFileBytes + l.layout.rolledFileBytes + l.layout.active.getFileBytes()
}

// CountRemoteSegments returns the number of remote segments, with those of summaries.
func (l *Log) CountRemoteSegments() int { return int(l.layout.remoteSegmentCount) }

// Upload states that Object has the bytes of a segment.
type Upload struct {
	BaseOffset, EndOffset int64
	RewriteID             uint64
	FileBytes             int64
	Object                RemoteObject
}

// MarkRemote makes the oldest local segment remote. Snapshot.DeleteObsoleteFiles unlinks its file.
// The error wraps ErrStaleEdit unless that segment is rolled and matches upload.
func (l *Log) MarkRemote(upload Upload) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.layout.markRemote(upload)
}
