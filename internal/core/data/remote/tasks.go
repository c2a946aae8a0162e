package remote

import (
	"context"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	// The delay after a failed upload doubles from minUploadRetryDelay, at most maxRetryDoublingCount times.
	minUploadRetryDelay   = time.Second
	maxRetryDoublingCount = 4
	// minReportedFailureCount is the number of consecutive failures from which the status reports a partition.
	minReportedFailureCount = 3
)

var errPolicyChanged = fmt.Errorf("the store has changed or uploads were paused: %w", errcode.ErrUnavailable)

// uploadFailure describes the consecutive failed uploads of a partition.
type uploadFailure struct {
	err     error
	count   int
	retryAt time.Time
}

// NewTasks returns what the leader of a partition does if its topic has remote storage, now or later.
func (s *Service) NewTasks(groupID identity.GroupID, machine *partition.Machine) []leadertask.Task {
	newTask := func(plan func(*partitionState, time.Time) *leadertask.Step) leadertask.Task {
		return func(now time.Time) *leadertask.Step {
			if state := s.partitions[groupID]; state != nil && state.machine == machine {
				return plan(state, now)
			}
			return nil
		}
	}
	return []leadertask.Task{newTask(s.planRoll), newTask(s.planUploads), newTask(s.planIndexEdit)}
}

// planRoll leaves segments their full size while they cannot be uploaded.
func (s *Service) planRoll(state *partitionState, now time.Time) *leadertask.Step {
	active, exists := state.machine.GetActiveSegment()
	if !exists || s.check.err != nil || !state.policy.needsRoll(active, s.rollBytes, s.config.Limits.RollAge, now) {
		return nil
	}
	return &leadertask.Step{Command: partition.EncodeRoll(now)}
}

func (s *Service) mayUpload(groupID identity.GroupID) bool {
	policy, isEnabled := s.config.GetPolicy(groupID)
	return isEnabled && !policy.IsPaused
}

// planUploads takes several segments, so that one busy partition can use all of the node's uploads.
func (s *Service) planUploads(state *partitionState, now time.Time) *leadertask.Step {
	if s.check.err != nil || s.config.Loop.Now().Before(state.failure.retryAt) {
		return nil
	}
	var segments []segment.Segment
	for due := range state.policy.listDueSegments(state.machine, now) {
		if segments = append(segments, due); len(segments) >= maxRunningUploadCount {
			break
		}
	}
	if len(segments) == 0 || state.policy.IsPaused || !s.mayUpload(state.groupID) {
		state.failure = uploadFailure{}
		return nil
	}
	return &leadertask.Step{PlansNextStep: true, Work: func(ctx context.Context, done func([]byte, error)) {
		s.uploadSegments(ctx, state, segments, done)
	}}
}

// uploadSegments calls done with the command for the segments before the first that has failed.
func (s *Service) uploadSegments(ctx context.Context, state *partitionState, segments []segment.Segment, done func([]byte, error)) {
	check, uploads, errs := s.check, make([]segment.Upload, len(segments)), make([]error, len(segments))
	startUpload := func(index int, local segment.Segment, finish func()) {
		next := &upload{
			ctx: ctx, store: check.store, sizeBytes: local.FileBytes, hasBacklog: len(segments) > 1,
			key: objectstore.SegmentKey{ClusterID: s.clusterID, Partition: state.policy.Partition, BaseOffset: local.BaseOffset, EndOffset: local.EndOffset},
			readFile: func(position int64, buffer []byte) error {
				return state.machine.ReadFile(local.GetFileName(), position, buffer)
			},
		}
		next.done = func(err error) {
			errs[index], uploads[index] = err, segment.Upload{
				BaseOffset: local.BaseOffset, EndOffset: local.EndOffset, RewriteID: local.RewriteID, FileBytes: local.FileBytes,
				Object: segment.RemoteObject{Digest: next.key.Digest, ClusterID: next.key.ClusterID},
			}
			if err == nil {
				s.stats.UploadCount++
				s.stats.UploadedBytes += uint64(local.FileBytes)
			}
			finish()
		}
		s.uploader.enqueue(next)
	}
	sched.RunForEach(segments, startUpload, func() {
		count := 0
		for count < len(errs) && errs[count] == nil {
			count++
		}
		if count == len(errs) {
			state.failure = uploadFailure{}
		} else if ctx.Err() == nil && segments[count].EndOffset > state.machine.GetOffsets().Start {
			s.recordFailure(state, errs[count])
		}
		switch {
		case count == 0:
			done(nil, errs[0])
		case check != s.check || !s.mayUpload(state.groupID):
			done(nil, errPolicyChanged)
		default:
			done(partition.EncodeUploads(uploads[:count], s.config.GetAgreedTime()), nil)
		}
	})
}

func (s *Service) recordFailure(state *partitionState, err error) {
	s.stats.FailedUploadCount++
	s.check.requestCheck()
	failure := &state.failure
	failure.retryAt = s.config.Loop.Now().Add(minUploadRetryDelay << min(failure.count, maxRetryDoublingCount))
	if failure.err, failure.count = err, failure.count+1; failure.count == minReportedFailureCount {
		s.config.Logger.Warn("uploads to remote storage fail", "partition", state.policy.FormatName(), "error", err)
	}
	if failure.count >= minReportedFailureCount {
		s.startWriteCheck()
	}
}
