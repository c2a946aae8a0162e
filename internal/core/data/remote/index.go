package remote

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// indexRetryDelay follows a failed request for an index object.
const indexRetryDelay = 5 * time.Second

// planIndexEdit keeps the segment list short. It replaces entries with a summary, and expands
// the summary that has become the first entry, because retention deletes only whole entries.
func (s *Service) planIndexEdit(state *partitionState, _ time.Time) *leadertask.Step {
	if s.check.err != nil || s.config.Loop.Now().Before(state.indexRetryAt) {
		return nil
	}
	for first := range state.machine.ListSegments(0) {
		if first.IsSummary() && (state.audit.lossErr == nil || state.audit.suspect != first) {
			return s.planExpansion(state, first)
		}
		break
	}
	localStartOffset := state.machine.GetLocalStartOffset()
	if localStartOffset == state.indexedOffset || !s.mayUpload(state.groupID) {
		return nil
	}
	summary, content, isNeeded := state.machine.PlanSummary(s.config.Limits.SummaryChildCount, s.clusterID)
	if !isNeeded {
		state.indexedOffset = localStartOffset
		return nil
	}
	check, key := s.check, getKey(state.policy.Partition, summary)
	upload := func(session *objectstore.Session) error {
		if err := session.PutBytes(key.String(), content); err != nil {
			return err
		}
		if err := session.CheckStoreID(); err != nil { // between the two, as in uploader.putObject
			return err
		}
		return session.VerifySegment(key, summary.GetObjectBytes())
	}
	return s.newIndexStep(state, upload, func(err error) ([]byte, error) {
		if err == nil && (check != s.check || !s.mayUpload(state.groupID)) {
			err = errPolicyChanged
		}
		return partition.EncodeSummary(summary, s.config.GetAgreedTime()), err
	})
}

func (s *Service) planExpansion(state *partitionState, summary segment.Segment) *leadertask.Step {
	var content []byte
	partitionID := state.policy.Partition
	download := func(session *objectstore.Session) (err error) {
		content, _, err = readIndexObject(session, partitionID, summary)
		return err
	}
	return s.newIndexStep(state, download, func(err error) ([]byte, error) {
		if isLoss(err) {
			state.audit.addSuspect(summary)
		}
		if err != nil {
			return nil, err
		}
		return partition.EncodeExpansion(content, s.config.GetAgreedTime()), nil
	})
}

// newIndexStep returns a step that runs operation, and proposes what encodeCommand makes of its result.
func (s *Service) newIndexStep(state *partitionState, operation func(*objectstore.Session) error, encodeCommand func(error) ([]byte, error)) *leadertask.Step {
	check := s.check
	return &leadertask.Step{PlansNextStep: true, Work: func(ctx context.Context, done func([]byte, error)) {
		s.indexPool.Run(ctx, check.store, operation, func(err error) {
			if err != nil && ctx.Err() == nil {
				state.indexRetryAt = s.config.Loop.Now().Add(indexRetryDelay)
				check.requestCheck()
			}
			done(encodeCommand(err))
		})
	}}
}

// readIndexObject returns the verified index object of summary, and the entries in it.
func readIndexObject(session *objectstore.Session, partitionID objectstore.PartitionID, summary segment.Segment) ([]byte, []segment.Segment, error) {
	key := getKey(partitionID, summary).String()
	content, err := session.GetBytes(key, summary.GetObjectBytes()+1)
	if err != nil {
		return nil, nil, err
	}
	children, err := summary.ListChildren(content)
	if errors.Is(err, codec.ErrCorruption) {
		err = fmt.Errorf("%w: %q: %s", objectstore.ErrDamaged, key, err.Error())
	}
	return content, children, err
}
