package segment

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// A rewrite replaces adjacent rolled local segments, its sources, with one that spans the same offsets.
// Its output is a listed file from the first batch on, so checkpoints, copies and repairs cover it like
// any other. A log has at most one rewrite, which ends early if a source is trimmed or becomes remote.

// GetLastRewriteID returns the number of rewrites that have begun, and whether the last one is in progress.
func (l *Log) GetLastRewriteID() (rewriteID uint64, isInProgress bool) {
	return l.layout.lastRewriteID, l.layout.rewrite != nil
}

// RewriteProgress describes a rewrite of the segments from BaseOffset to EndOffset, whose output ends at NextOffset.
type RewriteProgress struct{ BaseOffset, NextOffset, EndOffset int64 }

// GetRewriteProgress returns nil unless a rewrite is in progress.
func (l *Log) GetRewriteProgress() *RewriteProgress {
	current := l.layout.rewrite
	if current == nil {
		return nil
	}
	return &RewriteProgress{BaseOffset: current.output.baseOffset, NextOffset: current.output.end.offset, EndOffset: current.endOffset}
}

// BeginRewrite abandons the current rewrite, and begins one of the segments from baseOffset to endOffset.
// The error wraps ErrStaleEdit unless those are rolled and local, and rewriteID follows GetLastRewriteID.
func (l *Log) BeginRewrite(rewriteID uint64, baseOffset, endOffset int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.layout.beginRewrite(rewriteID, baseOffset, endOffset)
}

// ExtendRewrite copies batches, which are in wire format with their offsets and leader epochs, to the output.
// The error wraps ErrStaleEdit unless they continue the output of rewriteID, and codec.ErrMalformed if their
// offsets are not contiguous or exceed the sources. After an error the log is unchanged.
func (l *Log) ExtendRewrite(rewriteID uint64, batches []byte) error {
	if err := l.layout.checkRewrite(rewriteID); err != nil {
		return err
	}
	output := l.layout.rewrite.output
	if len(batches) >= recordbatch.HeaderBytes && recordbatch.Header(batches).GetBaseOffset() != output.end.offset {
		return fmt.Errorf("rewrite %d: expected offset %d, actual %d: %w", rewriteID, output.end.offset, recordbatch.Header(batches).GetBaseOffset(), ErrStaleEdit)
	}
	entries, err := measureRewrittenBatches(batches, output.end, l.layout.rewrite.endOffset)
	if err != nil {
		return fmt.Errorf("rewrite %d: %w", rewriteID, err)
	}
	position := output.end.position
	var aborted []AbortedRange
	for _, entry := range entries {
		batch := recordbatch.Header(batches[position-output.end.position : entry.end.position-output.end.position])
		l.storeBatch(output.fileKey, position, batch, batch.GetBaseOffset(), batch.GetLeaderEpoch())
		position, aborted = entry.end.position, appendAbortedRange(aborted, batch, batch.GetBaseOffset())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout.extendRewrite(entries, aborted...)
	return nil
}

// measureRewrittenBatches returns an entry for each of batches, which must be contiguous from start on, up to at most endOffset.
func measureRewrittenBatches(batches []byte, start boundary, endOffset int64) (entries []indexEntry, err error) {
	for len(batches) > 0 {
		header := recordbatch.Header(batches)
		if len(batches) < recordbatch.HeaderBytes || header.GetSizeBytes() > len(batches) || header.GetSizeBytes() < recordbatch.HeaderBytes {
			return nil, fmt.Errorf("the batch at offset %d does not fit its %d bytes: %w", start.offset, len(batches), codec.ErrMalformed)
		}
		end := start.skipBatch(header)
		if header.GetBaseOffset() != start.offset || !start.isBefore(end) || end.offset > endOffset || end.position > maxSectionBytes {
			return nil, fmt.Errorf("expected a batch from offset %d to at most %d, actual %d to %d, which ends at position %d: %w",
				start.offset, endOffset, header.GetBaseOffset(), end.offset, end.position, codec.ErrMalformed)
		}
		entries = append(entries, indexEntry{end: end, maxTimestamp: header.GetMaxTimestamp()})
		batches, start = batches[header.GetSizeBytes():], end
	}
	return entries, nil
}

// IsRewriteComplete reports whether the output of the current rewrite spans its sources.
func (l *Log) IsRewriteComplete() bool {
	return l.layout.rewrite != nil && l.layout.rewrite.output.end.offset == l.layout.rewrite.endOffset
}

// InstallRewrite rolls the output and replaces the sources with it. Snapshot.DeleteObsoleteFiles unlinks them.
// The error wraps ErrStaleEdit unless the output of rewriteID spans its sources.
func (l *Log) InstallRewrite(rewriteID uint64) error {
	if err := l.layout.checkRewrite(rewriteID); err != nil {
		return err
	}
	current := l.layout.rewrite
	if !l.IsRewriteComplete() {
		return fmt.Errorf("rewrite %d: expected end offset %d, actual %d: %w", rewriteID, current.endOffset, current.output.end.offset, ErrStaleEdit)
	}
	index := current.index.encode()
	l.files.appendAt(current.output.fileKey, current.output.end.position, index)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout.installRewrite(int64(len(index)))
	return nil
}

// AbandonRewrite ends rewriteID, if it is in progress. Snapshot.DeleteObsoleteFiles unlinks its output.
func (l *Log) AbandonRewrite(rewriteID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.layout.checkRewrite(rewriteID) == nil {
		l.layout.rewrite = nil
	}
}
