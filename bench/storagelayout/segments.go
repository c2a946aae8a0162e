//go:build linux

package main

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxConcurrentSyncs bounds the fdatasync calls that one group commit has in flight.
	maxConcurrentSyncs = 64
	// writeBehindBytes is how much a partition buffers before it queues a write.
	writeBehindBytes = 64 << 10
	maxQueuedWrites  = 512
	// maxCheckpointInterval puts a checkpoint into every append case of default length, whatever its rate.
	maxCheckpointInterval = 4 * time.Second
)

// segmentStore has one file per partition. A partition with at least
// minDirectBytes in a group commit is written and synced there at once. The
// others are made durable in the WAL, written behind, and synced by a checkpoint.
type segmentStore struct {
	directory      string
	minDirectBytes int
	segments       [partitionCount]segment
	wal            *ring
	walBuffer      []byte

	writeQueue chan func()
	bufferPool sync.Pool // of *[]byte

	checkpoint         sync.WaitGroup
	checkpointPosition int64 // of the WAL when the latest checkpoint started
	checkpointTime     time.Time
}

type segment struct {
	file         *os.File
	buffer       *[]byte // the bytes from bufferOffset on
	bufferOffset int64
	isDirty      atomic.Bool
	// writebackOffset is the end of the started writeback. The write queue owns it.
	writebackOffset int64
}

func openSegmentStore(config storeConfig, minDirectBytes int) *segmentStore {
	s := &segmentStore{
		directory:      config.directory,
		minDirectBytes: minDirectBytes,
		wal:            openRing(config),
		writeQueue:     make(chan func(), maxQueuedWrites),
		bufferPool:     sync.Pool{New: func() any { return new([]byte) }},
		checkpointTime: time.Now(),
	}
	for partition := range s.segments {
		s.segments[partition].file = openFile(filepath.Join(s.directory, strconv.Itoa(partition)))
		s.segments[partition].buffer = new([]byte)
	}
	syncDirectory(s.directory)
	go func() {
		for task := range s.writeQueue {
			task()
		}
	}()
	return s
}

func (s *segmentStore) commit(records batch) {
	if s.isCheckpointDue() {
		s.startCheckpoint()
	}
	var sizes [partitionCount]int
	for _, partition := range records.partitions {
		sizes[partition] += recordBytes
	}
	s.walBuffer = s.walBuffer[:0]
	for index, partition := range records.partitions {
		buffer := s.segments[partition].buffer
		*buffer = append(*buffer, records.getRecord(index)...)
		if sizes[partition] < s.minDirectBytes {
			s.walBuffer = append(s.walBuffer, records.getRecord(index)...)
		}
	}

	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for partition, size := range sizes {
		if size >= s.minDirectBytes {
			syncs.Go(func() error {
				s.writeDurably(&s.segments[partition])
				return nil
			})
		}
	}
	if len(s.walBuffer) > 0 {
		s.wal.appendDurably(s.walBuffer)
	}
	mustSucceed(syncs.Wait())

	for _, partition := range records.partitions {
		if target := &s.segments[partition]; len(*target.buffer) >= writeBehindBytes {
			s.writeBehind(target)
		}
	}
}

// isCheckpointDue asks for a checkpoint at least once per half of the WAL. Each waits
// for the previous one, so the WAL never overwrites a record that only it has synced.
func (s *segmentStore) isCheckpointDue() bool {
	uncoveredBytes := s.wal.position - s.checkpointPosition
	return uncoveredBytes+maxCommitRecords*recordBytes > s.wal.sizeBytes/2 ||
		time.Since(s.checkpointTime) > maxCheckpointInterval
}

// takeBuffer returns the buffered bytes of target and their offset.
func (s *segmentStore) takeBuffer(target *segment) (*[]byte, int64) {
	buffer, offset := target.buffer, target.bufferOffset
	target.buffer, target.bufferOffset = s.bufferPool.Get().(*[]byte), offset+int64(len(*buffer))
	return buffer, offset
}

func (s *segmentStore) writeBuffer(target *segment, buffer *[]byte, offset int64) {
	mustGet(target.file.WriteAt(*buffer, offset))
	*buffer = (*buffer)[:0]
	s.bufferPool.Put(buffer)
}

func (s *segmentStore) writeDurably(target *segment) {
	buffer, offset := s.takeBuffer(target)
	s.writeBuffer(target, buffer, offset)
	syncData(target.file)
}

func (s *segmentStore) writeBehind(target *segment) {
	buffer, offset := s.takeBuffer(target)
	end := target.bufferOffset
	s.writeQueue <- func() {
		s.writeBuffer(target, buffer, offset)
		target.isDirty.Store(true)
		if length := (end - target.writebackOffset) / chunkBytes * chunkBytes; length > 0 {
			startWriteback(target.file, target.writebackOffset, length)
			target.writebackOffset += length
		}
	}
}

func (s *segmentStore) startCheckpoint() {
	s.checkpoint.Wait()
	s.checkpointPosition, s.checkpointTime = s.wal.position, time.Now()
	for partition := range s.segments {
		if target := &s.segments[partition]; len(*target.buffer) > 0 {
			s.writeBehind(target)
		}
	}
	written := make(chan struct{})
	s.writeQueue <- func() { close(written) }
	s.checkpoint.Go(func() {
		<-written
		for partition := range s.segments {
			if target := &s.segments[partition]; target.isDirty.Swap(false) {
				syncData(target.file)
			}
		}
	})
}

func (s *segmentStore) finishWrites() {
	s.startCheckpoint()
	s.checkpoint.Wait()
}

func (s *segmentStore) readPartition(partition int, destination io.Writer) {
	source := io.NewSectionReader(s.segments[partition].file, 0, math.MaxInt64)
	mustGet(io.CopyBuffer(destination, source, make([]byte, chunkBytes)))
}

func (s *segmentStore) deletePartition(partition int) {
	file := s.segments[partition].file
	s.segments[partition].file = nil
	mustSucceed(file.Close())
	mustSucceed(os.Remove(file.Name()))
	syncDirectory(s.directory)
}

func (s *segmentStore) close() {
	close(s.writeQueue)
	s.wal.close()
	for partition := range s.segments {
		if file := s.segments[partition].file; file != nil {
			mustSucceed(file.Close())
		}
	}
}
