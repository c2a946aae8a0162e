package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// These checks apply to what a node writes, long before a later fault could turn it into a loss.

const markChecksumBytes = 4

var (
	countMark      = newCounter("checked.deletion_mark")
	countUnlink    = newCounter("checked.unlink_after_upload")
	countTombstone = newCounter("checked.tombstone")
)

// storedMark is the format of a deletion mark, after its checksum.
type storedMark struct {
	FormatVersion uint32 `cbor:"1,keyasint"`
	Partitions    []struct {
		Partition   objectstore.PartitionID `cbor:"1,keyasint"`
		Generation  raft.Generation         `cbor:"2,keyasint"`
		StartOffset int64                   `cbor:"3,keyasint"`
	} `cbor:"2,keyasint"`
	DeletedTopicIDs []identity.Token `cbor:"3,keyasint"`
}

func decodeMark(content []byte) storedMark {
	mark, err := codec.Unmarshal[storedMark](content[markChecksumBytes:])
	if err != nil {
		reportViolation(checkRemote, "decode a deletion mark: %v", err)
	}
	return mark
}

func (m *storedMark) encode() []byte {
	document := codec.Marshal(m)
	return append(binary.LittleEndian.AppendUint32(nil, codec.Checksum(document)), document...)
}

// checkedBackend checks the objects that the original cluster sends, before any fault changes them.
type checkedBackend struct {
	objectstore.Backend
	workload *remoteWorkload
}

func (b checkedBackend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	var content bytes.Buffer
	err := b.Backend.PutObject(ctx, key, io.TeeReader(body, &content), sizeBytes)
	switch clusterID := b.workload.simulation.view.ClusterID; {
	case int64(content.Len()) < sizeBytes:
	case strings.HasPrefix(key, objectstore.FormatMarksPrefix(clusterID)):
		b.workload.checkMark(decodeMark(content.Bytes()))
	case strings.HasPrefix(key, objectstore.FormatTopicsPrefix(clusterID)):
		if digest := sha256.Sum256(content.Bytes()); !strings.Contains(key, fmt.Sprintf("%x", objectstore.Digest(digest[:]))) {
			reportViolation(checkRemote, "the key %s does not determine its bytes, whose digest is %x", key, digest)
		}
	}
	return err
}

// checkMark requires that mark states only committed deletions, because the deletion delay counts from it.
func (w *remoteWorkload) checkMark(mark storedMark) {
	s := w.simulation
	s.addCount(countMark)
	for _, topicID := range mark.DeletedTopicIDs {
		if topic, exists := s.view.GetTopicByID(topicID); exists {
			reportViolation(checkRemote, "a mark states the deletion of topic %q, which exists", topic.Name)
		}
	}
	for _, start := range mark.Partitions {
		if w.hasRetainedOffsets(objectstore.SegmentKey{Partition: start.Partition, EndOffset: start.StartOffset}) {
			reportViolation(checkRemote, "a mark states %+v, which exceeds the committed start offset", start)
		}
	}
}

// checkFileChange precedes each operation on the disk of m.
func (m *machine) checkFileChange(operation vfstest.Operation, path string) {
	if operation != vfstest.OperationCreate && operation != vfstest.OperationRemove {
		return
	}
	s := m.simulation
	replicaID, _ := strconv.ParseUint(filepath.Base(filepath.Dir(path)), 10, 64) // 0 outside a replica's directory
	r := s.replicas[identity.ReplicaID(replicaID)]
	switch stem, isTombstone := strings.CutSuffix(filepath.Base(path), ".discarded"); {
	case r == nil:
	case operation == vfstest.OperationCreate && isTombstone:
		s.checkTombstone(r, stem)
	case operation == vfstest.OperationRemove && r.history.uploadedOffset > 0:
		m.checkUnlink(r, filepath.Base(path))
	}
}

// checkTombstone requires a committed deletion, because a leader would turn the offset of a tombstone into the start offset.
func (s *simulation) checkTombstone(r *replicaRecord, offsetText string) {
	s.addCount(countTombstone)
	if offset, err := strconv.ParseInt(offsetText, 10, 64); err != nil || offset > r.history.records.startOffset {
		reportViolation(checkDurability, "replica %v of group %d writes a tombstone at offset %s, but the committed start offset is %d",
			r.member, r.history.groupID, offsetText, r.history.records.startOffset)
	}
}

// checkUnlink requires that the durable checkpoint of r needs no retained record from the file.
// The unlink itself may stay unsynced until a later checkpoint, so checkDurableCheckpoint rarely sees it.
func (m *machine) checkUnlink(r *replicaRecord, name string) {
	s, stored := m.simulation, m.disk.readDurableState(r.member.ReplicaID)
	machine := s.newDetachedPartition(vfstest.New(), replicasDirectory)
	if stored.State.Checkpoint.Position.Index == 0 || s.view.IsReplicaRetired(r.member.ReplicaID) {
		return
	}
	if err := machine.Restore(stored.MachineState); err != nil {
		reportViolation(checkDurability, "restore the synced checkpoint of replica %v: %v", r.member, err)
	}
	s.addCount(countUnlink)
	for listed := range machine.ListSegments(r.history.records.startOffset) {
		if !listed.IsRemote && listed.GetFileName() == name {
			reportViolation(checkDurability, "replica %v of group %d unlinks %s, which its synced checkpoint lists", r.member, r.history.groupID, name)
		}
	}
}
