package partition

import (
	"iter"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// uploadRecord is the stored form of a segment.Upload.
type uploadRecord struct {
	BaseOffset int64              `cbor:"1,keyasint"`
	EndOffset  int64              `cbor:"2,keyasint"`
	RewriteID  uint64             `cbor:"3,keyasint,omitempty"`
	FileBytes  int64              `cbor:"4,keyasint"`
	Digest     [16]byte           `cbor:"5,keyasint"`
	ClusterID  identity.ClusterID `cbor:"6,keyasint"`
}

// EncodeUploads returns the command that makes consecutive segments remote. It needs version.RemoteStorage,
// and each object must have been read back intact.
//
// The command skips an upload that does not match the oldest local segment. Result.Err wraps
// segment.ErrStaleEdit if it has skipped all of them.
func EncodeUploads(uploads []segment.Upload, now time.Time) []byte {
	records := make([]uploadRecord, len(uploads))
	for index, upload := range uploads {
		records[index] = uploadRecord{
			BaseOffset: upload.BaseOffset, EndOffset: upload.EndOffset, RewriteID: upload.RewriteID, FileBytes: upload.FileBytes,
			Digest: upload.Object.Digest, ClusterID: upload.Object.ClusterID,
		}
	}
	return encodeCommand(commandCommitUploads, now, codec.Marshal(records))
}

// EncodeRoll returns the command that ends the active segment.
func EncodeRoll(now time.Time) []byte {
	return encodeCommand(commandMaintain, now, codec.Marshal(maintenance{RollsSegment: true}))
}

func (m *Machine) applyUploads(body []byte) statemachine.Result {
	records, err := codec.Unmarshal[[]uploadRecord](body)
	if err != nil {
		return statemachine.Result{Err: err}
	}
	var result statemachine.Result
	for _, record := range records {
		err := m.log.MarkRemote(segment.Upload{
			BaseOffset: record.BaseOffset, EndOffset: record.EndOffset, RewriteID: record.RewriteID, FileBytes: record.FileBytes,
			Object: segment.RemoteObject{Digest: record.Digest, ClusterID: record.ClusterID},
		})
		if err == nil {
			result = statemachine.Result{Value: result.Value + 1, DefersUnlink: true}
		} else if result.Value == 0 {
			result.Err = err
		}
	}
	return result
}

// PlanSummary is segment.Log.PlanSummary.
func (m *Machine) PlanSummary(childCount int, clusterID identity.ClusterID) (summary segment.Segment, content []byte, isNeeded bool) {
	return m.log.PlanSummary(childCount, clusterID)
}

// EncodeSummary returns the command that commits a result of PlanSummary, whose index object must have been read back intact.
// Result.Err wraps segment.ErrStaleEdit if its entries have changed.
func EncodeSummary(summary segment.Segment, now time.Time) []byte {
	return encodeCommand(commandCommitSummary, now, codec.Marshal(uploadRecord{
		BaseOffset: summary.BaseOffset, EndOffset: summary.EndOffset, Digest: summary.Object.Digest, ClusterID: summary.Object.ClusterID,
	}))
}

// EncodeExpansion returns the command that replaces the first entry with its children.
// Result.Err wraps segment.ErrStaleEdit unless content is its index object.
func EncodeExpansion(content []byte, now time.Time) []byte {
	return encodeCommand(commandExpandSummary, now, content)
}

func (m *Machine) applySummary(kind commandKind, body []byte) error {
	if kind == commandExpandSummary {
		return m.log.ExpandSummary(body)
	}
	record, err := codec.Unmarshal[uploadRecord](body)
	if err != nil {
		return err
	}
	return m.log.CommitSummary(record.BaseOffset, record.EndOffset, segment.RemoteObject{Digest: record.Digest, ClusterID: record.ClusterID})
}

// ListSegments yields the entries that end after offset, oldest first, from one state of the list.
func (r *Reader) ListSegments(offset int64) iter.Seq[segment.Segment] {
	return r.log.ListSegments(offset)
}

// GetLocalStartOffset returns the base offset of the oldest local segment, or else the end offset.
func (r *Reader) GetLocalStartOffset() int64 { return r.log.GetLocalStartOffset() }

// GetActiveSegment returns the segment that has the last record, unless it is rolled.
func (m *Machine) GetActiveSegment() (active segment.Segment, exists bool) {
	for last := range m.log.ListSegments(m.GetOffsets().End - 1) {
		if !last.IsRolled {
			return last, true
		}
	}
	return segment.Segment{}, false
}

// GetRetainedBytes returns the size of all segments. SizeBytes omits the remote ones.
func (m *Machine) GetRetainedBytes() int64 { return m.log.GetRetainedBytes() }

// CountRemoteSegments returns the number of segments that are in the object store.
func (m *Machine) CountRemoteSegments() int { return m.log.CountRemoteSegments() }
