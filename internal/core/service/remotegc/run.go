package remotegc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	// maxCandidateCount bounds the memory of a run. The next mark covers the remaining objects too.
	maxCandidateCount    = 500_000
	maxPartitionsPerRead = 1000
)

var errStoreChanged = fmt.Errorf("the store changed during the run: %w", errcode.ErrUnavailable)

// run is one garbage collection. Its methods are its phases, in order.
type run struct {
	config *Config
	pool   *objectstore.Pool
	store  *objectstore.Store
	// view is the latest one that the run has confirmed.
	view      *metadata.View
	startTime time.Time
	done      func(deletedCount int, err error)
}

// listing is what a run has found in the store.
type listing struct {
	ownerKeys          []string
	expiredMarkKeys    []string
	lastDeadlineMillis int64
	// expiredMark is the newest one, which covers what the older ones do.
	expiredMark *mark
	// partitions have objects, and are in the order of their keys.
	partitions []objectstore.PartitionID
	// candidates are the objects that expiredMark covers.
	candidates []objectstore.SegmentKey
}

func (r *run) runOperation(operation func(*objectstore.Session) error, proceed func()) {
	r.pool.Run(context.Background(), r.store, operation, func(err error) {
		if err != nil {
			r.done(0, err)
		} else {
			proceed()
		}
	})
}

func (r *run) newViewReceiver(proceed func()) func(*metadata.View, error) {
	return func(view *metadata.View, err error) {
		switch {
		case err != nil:
			r.done(0, err)
		case r.config.GetStore() != r.store:
			r.done(0, errStoreChanged)
		default:
			r.view = view
			proceed()
		}
	}
}

// claimOwnership commits a new token only after it has written the previous one. During an
// outage the token in the store would otherwise leave the view, and become foreign.
func (r *run) claimOwnership() {
	view := r.view
	r.runOperation(func(session *objectstore.Session) error {
		if err := session.CheckStoreID(); err != nil {
			return err
		}
		return writeOwnerToken(session, view)
	}, func() {
		advance := &metadata.AdvanceOwnerToken{
			Previous: view.Settings.RemoteStore.OwnerTokens[0], Next: identity.NewToken(r.config.Random), UnixMillis: r.startTime.UnixMilli(),
		}
		r.config.Cluster.Submit(controller.Request{AdvanceOwnerToken: advance}, r.newViewReceiver(r.listObjects))
	})
}

// listObjects precedes all reads of the cluster's state. An object of a topic
// or generation that is newer than that state is therefore not in the listing.
func (r *run) listObjects() {
	clusterID, found := r.view.ClusterID, &listing{}
	r.runOperation(func(session *objectstore.Session) (err error) {
		if found.ownerKeys, err = session.ListKeys(objectstore.FormatOwnersPrefix(clusterID)); err != nil {
			return err
		}
		if err := found.addMarks(session, clusterID, r.startTime.UnixMilli()); err != nil {
			return err
		}
		return session.VisitObjects(objectstore.FormatTopicsPrefix(clusterID), found.addSegment)
	}, func() {
		r.config.Cluster.SyncView(r.newViewReceiver(func() {
			if len(FindForeignOwners(r.view, found.ownerKeys)) > 0 {
				r.done(0, errForeignOwner)
			} else {
				r.confirmDeletions(found)
			}
		}))
	})
}

func (l *listing) addMarks(session *objectstore.Session, clusterID identity.ClusterID, nowMillis int64) error {
	keys, err := session.ListKeys(objectstore.FormatMarksPrefix(clusterID))
	for _, key := range keys {
		if deadlineMillis, isMark := parseMarkKey(clusterID, key); isMark {
			if l.lastDeadlineMillis = deadlineMillis; deadlineMillis <= nowMillis {
				l.expiredMarkKeys = append(l.expiredMarkKeys, key)
			}
		}
	}
	var content []byte
	if err == nil && len(l.expiredMarkKeys) > 0 {
		content, err = session.GetBytes(l.expiredMarkKeys[len(l.expiredMarkKeys)-1], maxMarkBytes)
	}
	if l.expiredMark = decodeMark(content); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	return err
}

func (l *listing) addSegment(object objectstore.ObjectInfo) {
	key, isSegment := objectstore.ParseSegmentKey(object.Key)
	if !isSegment {
		return
	}
	if count := len(l.partitions); count == 0 || l.partitions[count-1] != key.Partition {
		l.partitions = append(l.partitions, key.Partition)
	}
	if l.expiredMark.covers(key) && len(l.candidates) < maxCandidateCount {
		l.candidates = append(l.candidates, key)
	}
}

// confirmDeletions builds the current mark. That omits a partition whose leader does not answer in the view's generation.
func (r *run) confirmDeletions(found *listing) {
	var document markDocument
	var reads []forward.Read
	for _, partition := range found.partitions {
		if topic, exists := r.view.GetTopicByID(partition.TopicID); !exists {
			document.DeletedTopicIDs = append(document.DeletedTopicIDs, partition.TopicID)
		} else if partition.Index >= 0 && int(partition.Index) < len(topic.Groups) {
			reads = append(reads, forward.Read{Query: forward.Query{GroupID: topic.Groups[partition.Index]}})
		}
	}
	document.DeletedTopicIDs = slices.Compact(document.DeletedTopicIDs)
	r.readPartitions(reads, func() {
		for index := range reads {
			read := &reads[index]
			if group, exists := r.view.GetGroup(read.GroupID); exists && read.Err == nil && read.Leader.Term.GetGeneration() == group.Origin.Generation {
				document.Partitions = append(document.Partitions, partitionStart{
					Partition:  objectstore.PartitionID{TopicID: group.TopicID, Index: group.Partition},
					Generation: group.Origin.Generation, StartOffset: read.Offsets.Start,
				})
			}
		}
		r.deleteObjects(found, newMark(document))
	})
}

func (r *run) readPartitions(reads []forward.Read, done func()) {
	if len(reads) == 0 {
		done()
		return
	}
	count := min(len(reads), maxPartitionsPerRead)
	r.config.ReadPartitions(reads[:count], func() { r.readPartitions(reads[count:], done) })
}

// deleteObjects first writes the new mark, so the store always has one. Deadlines never decrease,
// so a copy of the cluster cannot shorten the delay before it finds the original's token.
func (r *run) deleteObjects(found *listing, current *mark) {
	now := r.config.GetAgreedTime() // after the reads, which may include a deletion that followed startTime
	if now.IsZero() {
		r.done(0, fmt.Errorf("the cluster time is unknown: %w", errcode.ErrUnavailable))
		return
	}
	ownDeadlineMillis := now.Add(r.view.Settings.RemoteStore.DeletionDelay).UnixMilli()
	markKey := formatMarkKey(r.view.ClusterID, max(ownDeadlineMillis, found.lastDeadlineMillis+1))
	deletable := found.candidates
	r.runOperation(func(session *objectstore.Session) error {
		if err := session.PutBytes(markKey, current.encode()); err != nil {
			return err
		}
		if found.lastDeadlineMillis >= ownDeadlineMillis { // DeleteMarks may have removed the source of this deadline since the listing
			if _, err := session.GetBytes(formatMarkKey(r.view.ClusterID, found.lastDeadlineMillis), 1); errors.Is(err, objectstore.ErrNotFound) {
				deletable = nil
				return session.DeleteObjects([]string{markKey})
			}
		}
		deletable = slices.DeleteFunc(deletable, func(key objectstore.SegmentKey) bool { return !mayDelete(key, found.expiredMark, current) })
		for batch := range slices.Chunk(deletable, objectstore.MaxKeysPerRequest) {
			keys := make([]string, len(batch))
			for index, key := range batch {
				keys[index] = key.String()
			}
			if err := session.DeleteObjects(keys); err != nil {
				return err
			}
		}
		return session.DeleteObjects(found.expiredMarkKeys)
	}, func() { r.done(len(deletable), nil) })
}

// DeleteMarks deletes all marks of a cluster. Its second pass finds one that a concurrent run has derived from those of the first.
func DeleteMarks(session *objectstore.Session, clusterID identity.ClusterID) error {
	for range 2 {
		keys, err := session.ListKeys(objectstore.FormatMarksPrefix(clusterID))
		if err == nil {
			err = session.DeleteObjects(keys)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
