package remote

import (
	"context"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	// A DigestCheck ends with the object that reaches either limit, so that one request takes seconds.
	maxCheckedChunkCount  = 64
	maxCheckedObjectCount = 32
)

var errCheckIsFull = errors.New("the digest check has reached its size")

// DigestRange selects the objects of a partition that end after AfterOffset and by EndOffset.
type DigestRange struct {
	AfterOffset int64 `cbor:"1,keyasint"`
	EndOffset   int64 `cbor:"2,keyasint"`
}

// DigestCheck is the result for the first objects of a DigestRange.
type DigestCheck struct {
	ObjectCount int   `cbor:"1,keyasint"`
	SizeBytes   int64 `cbor:"2,keyasint"`
	// Remaining has the unchecked part of the range that is remote. It is empty once its offsets are equal.
	Remaining DigestRange `cbor:"3,keyasint"`
	// Losses has the newest missing or damaged object, if there is one.
	Losses []Loss `cbor:"4,keyasint,omitempty"`
}

// CheckDigests reads the first objects of a range whole, and compares their digests. This node must lead the group.
func (s *Service) CheckDigests(groupID identity.GroupID, checked DigestRange, done func(DigestCheck, error)) {
	state := s.partitions[groupID]
	if state == nil || !state.isLeader {
		done(DigestCheck{}, errcode.ErrNotLeader)
		return
	}
	reader := state.machine.Reader
	walk := objectWalk{partition: state.policy.Partition, endOffset: min(checked.EndOffset, reader.GetLocalStartOffset())}
	walk.afterOffset = min(max(checked.AfterOffset, reader.GetOffsets().Start), walk.endOffset)
	result, maxBytes := DigestCheck{Remaining: DigestRange{walk.endOffset, walk.endOffset}}, maxCheckedChunkCount*s.config.Limits.ChunkBytes
	var lost segment.Segment
	var lossErr error
	walk.visit = func(remote segment.Segment, indexErr error) error {
		if remote.IsSummary() && indexErr == nil { // the walk has verified it
			return nil
		}
		err := walk.session.VerifySegment(getKey(walk.partition, remote), remote.GetObjectBytes())
		if isLoss(err) { // the first response may have been wrong in transit
			err = verifyInStore(walk.session, walk.partition, remote)
		}
		switch {
		case isLoss(err):
			lost, lossErr = remote, err
		case err != nil:
			return err
		case indexErr != nil:
			return fmt.Errorf("%w: two reads of an index object differ: %s", objectstore.ErrUnavailable, indexErr.Error())
		}
		result.ObjectCount++
		if result.SizeBytes += remote.GetObjectBytes(); result.SizeBytes < maxBytes && result.ObjectCount < maxCheckedObjectCount {
			return nil
		}
		result.Remaining.AfterOffset = min(remote.EndOffset, walk.endOffset)
		return errCheckIsFull
	}
	run := func(session *objectstore.Session) error {
		walk.session = session
		return walk.visitEntries(reader.ListSegments(walk.afterOffset))
	}
	s.auditPool.Run(context.Background(), s.check.store, run, func(err error) {
		if err != nil && !errors.Is(err, errCheckIsFull) {
			done(DigestCheck{}, err)
			return
		}
		if lost.EndOffset > reader.GetOffsets().Start {
			result.Losses = []Loss{{GroupID: groupID, EndOffset: lost.EndOffset, Cause: lossErr.Error()}}
			state.audit.addSuspect(lost)
		}
		done(result, nil)
	})
}

// verifyInStore reads the object of remote whole. An error for which isLoss holds is not due to a wrong location.
func verifyInStore(session *objectstore.Session, partitionID objectstore.PartitionID, remote segment.Segment) error {
	if err := session.CheckStoreID(); err != nil {
		return err
	}
	return session.VerifySegment(getKey(partitionID, remote), remote.GetObjectBytes())
}
