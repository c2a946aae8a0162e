package remote

import (
	"context"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	// maxWindowUploadCount lets one busy partition use the node's maxRunningChunkCount.
	maxWindowUploadCount = 8
	// The delay after a failed upload doubles from minUploadRetryDelay, at most maxRetryDoublingCount times.
	minUploadRetryDelay   = time.Second
	maxRetryDoublingCount = 4
	// minReportedFailureCount is the number of consecutive failures from which the status reports a partition.
	minReportedFailureCount = 3
)

// uploadWindow has the uncommitted uploads of one replica, whose segments are consecutive. Each is committed as soon as
// its predecessors have finished. Only a leader adds uploads, but those that run continue after a handover. A partition
// thus advances even if each of its leaderships is shorter than an upload.
type uploadWindow struct {
	uploads      []*upload
	origin       Origin
	isCommitting bool
}

// uploadFailure describes the consecutive failed uploads of a partition.
type uploadFailure struct {
	err     error
	count   int
	retryAt time.Time
}

// cancelFrom ends the uploads from index on.
func (w *uploadWindow) cancelFrom(index int) {
	for _, canceled := range w.uploads[index:] {
		canceled.cancel()
	}
	w.uploads = slices.Delete(w.uploads, index, len(w.uploads))
}

// cancelBefore ends the uploads whose segments end at or before offset.
func (w *uploadWindow) cancelBefore(offset int64) {
	for len(w.uploads) > 0 && w.uploads[0].segment.EndOffset <= offset {
		w.uploads[0].cancel()
		w.uploads = slices.Delete(w.uploads, 0, 1)
	}
}

// findFirst returns the index of the first upload that satisfies matches, or else their number.
func (w *uploadWindow) findFirst(matches func(*upload) bool) int {
	if index := slices.IndexFunc(w.uploads, matches); index >= 0 {
		return index
	}
	return len(w.uploads)
}

// advanceUploads runs at each poll, and after each upload and commit. now is the cluster time, or zero.
func (s *Service) advanceUploads(state *partitionState, now time.Time) {
	w := &state.window
	if len(w.uploads) == 0 && !state.isLeader {
		return
	}
	status, _ := s.config.Replicas.GetStatus(state.groupID)
	origin, mayUpload := s.getOrigin(&status), status.Machine == state.machine && s.mayUpload(state.groupID)
	if origin != w.origin || !mayUpload {
		w.cancelFrom(0)
		w.origin, state.failure = origin, uploadFailure{}
	}
	w.cancelBefore(state.machine.GetLocalStartOffset())
	if s.commitUploads(state, now); !status.IsServing {
		w.cancelFrom(w.findFirst(func(candidate *upload) bool { return !candidate.isStarted }))
	} else if mayUpload && s.check.err == nil && !s.config.Loop.Now().Before(state.failure.retryAt) {
		s.addUploads(state, now)
	}
}

func (s *Service) addUploads(state *partitionState, now time.Time) {
	w := &state.window
	previousCount := len(w.uploads)
	for due := range state.policy.listDueSegments(state.machine, now) {
		if len(w.uploads) == maxWindowUploadCount {
			break
		}
		if len(w.uploads) == 0 || due.EndOffset > w.uploads[len(w.uploads)-1].segment.EndOffset {
			w.uploads = append(w.uploads, s.newUpload(state, due))
		}
	}
	if len(w.uploads) == 0 {
		state.failure = uploadFailure{}
	}
	for _, added := range w.uploads[previousCount:] {
		added.hasBacklog = len(w.uploads) > 2
		s.uploader.enqueue(added)
	}
}

func (s *Service) newUpload(state *partitionState, local segment.Segment) *upload {
	next := &upload{
		segment: local, idCheck: s.idCheck,
		key: objectstore.SegmentKey{ClusterID: s.clusterID, Partition: state.policy.Partition, BaseOffset: local.BaseOffset, EndOffset: local.EndOffset},
		readFile: func(position int64, buffer []byte) error {
			return state.machine.ReadFile(local.GetFileName(), position, buffer)
		},
	}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	next.done = func(err error) {
		index := slices.Index(state.window.uploads, next)
		switch {
		case index < 0: // canceled
			return
		case err == nil:
			next.isVerified = true
			s.stats.UploadCount++
			s.stats.UploadedBytes += uint64(local.FileBytes)
		case local.EndOffset > state.machine.GetLocalStartOffset():
			state.window.cancelFrom(index)
			s.recordFailure(state, err)
		}
		s.advanceUploads(state, s.config.GetAgreedTime())
	}
	return next
}

// commitUploads sends the verified uploads at the start of the window to the leader, unless a commit is in progress.
func (s *Service) commitUploads(state *partitionState, now time.Time) {
	w := &state.window
	count := w.findFirst(func(candidate *upload) bool { return !candidate.isVerified })
	if count == 0 || w.isCommitting {
		return
	}
	uploads := make([]segment.Upload, count)
	for index, verified := range w.uploads[:count] {
		local := &verified.segment
		uploads[index] = segment.Upload{
			BaseOffset: local.BaseOffset, EndOffset: local.EndOffset, RewriteID: local.RewriteID, FileBytes: local.FileBytes,
			Object: segment.RemoteObject{Digest: verified.key.Digest, ClusterID: verified.key.ClusterID},
		}
	}
	w.isCommitting = true
	s.config.SendCommit(state.groupID, Commit{Origin: w.origin, Command: partition.EncodeUploads(uploads, now)}, func(err error) {
		w.isCommitting = false
		endOffset := uploads[count-1].EndOffset
		if err != nil && endOffset > state.machine.GetLocalStartOffset() {
			w.cancelFrom(0) // the next poll starts again
			return
		}
		w.cancelBefore(endOffset)
		state.failure = uploadFailure{retryAt: state.failure.retryAt}
		s.advanceUploads(state, s.config.GetAgreedTime())
	})
}

func (s *Service) recordFailure(state *partitionState, err error) {
	s.stats.FailedUploadCount++
	s.check.requestCheck()
	failure, now := &state.failure, s.config.Loop.Now()
	if failure.err = err; now.Before(failure.retryAt) {
		return // another upload of the same attempt has failed
	}
	failure.retryAt = now.Add(minUploadRetryDelay << min(failure.count, maxRetryDoublingCount))
	if failure.count++; failure.count == minReportedFailureCount {
		s.config.Logger.Warn("uploads to remote storage fail", "partition", state.policy.FormatName(), "error", err)
	}
	if failure.count >= minReportedFailureCount {
		s.startWriteCheck()
	}
}
