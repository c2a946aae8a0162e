package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const (
	lifecycleProbability = 0.5
	// lifecycleSegmentBytes exceeds the smallest cache.
	lifecycleSegmentBytes = 6 << 10
	// lifecycleRetentionBytes exceeds what precedes checkRetainedBytes.
	lifecycleRetentionBytes = 160 << 10
	lifecycleValueBytes     = 2 << 10
	// smallDiskBytes makes a replica unlink an uploaded file at once.
	smallDiskBytes = 1 << 30
	// collectionQueueName is the queue on which garbage collection lists the store.
	collectionQueueName = "remote-collection"
	// slowReaderDelay exceeds the interval of the cache's evictions, and is below the timeout of its pins.
	slowReaderDelay = time.Second
	// copyRunTime covers the deletion delay and several collections.
	copyRunTime = metadata.MinDeletionDelay + 6*time.Second
)

var (
	countRacingRead = newCounter("fault.unlink_during_read")
	countPinnedRead = newCounter("checked.pinned_remote_read")
	countForkRead   = newCounter("checked.remote_read_in_fork")
)

// lifecycle leads a new partition through the situations that random faults reach too rarely, on the cluster that those have left.
type lifecycle struct {
	*simulation
	topicID identity.Token
	history *history
}

// checkRemoteLifecycle ends a run: it leaves garbage collection stopped.
func (s *simulation) checkRemoteLifecycle() {
	random := s.newRandomStream("remote lifecycle")
	if s.remote == nil || !drawBool(random, lifecycleProbability) {
		return
	}
	s.remote.checkCollection()
	s.scenario.maxValueBytes = lifecycleValueBytes
	l := &lifecycle{simulation: s}
	l.createTopicDuringListing()
	l.restartFollowerWithFullDisk()
	l.readDuringUnlink()
	l.checkSlowReader()
	l.checkRetainedBytes()
	l.checkDeletionDelay()
	l.runCopy(drawBool(random, 0.5))
}

// waitForEvent returns at the event that makes isDone true.
func (l *lifecycle) waitForEvent(description string, isDone func() bool) {
	if !l.runUntil(convergenceTimeout, isDone) {
		reportViolation(checkRemote, "%s has not occurred after %v without faults", description, convergenceTimeout)
	}
}

func (l *lifecycle) submitRequest(machines []*machine, request controller.Request) {
	l.requireSuccess(machines, func(p *process, done func(error)) {
		p.Agent.Submit(request, func(_ *metadata.View, err error) { done(err) })
	})
}

func (l *lifecycle) proposeCommand(proposal *replica.Proposal) {
	l.requireSuccess(l.machines, func(p *process, done func(error)) {
		*proposal = replica.Proposal{GroupID: l.history.groupID, Command: proposal.Command}
		p.Router.Propose([]*replica.Proposal{proposal}, maxFaultDuration, func() { done(proposal.Err) })
	})
}

func (l *lifecycle) getReference() *partition.Machine {
	return l.history.reference.(*partition.Machine)
}

// sumBatchBytes returns the size of the model's batches from offset on.
func (l *lifecycle) sumBatchBytes(offset int64) (totalBytes int) {
	for batches := l.history.records.batches; offset < int64(len(batches)); offset = batches[offset].GetEndOffset() {
		totalBytes += len(batches[offset])
	}
	return totalBytes
}

// appendSegment returns once the segment has rolled.
func (l *lifecycle) appendSegment() {
	baseOffset := l.history.records.getEndOffset()
	l.waitUntil(checkRemote, func() error {
		if l.sumBatchBytes(baseOffset) >= lifecycleSegmentBytes {
			return nil
		}
		p := &producer{simulation: l.simulation, groupID: l.history.groupID, connection: l.openConnection(l.history.groupID)}
		for index := range maxInFlightBatches {
			p.addBatch()
			p.sendBatch(p.unacknowledged[index])
		}
		return errors.New("the appends have not committed")
	})
	l.proposeCommand(&replica.Proposal{Command: partition.EncodeRoll(l.simulator.Now())})
}

func (l *lifecycle) setUploadsPaused(isPaused bool) {
	l.submitRequest(l.machines, controller.Request{AlterTopic: &controller.AlterTopic{ID: l.topicID, Remote: metadata.RemoteChange{IsUploadPaused: &isPaused}}})
}

func (l *lifecycle) waitUntilUploaded() {
	l.waitUntil(checkRemote, func() error {
		if sizeBytes := l.getReference().SizeBytes(); sizeBytes > 0 {
			return fmt.Errorf("group %d has %d local bytes", l.history.groupID, sizeBytes)
		}
		return nil
	})
}

// findLaggingVoter returns an error until each voter of the partition has applied all entries.
func (l *lifecycle) findLaggingVoter() error {
	group, _ := l.view.GetGroup(l.history.groupID)
	for _, voter := range group.Voters {
		if r := l.replicas[voter.ReplicaID]; r == nil || !r.process.isAlive() || r.appliedIndex < l.history.getLastIndex() {
			return fmt.Errorf("replica %v of group %d is behind", voter, group.ID)
		}
	}
	return nil
}

// chooseReplica first waits until no replica moves or lags.
func (l *lifecycle) chooseReplica() (*machine, replica.Status) {
	probe := &statusProbe{simulation: l.simulation}
	l.waitUntil(checkConvergence, func() error {
		if err := l.findLaggingVoter(); err != nil {
			return err
		}
		return probe.findBlocker()
	})
	group, _ := l.view.GetGroup(l.history.groupID)
	m := l.findMachine(chooseOne(l.random, group.Voters...).NodeID)
	status, _ := m.process.Host.GetStatus(group.ID)
	return m, status
}

// waitForOwnerToken returns when a garbage collection has written the current token and committed the next.
func (l *lifecycle) waitForOwnerToken() {
	token := l.view.Settings.RemoteStore.OwnerTokens[0]
	l.waitForEvent("a garbage collection", func() bool { return l.view.Settings.RemoteStore.OwnerTokens[0] != token })
}

// createTopicDuringListing uploads a segment between the start of a garbage collection and its listing. checkMark judges the result.
func (l *lifecycle) createTopicDuringListing() {
	for _, p := range l.listProcesses() {
		p.scheduler.SetDelay(func(queueName string) time.Duration {
			if queueName == collectionQueueName && l.history == nil {
				return maxFaultDuration
			}
			return p.machine.drawQueueDelay(queueName)
		})
	}
	l.waitForOwnerToken()
	l.runFor(auditInterval)

	l.topicID = identity.NewToken(l.random)
	replicaCount := min(l.scenario.minActiveCount, minTolerantVoterCount)
	l.operator.topicLimits[l.topicID] = topicLimits{minReplicaCount: replicaCount, allowsRetention: true}
	l.submitRequest(l.machines, controller.Request{CreateTopic: &controller.CreateTopic{
		ID: l.topicID, Name: "archive", PartitionCount: 1, Settings: metadata.TopicSettings{
			ReplicaCount: replicaCount, RetentionBytes: lifecycleRetentionBytes, Remote: metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1},
		},
	}})
	l.waitForEvent("the creation of the topic", func() bool {
		topic, _ := l.view.GetTopicByID(l.topicID)
		if group, _ := l.view.GetGroup(topic.Groups[0]); !group.IsCreating {
			l.history = l.histories[group.ID]
		}
		return l.history != nil
	})
	l.appendSegment()
	l.waitUntilUploaded()
}

// restartFollowerWithFullDisk makes a replica discard files for a state in which they are remote. checkTombstone judges the result.
// The replica must then catch up during an outage of the store.
func (l *lifecycle) restartFollowerWithFullDisk() {
	if len(l.history.configuration.Voters) < minTolerantVoterCount {
		return
	}
	l.setUploadsPaused(true)
	l.appendSegment()
	m, _ := l.chooseReplica()
	m.killProcess()
	l.setUploadsPaused(false)
	l.appendSegment()
	l.waitUntilUploaded()
	l.setStoreError(errStoreOutage)
	l.appendSegment()
	l.runFor(l.scenario.maxTailAge + 2*time.Second)
	m.disk.SetCapacity(diskCapacityBytes)
	m.disk.SetForeignBytes(diskCapacityBytes / 100 * 99)
	m.disk.mayLackExpiredSegments = true
	m.startProcess()
	l.runFor(2 * time.Second)
	m.disk.SetForeignBytes(0)
	l.waitUntil(checkRemote, l.findLaggingVoter)
	l.setStoreError(nil)
	l.waitUntilUploaded()
}

func (l *lifecycle) setStoreError(err error) {
	l.remote.lastingErr = err
	l.remote.audit()
}

// readDuringUnlink pauses a read between its copy of the segment list and the opening of its file, until an upload has removed that.
func (l *lifecycle) readDuringUnlink() {
	l.setUploadsPaused(true)
	offset := l.getReference().GetLocalStartOffset()
	for l.sumBatchBytes(offset) < int(l.scenario.walBudgetBytes)+2*lifecycleSegmentBytes { // forces a checkpoint
		l.appendSegment()
	}
	m, status := l.chooseReplica()
	m.killProcess()
	m.startProcess() // has no descriptors
	l.waitForEvent("the start of "+m.hostName, func() (exists bool) {
		status, exists = m.process.Host.GetStatus(l.history.groupID)
		return exists
	})
	local := findSegment(status.Machine.(*partition.Machine), offset)
	path := filepath.Join(getReplicaDirectory(status.ReplicaID), local.GetFileName())
	m.trap = &trap{operations: []vfstest.Operation{vfstest.OperationOpen}, pathPrefix: path, fire: func(vfstest.Operation, string) error {
		l.addCount(countRacingRead)
		l.readBuffer = nil // the paused read has it
		m.disk.SetCapacity(smallDiskBytes)
		l.setUploadsPaused(false)
		l.waitForEvent("the unlink of "+path, func() bool { return m.disk.CountBytes(path) == 0 })
		return nil
	}}
	err := l.compareRecords(l.replicas[status.ReplicaID], status.Machine.(*partition.Machine), partition.Offsets{Start: offset, End: local.EndOffset})
	if err != nil && !errors.Is(err, partition.ErrClosed) { // the replica may have moved meanwhile
		reportViolation(checkRemote, "read %s on %s during its upload: %v", path, m.hostName, err)
	}
	m.trap = nil
	l.setUploadsPaused(false)
	l.waitUntilUploaded()
}

// checkSlowReader requires that a loaded range waits for its reader, even if it exceeds the cache.
func (l *lifecycle) checkSlowReader() {
	l.appendSegment()
	l.waitUntilUploaded()
	l.runFor(slowReaderDelay)
	_, status := l.chooseReplica()
	machine := status.Machine.(*partition.Machine)
	newest := findSegment(machine, machine.GetOffsets().End-1)
	readSegment := func() *chunkcache.Miss {
		_, err := machine.Read(nil, newest.BaseOffset, newest.EndOffset, math.MaxInt32, true)
		return chunkcache.GetMiss(err)
	}
	// A miss that lasts longer may have timed out while it waited for space.
	if miss := readSegment(); miss != nil && !newest.IsSummary() && l.runUntil(slowReaderDelay/2, miss.IsFinished) {
		l.runFor(slowReaderDelay)
		if l.addCount(countPinnedRead); readSegment() != nil {
			reportViolation(checkRemote, "the cache has dropped %+v of group %d before the read that loaded it", newest, status.GroupID)
		}
	}
}

// checkRetainedBytes appends until retention has deleted a segment.
func (l *lifecycle) checkRetainedBytes() {
	for l.history.records.startOffset == 0 {
		if l.sumBatchBytes(0) > 2*lifecycleRetentionBytes {
			reportViolation(checkRemote, "group %d retains %d bytes with a limit of %d", l.history.groupID, l.sumBatchBytes(0), lifecycleRetentionBytes)
		}
		l.appendSegment()
		l.waitUntilUploaded()
	}
	if actual := l.sumBatchBytes(l.history.records.startOffset); actual < lifecycleRetentionBytes {
		reportViolation(checkRemote, "group %d: expected at least %d retained bytes, actual %d", l.history.groupID, lifecycleRetentionBytes, actual)
	}
}

// forgeMarks gives all marks the content that another history with the same cluster ID could have written.
func (l *lifecycle) forgeMarks(edit func(*storedMark)) {
	memory := l.remote.memory
	for _, key := range memory.ListKeys(objectstore.FormatMarksPrefix(l.view.ClusterID)) {
		content, _ := memory.GetContent(key)
		mark := decodeMark(content)
		edit(&mark)
		memory.SetContent(key, mark.encode())
	}
}

// listRetainedKeys returns the objects of the partition that have retained offsets.
func (l *lifecycle) listRetainedKeys() []string {
	keys := l.remote.memory.ListKeys(objectstore.FormatPartitionPrefix(l.view.ClusterID, objectstore.PartitionID{TopicID: l.topicID}))
	return slices.DeleteFunc(keys, func(key string) bool {
		parsed, _ := objectstore.ParseSegmentKey(key)
		return !l.remote.hasRetainedOffsets(parsed)
	})
}

// checkDeletionDelay requires that no foreign mark deletes a retained object, and that none of another generation shortens the delay.
func (l *lifecycle) checkDeletionDelay() {
	l.forgeMarks(func(mark *storedMark) { mark.DeletedTopicIDs = append(mark.DeletedTopicIDs, l.topicID) })
	l.runFor(3 * time.Second) // checkDeletion judges the result

	keys := l.listRetainedKeys()
	t := &trim{offset: partition.TrimToEnd}
	t.proposal.Command = partition.EncodeTrim(t.offset, l.simulator.Now())
	l.operator.trims[xxhash.Sum64(t.proposal.Command)] = t
	l.forgeMarks(func(mark *storedMark) {
		for index := range mark.Partitions {
			mark.Partitions[index].Generation, mark.Partitions[index].StartOffset = mark.Partitions[index].Generation+1, math.MaxInt64
		}
	})
	earliestTime := l.getTime() + metadata.MinDeletionDelay - l.scenario.maxClockOffset - time.Second
	l.proposeCommand(&t.proposal)
	l.runUntil(earliestTime-l.getTime(), nil)
	for _, key := range keys {
		if _, exists := l.remote.memory.GetContent(key); !exists {
			reportViolation(checkRemote, "%s was deleted before the deletion delay of %v", key, metadata.MinDeletionDelay)
		}
	}
}

// runCopy starts a copy of all nodes on the same store, which reads the partition and deletes its topic. checkDeletion judges the result.
func (l *lifecycle) runCopy(isForked bool) {
	offset := l.history.records.getEndOffset()
	l.appendSegment()
	l.waitUntilUploaded()
	l.runFor(3 * time.Second) // all nodes store their views
	d := &drill{joinHostName: drillHostPrefix + l.issueName(), mayDeleteSegments: true}
	l.drill = d
	for _, original := range l.machines {
		duplicate := d.addCopy(original, time.Hour)
		if isForked {
			if _, _, err := storage.Fork(duplicate.disk, dataDirectory, "drill"); err != nil {
				reportViolation(checkRemote, "fork %s: %v", original.hostName, err)
			}
		}
	}
	// The original writes a token that the copy does not know. Its later marks would hide those of the copy.
	for range 3 {
		l.waitForOwnerToken()
	}
	l.setStoreError(errStoreOutage)
	for _, duplicate := range d.machines {
		d.restartMachine(duplicate)
	}
	l.requireSuccess(d.machines, func(p *process, done func(error)) {
		reads := []forward.Read{{Query: forward.Query{GroupID: l.history.groupID, Offset: offset, MaxBytes: 1}}}
		p.Router.Read(reads, func() {
			read, expected := &reads[0], l.history.records.batches[offset]
			if read.Err == nil && read.Reader != nil {
				read.Batches, read.Err = read.Reader.Read(nil, offset, offset+1, 1, true)
			}
			if read.Err != nil || !bytes.Equal(read.Batches, expected) {
				done(fmt.Errorf("the copy has offsets %+v, and returns %d bytes at %d: %w", read.Offsets, len(read.Batches), offset, errors.Join(read.Err, errcode.ErrUnavailable)))
			} else {
				done(nil)
			}
		})
	})
	if isForked {
		l.addCount(countForkRead)
	}
	l.submitRequest(d.machines, controller.Request{DeleteTopic: &controller.DeleteTopic{ID: l.topicID}})
	l.runFor(copyRunTime)
	l.endDrill()
	l.remote.checkObjects(l.history, offset)
}
