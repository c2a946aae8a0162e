package remotegc

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	markFormatVersion = 1
	markChecksumBytes = 4
	// maxMarkBytes is above the size of a mark with the highest number of partitions.
	maxMarkBytes = 32 << 20
)

// mark states what the cluster had deleted at one time. Its object is the CRC-32C of a
// markDocument (4 bytes, little-endian) and that document. Its key has its deadline.
type mark struct {
	partitions     map[objectstore.PartitionID]partitionStart
	isTopicDeleted map[identity.Token]bool
	document       markDocument
}

type markDocument struct {
	FormatVersion   uint32           `cbor:"1,keyasint"`
	Partitions      []partitionStart `cbor:"2,keyasint"`
	DeletedTopicIDs []identity.Token `cbor:"3,keyasint"`
}

// partitionStart is a committed start offset. A disaster recovery can lower it, and then starts another generation.
type partitionStart struct {
	Partition   objectstore.PartitionID `cbor:"1,keyasint"`
	Generation  raft.Generation         `cbor:"2,keyasint"`
	StartOffset int64                   `cbor:"3,keyasint"`
}

func newMark(document markDocument) *mark {
	document.FormatVersion = markFormatVersion
	m := &mark{partitions: map[objectstore.PartitionID]partitionStart{}, isTopicDeleted: map[identity.Token]bool{}, document: document}
	for _, start := range document.Partitions {
		m.partitions[start.Partition] = start
	}
	for _, topicID := range document.DeletedTopicIDs {
		m.isTopicDeleted[topicID] = true
	}
	return m
}

func (m *mark) encode() []byte {
	encoded := codec.Marshal(m.document)
	return append(binary.LittleEndian.AppendUint32(nil, codec.Checksum(encoded)), encoded...)
}

// decodeMark returns a mark that covers nothing if content is damaged or has another format. The next mark replaces it.
func decodeMark(content []byte) *mark {
	if len(content) >= markChecksumBytes && binary.LittleEndian.Uint32(content) == codec.Checksum(content[markChecksumBytes:]) {
		if document, err := codec.Unmarshal[markDocument](content[markChecksumBytes:]); err == nil && document.FormatVersion == markFormatVersion {
			return newMark(document)
		}
	}
	return newMark(markDocument{})
}

// covers reports whether the records of key were deleted at the time of m.
func (m *mark) covers(key objectstore.SegmentKey) bool {
	start, isKnown := m.partitions[key.Partition]
	return m.isTopicDeleted[key.Partition.TopicID] || isKnown && key.EndOffset <= start.StartOffset
}

// mayDelete reports whether the records of key were deleted at the time of expired, and have stayed so until current.
func mayDelete(key objectstore.SegmentKey, expired, current *mark) bool {
	isSameGeneration := expired.partitions[key.Partition].Generation == current.partitions[key.Partition].Generation
	return expired.covers(key) && current.covers(key) &&
		(current.isTopicDeleted[key.Partition.TopicID] || isSameGeneration && !expired.isTopicDeleted[key.Partition.TopicID])
}

func formatMarkKey(clusterID identity.ClusterID, deadlineMillis int64) string {
	return fmt.Sprintf("%s%020d", objectstore.FormatMarksPrefix(clusterID), deadlineMillis)
}

func parseMarkKey(clusterID identity.ClusterID, key string) (deadlineMillis int64, isMark bool) {
	deadlineMillis, _ = strconv.ParseInt(strings.TrimPrefix(key, objectstore.FormatMarksPrefix(clusterID)), 10, 64)
	return deadlineMillis, formatMarkKey(clusterID, deadlineMillis) == key
}
