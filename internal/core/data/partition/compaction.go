package partition

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// Only the leader decides which records compaction removes. Its commands carry the batches that
// remain, so all replicas write the same files, whatever their compression libraries.

// maxTombstoneRangeCount bounds CleaningState.Tombstones.
const maxTombstoneRangeCount = 16

// CleaningState is the replicated progress of compaction. Its slice is never modified.
type CleaningState struct {
	// CleanedOffset is the offset before which no two records have the same key.
	CleanedOffset int64 `cbor:"1,keyasint,omitempty"`
	// Tombstones covers the tombstones before CleanedOffset, by ascending offset and time.
	Tombstones []TombstoneRange `cbor:"2,keyasint,omitempty"`
	// ExpiredOffset is the offset before which no tombstone remains.
	ExpiredOffset int64 `cbor:"3,keyasint,omitempty"`
	// Unfinished is the last report of a pass that has not finished, or zero.
	Unfinished PassResult `cbor:"4,keyasint,omitzero"`
}

// IsZero reports whether no pass has reported anything.
func (s CleaningState) IsZero() bool { return s.CleanedOffset == 0 && !s.Unfinished.IsUnfinished }

// TombstoneRange states that each tombstone before EndOffset has been the only record of
// its key up to there since CleanedMillis, or earlier.
type TombstoneRange struct {
	EndOffset     int64 `cbor:"1,keyasint"`
	CleanedMillis int64 `cbor:"2,keyasint"`
}

// PassResult describes a pass that has rewritten every segment before CleanedOffset that had a removable record.
type PassResult struct {
	CleanedOffset int64 `cbor:"1,keyasint"`
	// HasTombstones is set if the records after the previous CleanedOffset may include one.
	HasTombstones bool `cbor:"2,keyasint,omitempty"`
	// ExpiredOffset is the offset before which the pass has removed all tombstones.
	ExpiredOffset int64 `cbor:"3,keyasint,omitempty"`
	// LastRewriteID is the last one that the pass knows. After any other, the result has no effect.
	LastRewriteID uint64 `cbor:"4,keyasint,omitempty"`

	// IsUnfinished marks a report from which another pass can resume. The other fields then describe
	// only the segments before ResumeOffset, and CleanedOffset is the end of the records that supersede.
	// They also describe a rewrite that begins at ResumeOffset, whose installation advances that offset.
	IsUnfinished bool  `cbor:"5,keyasint,omitempty"`
	ResumeOffset int64 `cbor:"6,keyasint,omitempty"`
	// AttemptCount is the number of passes that have begun at ResumeOffset.
	AttemptCount int `cbor:"7,keyasint,omitempty"`
	// PolicyDigest and PlannedMillis identify the policy and the time by which the pass removes records.
	PolicyDigest  uint64 `cbor:"8,keyasint,omitempty"`
	PlannedMillis int64  `cbor:"9,keyasint,omitempty"`
}

// addPass returns s after result, which committed at nowMillis.
func (s CleaningState) addPass(result PassResult, nowMillis int64) CleaningState {
	if result.IsUnfinished {
		s.Unfinished = result
		return s
	}
	ranges := slices.DeleteFunc(slices.Clone(s.Tombstones), func(covered TombstoneRange) bool { return covered.EndOffset <= result.ExpiredOffset })
	if result.HasTombstones && result.CleanedOffset > s.CleanedOffset {
		ranges = append(ranges, TombstoneRange{EndOffset: result.CleanedOffset, CleanedMillis: nowMillis})
	}
	if len(ranges) > maxTombstoneRangeCount {
		// The tombstones of a dropped range expire with the next one. The oldest stays, so that no expiry is postponed forever.
		getSpanMillis := func(index int) int64 { return ranges[index+1].CleanedMillis - ranges[index-1].CleanedMillis }
		dropped := 1
		for index := 2; index < len(ranges)-1; index++ {
			if getSpanMillis(index) < getSpanMillis(dropped) {
				dropped = index
			}
		}
		ranges = slices.Delete(ranges, dropped, dropped+1)
	}
	return CleaningState{CleanedOffset: max(s.CleanedOffset, result.CleanedOffset), Tombstones: ranges, ExpiredOffset: max(s.ExpiredOffset, result.ExpiredOffset)}
}

// RewriteChunk is a part of the segment that replaces adjacent rolled ones.
type RewriteChunk struct {
	// RewriteID follows the result of GetLastRewriteID before the first chunk.
	RewriteID uint64
	// IsFirst marks the chunk whose first batch starts at the base offset of the first replaced segment.
	IsFirst bool
	// EndOffset is that of the last replaced segment. The chunk that reaches it installs the segment.
	EndOffset int64
	// Batches is at least one batch in wire format. The offsets of all chunks are contiguous.
	Batches []byte
}

// EncodeRewriteChunk returns a command whose body is the ID (8 bytes), the end offset (8 bytes), IsFirst (1 byte) and the
// batches. Result.Err wraps segment.ErrStaleEdit if a trim or another rewrite has intervened. It is safe for concurrent use.
func EncodeRewriteChunk(chunk RewriteChunk, now time.Time) []byte {
	prefix := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, chunk.RewriteID), uint64(chunk.EndOffset))
	return encodeCommand(commandRewrite, now, codec.AppendBool(prefix, chunk.IsFirst), chunk.Batches)
}

// EncodeAbandonRewrite returns the command that drops the chunks of rewriteID, unless that has ended.
func EncodeAbandonRewrite(rewriteID uint64, now time.Time) []byte {
	return encodeCommand(commandAbandonRewrite, now, codec.Marshal(rewriteID))
}

// EncodeFinishPass returns the command that records result. Its tombstones age from now, which must not be zero.
func EncodeFinishPass(result PassResult, now time.Time) []byte {
	return encodeCommand(commandFinishPass, now, codec.Marshal(result))
}

// GetCleaningState returns the progress of compaction.
func (m *Machine) GetCleaningState() CleaningState { return m.cleaning }

// GetCleanedOffset returns CleaningState.CleanedOffset.
func (r *Reader) GetCleanedOffset() int64 { return r.cleanedOffset.Load() }

// GetLastRewriteID returns the number of rewrites that have begun, and whether the last one is in progress.
func (m *Machine) GetLastRewriteID() (rewriteID uint64, isInProgress bool) {
	return m.log.GetLastRewriteID()
}

// GetRewriteProgress returns nil unless a rewrite is in progress.
func (m *Machine) GetRewriteProgress() *segment.RewriteProgress { return m.log.GetRewriteProgress() }

func (m *Machine) setCleaningState(state CleaningState) {
	m.cleaning = state
	m.cleanedOffset.Store(state.CleanedOffset)
}

func (m *Machine) applyCompaction(kind commandKind, body []byte, nowMillis int64) error {
	if kind == commandRewrite {
		return m.applyRewriteChunk(body)
	}
	if kind == commandFinishPass {
		return m.applyPassResult(body, nowMillis)
	}
	rewriteID, err := codec.Unmarshal[uint64](body)
	if err == nil {
		m.log.AbandonRewrite(rewriteID)
	}
	return err
}

func (m *Machine) applyRewriteChunk(body []byte) error {
	reader := codec.NewReader(body)
	chunk := RewriteChunk{RewriteID: reader.ReadUint64(), EndOffset: int64(reader.ReadUint64()), IsFirst: reader.ReadBool()}
	if chunk.Batches = reader.ReadFixed(reader.Len()); reader.Err() != nil || len(chunk.Batches) < recordbatch.HeaderBytes {
		return fmt.Errorf("a rewrite chunk of %d bytes has no batch: %w", len(body), codec.ErrMalformed)
	}
	if chunk.IsFirst {
		if err := m.log.BeginRewrite(chunk.RewriteID, recordbatch.Header(chunk.Batches).GetBaseOffset(), chunk.EndOffset); err != nil {
			return err
		}
	}
	if err := m.log.ExtendRewrite(chunk.RewriteID, chunk.Batches); err != nil || !m.log.IsRewriteComplete() {
		return err
	}
	if report, installed := &m.cleaning.Unfinished, m.log.GetRewriteProgress(); report.IsUnfinished && report.ResumeOffset == installed.BaseOffset {
		report.ResumeOffset, report.AttemptCount = installed.EndOffset, 0
	}
	return m.log.InstallRewrite(chunk.RewriteID)
}

func (m *Machine) applyPassResult(body []byte, nowMillis int64) error {
	result, err := codec.Unmarshal[PassResult](body)
	switch lastID, isInProgress := m.log.GetLastRewriteID(); {
	case err != nil:
		return err
	case nowMillis == statemachine.UnknownMillis || result.CleanedOffset > m.GetOffsets().End:
		return fmt.Errorf("the pass %+v has no time, or exceeds the end offset %d: %w", result, m.GetOffsets().End, codec.ErrMalformed)
	case isInProgress && !result.IsUnfinished || lastID != result.LastRewriteID:
		return fmt.Errorf("expected rewrite %d to be the last, actual %d: %w", result.LastRewriteID, lastID, segment.ErrStaleEdit)
	}
	m.setCleaningState(m.cleaning.addPass(result, nowMillis))
	return nil
}
