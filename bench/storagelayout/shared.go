//go:build linux

package main

import (
	"bufio"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	sharedFileBytes = 64 << 20
	// maxGapRecords is how many records of other partitions one read may span.
	maxGapRecords = 16
)

// sharedStore writes each record once, in arrival order, to fallocated files that all partitions share.
type sharedStore struct {
	directory string
	files     []*sharedFile
}

type sharedFile struct {
	file        *os.File
	recordCount int
	// indexes has the ascending record indexes of each partition.
	indexes [partitionCount][]int
}

func (s *sharedStore) commit(records batch) { syncData(s.appendBatch(records)) }

// appendBatch returns the file that it wrote to.
func (s *sharedStore) appendBatch(records batch) *os.File {
	if len(s.files) == 0 || s.getLastFile().recordCount*recordBytes+len(records.payload) > sharedFileBytes {
		s.addFile()
	}
	last := s.getLastFile()
	mustGet(last.file.Write(records.payload))
	for _, partition := range records.partitions {
		last.indexes[partition] = append(last.indexes[partition], last.recordCount)
		last.recordCount++
	}
	return last.file
}

func (s *sharedStore) getLastFile() *sharedFile { return s.files[len(s.files)-1] }

func (s *sharedStore) addFile() {
	s.finishWrites()
	file := mustGet(os.CreateTemp(s.directory, "log"))
	mustSucceed(unix.Fallocate(int(file.Fd()), 0, 0, sharedFileBytes))
	syncDirectory(s.directory)
	s.files = append(s.files, &sharedFile{file: file})
}

// finishWrites also frees the unused end of the last file.
func (s *sharedStore) finishWrites() {
	if len(s.files) > 0 {
		last := s.getLastFile()
		mustSucceed(last.file.Truncate(int64(last.recordCount) * recordBytes))
		syncData(last.file)
	}
}

// readPartition announces all ranges of a file before it reads them, so that the disk serves them concurrently.
func (s *sharedStore) readPartition(partition int, destination io.Writer) {
	output := bufio.NewWriterSize(destination, chunkBytes)
	buffer := make([]byte, chunkBytes)
	for _, source := range s.files {
		spans := groupIntoSpans(source.indexes[partition])
		for _, span := range spans {
			offset, length := span.getByteRange()
			mustSucceed(unix.Fadvise(int(source.file.Fd()), offset, length, unix.FADV_WILLNEED))
		}
		for _, span := range spans {
			offset, length := span.getByteRange()
			mustGet(source.file.ReadAt(buffer[:length], offset))
			for _, index := range span {
				mustGet(output.Write(batch{payload: buffer}.getRecord(index - span[0])))
			}
		}
	}
	mustSucceed(output.Flush())
}

// deletePartition rewrites the records of all other partitions. Punching holes
// would free almost nothing, because few blocks belong to a single partition.
func (s *sharedStore) deletePartition(partition int) {
	sources := s.files
	s.files = nil
	buffer := make([]byte, sharedFileBytes)
	for _, source := range sources {
		s.commit(source.readBatch(buffer).removePartition(partition))
		mustSucceed(source.file.Close())
		mustSucceed(os.Remove(source.file.Name()))
	}
	s.finishWrites()
	syncDirectory(s.directory)
}

func (s *sharedStore) close() {
	for _, source := range s.files {
		mustSucceed(source.file.Close())
	}
}

// readBatch reads the whole file into buffer.
func (f *sharedFile) readBatch(buffer []byte) batch {
	records := batch{partitions: make([]int, f.recordCount), payload: buffer[:f.recordCount*recordBytes]}
	mustGet(f.file.ReadAt(records.payload, 0))
	for partition, indexes := range f.indexes {
		for _, index := range indexes {
			records.partitions[index] = partition
		}
	}
	return records
}

// span is the ascending indexes of the records that one read serves.
type span []int

func groupIntoSpans(indexes []int) []span {
	var spans []span
	for len(indexes) > 0 {
		limit, _ := slices.BinarySearch(indexes, indexes[0]+chunkBytes/recordBytes)
		end := 1
		for end < limit && indexes[end]-indexes[end-1] <= maxGapRecords+1 {
			end++
		}
		spans, indexes = append(spans, indexes[:end]), indexes[end:]
	}
	return spans
}

func (s span) getByteRange() (offset, length int64) {
	return int64(s[0]) * recordBytes, int64(s[len(s)-1]-s[0]+1) * recordBytes
}
