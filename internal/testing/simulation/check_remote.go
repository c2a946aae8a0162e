package simulation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remotegc"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// checkRemote is the promise that a retained record which has left the replicas is in an intact
// object and can be read, and that the objects of deleted records are deleted too.
const checkRemote = "remote"

var (
	countUpload         = newCounter("checked.committed_upload")
	countSummary        = newCounter("checked.index_object")
	countObjectDeletion = newCounter("checked.object_deletion")
	countRemoteRead     = newCounter("checked.remote_read")
	countRemoteLookup   = newCounter("checked.remote_lookup_by_time")
)

func getObjectKey(group metadata.Group, remote segment.Segment) string {
	return objectstore.SegmentKey{
		ClusterID: remote.Object.ClusterID, Partition: objectstore.PartitionID{TopicID: group.TopicID, Index: group.Partition},
		BaseOffset: remote.BaseOffset, EndOffset: remote.EndOffset, Digest: remote.Object.Digest, IsIndex: remote.IsSummary(),
	}.String()
}

// storedObjects is a segment.RemoteReader without faults or a cache.
type storedObjects struct {
	memory *objectstoretest.Memory
	group  metadata.Group
}

func (o storedObjects) ReadAt(remote segment.Segment, position int64, destination []byte) error {
	content, _ := o.memory.GetContent(getObjectKey(o.group, remote))
	copy(destination, content[min(position, int64(len(content))):])
	return nil
}

func (storedObjects) CountCachedBytes(_ segment.Segment, _, maxBytes int64) int64 { return maxBytes }

func (storedObjects) PrefetchNext(segment.Segment, int64, int64) bool { return false }

func (storedObjects) ReportDamage(_ segment.Segment, err error) error { return errors.New(err.Error()) }

func (w *remoteWorkload) observeCommand(h *history, _ raft.Entry, _ bool) {
	if reader := partition.GetReader(h.reference); reader != nil {
		w.simulation.counts[countUpload] += w.checkObjects(h, w.localStartOffsets[h.groupID])
		w.localStartOffsets[h.groupID] = reader.GetLocalStartOffset()
		for entry := range reader.ListSegments(0) {
			if entry.IsSummary() && !w.checkedIndexes[entry.Object] {
				w.checkedIndexes[entry.Object] = true
				w.simulation.addCount(countSummary)
				w.checkObjects(h, entry.BaseOffset)
			}
		}
	}
}

// checkObjects requires that the objects of the committed remote segments after offset hold the producers' batches.
func (w *remoteWorkload) checkObjects(h *history, offset int64) (objectCount uint64) {
	group, exists := w.simulation.view.GetGroup(h.groupID)
	for entries := slices.Collect(partition.GetReader(h.reference).ListSegments(offset)); len(entries) > 0; entries = entries[1:] {
		remote := entries[0]
		if !remote.IsRemote || !exists {
			break
		}
		objectCount++
		h.uploadedOffset = max(h.uploadedOffset, remote.EndOffset)
		content, _ := w.memory.GetContent(getObjectKey(group, remote))
		if digest := sha256.Sum256(content); int64(len(content)) != remote.GetObjectBytes() || objectstore.Digest(digest[:]) != remote.Object.Digest {
			reportViolation(checkRemote, "group %d lists %+v, whose object has %d bytes and the digest %x", h.groupID, remote, len(content), digest)
		}
		if remote.IsSummary() {
			children, err := remote.ListChildren(content)
			if err != nil || children[0].BaseOffset != remote.BaseOffset || children[len(children)-1].EndOffset != remote.EndOffset {
				reportViolation(checkRemote, "the index object of %+v of group %d has %+v: %v", remote, h.groupID, children, err)
			}
			isDeleted := func(child segment.Segment) bool { return child.EndOffset <= h.records.startOffset }
			entries = slices.Insert(entries, 1, slices.DeleteFunc(children, isDeleted)...)
			continue
		}
		machine := partition.NewMachine(partition.Config{Segments: w.simulation.newDetachedStore(vfstest.New()), RemoteReader: storedObjects{w.memory, group}})
		if err := machine.Restore(h.reference.TakeSnapshot().State()); err != nil {
			reportViolation(checkRemote, "restore group %d: %v", h.groupID, err)
		}
		for offset := max(remote.BaseOffset, h.records.startOffset); offset < remote.EndOffset; offset = h.records.batches[offset].GetEndOffset() {
			if actual, err := machine.Read(nil, offset, offset+1, 0, true); !bytes.Equal(actual, h.records.batches[offset]) {
				reportViolation(checkRemote, "the object of %+v of group %d lacks the committed batch at offset %d: %v", remote, h.groupID, offset, err)
			}
		}
	}
	return objectCount
}

// hasRetainedOffsets reports whether a committed deletion has yet to cover the offsets of key.
func (w *remoteWorkload) hasRetainedOffsets(key objectstore.SegmentKey) bool {
	topic, exists := w.simulation.view.GetTopicByID(key.Partition.TopicID)
	return exists && key.EndOffset > w.simulation.histories[topic.Groups[key.Partition.Index]].records.startOffset
}

func (w *remoteWorkload) checkDeletion(key string) {
	if parsed, isSegment := objectstore.ParseSegmentKey(key); isSegment && parsed.ClusterID == w.simulation.view.ClusterID {
		if w.simulation.addCount(countObjectDeletion); w.hasRetainedOffsets(parsed) {
			reportViolation(checkRemote, "%s was deleted although its offsets are retained", key)
		}
	}
}

// readRemoteRecords reads from a random retained offset before the local ones, or looks up its timestamp.
func (w *remoteWorkload) readRemoteRecords() {
	s := w.simulation
	groupID, p := chooseOne(w.random, w.listRemoteGroups()...), chooseOne(w.random, s.listProcesses()...)
	if groupID == 0 || !p.canForward() || s.isConverging {
		return
	}
	h := s.histories[groupID]
	offset := h.records.startOffset + w.random.Int64N(w.localStartOffsets[groupID]-h.records.startOffset)
	query := forward.Query{GroupID: groupID, Offset: offset, MaxBytes: drawInt(w.random, 1, 4*int(w.limits.ChunkBytes))}
	if drawBool(w.random, 0.3) {
		query = forward.Query{GroupID: groupID, TimestampMillis: new(h.records.batches[offset].GetMaxTimestamp())}
	}
	w.sendRead(p, query, func(*forward.Read) {})
}

// listRemoteGroups returns the partitions with a retained record in an object.
func (w *remoteWorkload) listRemoteGroups() (groupIDs []identity.GroupID) {
	for group := range w.simulation.view.Groups() {
		if h := w.simulation.histories[group.ID]; h != nil && w.localStartOffsets[group.ID] > h.records.startOffset {
			groupIDs = append(groupIDs, group.ID)
		}
	}
	return groupIDs
}

func (w *remoteWorkload) sendRead(p *process, query forward.Query, done func(*forward.Read)) {
	s, h := w.simulation, w.simulation.histories[query.GroupID]
	p.postTask(func() {
		reads, before, minStartOffset := []forward.Read{{Query: query}}, h.describeLog(), h.records.startOffset
		p.Router.Read(reads, func() {
			read := &reads[0]
			switch {
			case query.TimestampMillis == nil:
				if p.checkForwardedRead(read, before); len(read.Batches) > 0 {
					s.addCount(countRemoteRead)
				}
			case read.Err == nil:
				s.addCount(countRemoteLookup)
				h.checkLookup(read, minStartOffset, before.endOffset)
			case !errors.Is(read.Err, partition.ErrSealed):
				checkRefusal(read.Err)
			}
			done(read)
		})
	})
}

// checkLookup requires that read has found a matching record, and has skipped none that is still retained.
// The records of a batch have one timestamp.
func (h *history) checkLookup(read *forward.Read, minStartOffset, minEndOffset int64) {
	isMatch := func(offset int64) bool { return h.records.batches[offset].GetMaxTimestamp() >= *read.TimestampMillis }
	isCorrect, searchedEnd := read.FoundOffset == -1, minEndOffset
	if read.FoundOffset >= minStartOffset {
		isCorrect, searchedEnd = isMatch(read.FoundOffset), read.FoundOffset
	}
	for offset := h.records.startOffset; isCorrect && offset < searchedEnd; offset++ {
		isCorrect = !isMatch(offset)
	}
	if !isCorrect {
		reportViolation(checkRemote, "the lookup of timestamp %d in group %d found offset %d", *read.TimestampMillis, h.groupID, read.FoundOffset)
	}
}

// findDueSegment returns an error while a leader on p has a rolled segment that its age makes due, or reports a loss.
func (w *remoteWorkload) findDueSegment(p *process) error {
	if losses := p.Remote.ListLosses(); len(losses) > 0 {
		return fmt.Errorf("losses are reported: %+v", losses)
	}
	for _, topic := range w.simulation.view.ListRemoteTopics() {
		settings := topic.Settings.Remote
		for _, groupID := range topic.Groups {
			if status, _ := p.Host.GetStatus(groupID); status.IsServing && !settings.IsUploadPaused && settings.LocalRetentionMillis > 0 {
				if status.SizeBytes >= w.limits.RollBytes {
					return fmt.Errorf("group %d has %d local bytes", groupID, status.SizeBytes)
				}
			}
		}
	}
	return nil
}

func (w *remoteWorkload) checkFinalState() {
	for _, groupID := range w.listRemoteGroups() {
		w.checkObjects(w.simulation.histories[groupID], 0)
	}
	if !w.hasCollected {
		w.hasCollected = true
		w.checkReplay()
		w.checkCollection()
		w.simulation.checkConvergence()
	}
}

// checkReplay reads all remote records of all partitions at the same time, through their leaders.
func (w *remoteWorkload) checkReplay() {
	s, pendingCount := w.simulation, 0
	var readFrom func(h *history, offset int64)
	readFrom = func(h *history, offset int64) {
		if offset = max(offset, h.records.startOffset); offset >= w.localStartOffsets[h.groupID] {
			pendingCount--
			return
		}
		p := s.chooseServer(h.groupID)
		w.sendRead(p, forward.Query{GroupID: h.groupID, Offset: offset, MaxBytes: 3 * int(w.limits.ChunkBytes)}, func(read *forward.Read) {
			for remainingBytes := len(read.Batches); remainingBytes > 0; offset = h.records.batches[offset].GetEndOffset() {
				remainingBytes -= len(h.records.batches[offset])
			}
			readFrom(h, offset)
		})
	}
	for _, groupID := range w.listRemoteGroups() {
		pendingCount++
		readFrom(s.histories[groupID], 0)
	}
	s.waitUntil(checkRemote, func() error {
		if pendingCount > 0 {
			return fmt.Errorf("the remote records of %d partitions are not read", pendingCount)
		}
		return nil
	})
}

// checkCollection shortens the deletion delay until the store has no object of a deleted record.
func (w *remoteWorkload) checkCollection() {
	s := w.simulation
	s.waitUntil(checkRemote, func() error {
		if w.deletionDelay = metadata.MinDeletionDelay; s.drill != nil || s.view.Settings.RemoteStore.DeletionDelay != w.deletionDelay {
			return errors.New("a drill runs, or the deletion delay is still long")
		}
		return nil
	})
	needsClearing := true // a mark may have the long delay
	s.waitUntil(checkRemote, func() error {
		processes := s.listProcesses()
		isStopped := func(p *process) bool { return p.RemoteCollector.DescribeProblem() == remotegc.ForeignOwnerWarning }
		if p := processes[0]; needsClearing || slices.ContainsFunc(processes, isStopped) {
			needsClearing = false
			p.postTask(func() { p.RemoteAdmin.ClearOwners(func(_ int, err error) { needsClearing = err != nil }) })
		}
		for _, key := range w.memory.ListKeys("") {
			if parsed, isSegment := objectstore.ParseSegmentKey(key); isSegment && !w.hasRetainedOffsets(parsed) {
				return fmt.Errorf("%s is not deleted", key)
			}
		}
		return nil
	})
}
