package remote

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// auditRetryInterval is the delay before a lost object is read again, in case it was restored, and before a failed request is repeated.
const auditRetryInterval = 15 * time.Second

// audit finds the newest lost object of one partition. A failed read or a listing only makes a
// segment suspect, because either can be wrong in transit. A read of the whole object decides.
type audit struct {
	partition objectstore.PartitionID
	reader    *partition.Reader

	// suspect is zero, or the newest segment that was reported and has not been verified since.
	suspect segment.Segment
	// lossErr is set once suspect is confirmed as lost.
	lossErr error
	// lastPeriod is the number of the Limits.AuditInterval of the last call of scheduleListing, or 0.
	lastPeriod   int64
	needsListing bool
	isRunning    bool
	retryAt      time.Time
}

func (a *audit) addSuspect(suspect segment.Segment) {
	if suspect.EndOffset > a.suspect.EndOffset {
		a.suspect, a.retryAt = suspect, time.Time{}
	}
}

// clearSuspect requests a listing after a loss, which may have hidden older ones.
func (a *audit) clearSuspect() {
	a.needsListing = a.needsListing || a.lossErr != nil
	a.suspect, a.lossErr = segment.Segment{}, nil
}

// scheduleListing follows the cluster time, with a phase per group, so that restarts and leader changes do not postpone a listing.
func (a *audit) scheduleListing(groupID identity.GroupID, interval time.Duration, isLeader bool, agreedTime time.Time) {
	if agreedTime.IsZero() {
		return
	}
	phaseMillis := int64(xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(groupID))) % uint64(interval.Milliseconds()))
	period := (agreedTime.UnixMilli() + phaseMillis) / interval.Milliseconds()
	a.needsListing = a.needsListing || isLeader && a.lastPeriod != 0 && period != a.lastPeriod
	a.lastPeriod = period
}

// poll starts at most one operation. It calls onLoss when a loss is first confirmed.
func (a *audit) poll(pool *objectstore.Pool, store *objectstore.Store, now time.Time, onLoss func(error)) {
	if a.suspect.IsRemote && a.suspect.EndOffset <= a.reader.GetOffsets().Start {
		a.clearSuspect()
	}
	switch {
	case a.isRunning || now.Before(a.retryAt):
	case a.suspect.IsRemote:
		a.isRunning, a.retryAt = true, now.Add(auditRetryInterval)
		a.verifySuspect(pool, store, onLoss)
	case a.needsListing:
		a.isRunning, a.retryAt = true, now.Add(auditRetryInterval)
		a.compareListing(pool, store, func(unlisted segment.Segment, err error) {
			a.isRunning, a.needsListing = false, err != nil
			a.addSuspect(unlisted)
		})
	}
}

func (a *audit) verifySuspect(pool *objectstore.Pool, store *objectstore.Store, onLoss func(error)) {
	suspect := a.suspect
	verify := func(session *objectstore.Session) error { return verifyInStore(session, a.partition, suspect) }
	pool.Run(context.Background(), store, verify, func(err error) {
		switch a.isRunning = false; {
		case a.suspect != suspect:
		case err == nil:
			a.clearSuspect()
			a.retryAt = time.Time{}
		case isLoss(err):
			if a.lossErr == nil {
				onLoss(err)
			}
			a.lossErr = err
		}
	})
}

// objectName identifies an object within the prefix of a partition.
type objectName struct {
	endOffset int64
	digest    objectstore.Digest
}

// compareListing calls done with the newest remote entry for which store lists no object of its size, or with a zero one.
func (a *audit) compareListing(pool *objectstore.Pool, store *objectstore.Store, done func(unlisted segment.Segment, err error)) {
	var unlisted segment.Segment
	compare := func(session *objectstore.Session) error {
		var listedID identity.ClusterID
		var listedSizes map[objectName]int64
		addObject := func(object objectstore.ObjectInfo) {
			if key, isSegment := objectstore.ParseSegmentKey(object.Key); isSegment {
				listedSizes[objectName{key.EndOffset, key.Digest}] = object.SizeBytes
			}
		}
		// The walk copies the segment list before the first listing.
		walk := objectWalk{session: session, partition: a.partition, afterOffset: a.reader.GetOffsets().Start, endOffset: math.MaxInt64}
		walk.visit = func(remote segment.Segment, indexErr error) error {
			if clusterID := remote.Object.ClusterID; listedSizes == nil || clusterID != listedID {
				listedID, listedSizes = clusterID, map[objectName]int64{}
				if err := session.VisitObjects(objectstore.FormatPartitionPrefix(clusterID, a.partition), addObject); err != nil {
					return err
				}
			}
			if indexErr != nil || listedSizes[objectName{remote.EndOffset, remote.Object.Digest}] != remote.GetObjectBytes() {
				unlisted = remote
			}
			return nil
		}
		return walk.visitEntries(a.reader.ListSegments(0))
	}
	pool.Run(context.Background(), store, compare, func(err error) {
		if err != nil || unlisted.EndOffset <= a.reader.GetOffsets().Start {
			done(segment.Segment{}, err)
		} else {
			done(unlisted, nil)
		}
	})
}
