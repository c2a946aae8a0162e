//go:build linux

package main

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	chunkBytes  = 1 << 20 // the unit of bulk reads, writes and writeback
	pageBytes   = 4 << 10
	sectorBytes = 512 // the unit of block counts in stat and getrusage
)

var zeroPage [pageBytes]byte

// ring is a log in a file of fixed size whose blocks were all written before, so
// that fdatasync has no metadata to commit.
type ring struct {
	file      *os.File
	sizeBytes int64
	position  int64 // bytes appended so far
}

func openRing(config storeConfig) *ring {
	file := openFile(config.walPath)
	for offset := mustGet(file.Stat()).Size(); offset < config.walBytes; offset += chunkBytes {
		mustGet(file.WriteAt(getRandomBytes()[:chunkBytes], offset))
	}
	syncData(file)
	evictFile(file)
	return &ring{file: file, sizeBytes: config.walBytes}
}

// appendDurably pads data to whole pages, since a partial write to a page that is not cached reads it first.
func (r *ring) appendDurably(data []byte) {
	for len(data) > 0 {
		offset := r.position % r.sizeBytes
		size := min(int64(len(data)), r.sizeBytes-offset)
		padding := zeroPage[:(pageBytes-(offset+size)%pageBytes)%pageBytes]
		mustGet(unix.Pwritev(int(r.file.Fd()), [][]byte{data[:size], padding}, offset))
		r.position += size
		data = data[size:]
	}
	syncData(r.file)
}

func (r *ring) close() { mustSucceed(r.file.Close()) }

func openFile(path string) *os.File { return mustGet(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)) }

func syncData(file *os.File) { mustSucceed(unix.Fdatasync(int(file.Fd()))) }

// startWriteback queues the dirty pages of a byte range for writing.
func startWriteback(file *os.File, offset, length int64) {
	mustSucceed(unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE))
}

func syncDirectory(path string) {
	directory := mustGet(os.Open(path))
	defer directory.Close()
	mustSucceed(directory.Sync())
}

// evictFile drops a synced file from the page cache.
func evictFile(file *os.File) { mustSucceed(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) }

func evictDirectory(path string) {
	for _, entry := range mustGet(os.ReadDir(path)) {
		file := openFile(filepath.Join(path, entry.Name()))
		evictFile(file)
		mustSucceed(file.Close())
	}
}

func countAllocatedBytes(directory string) int64 {
	var total int64
	for _, entry := range mustGet(os.ReadDir(directory)) {
		var status unix.Stat_t
		mustSucceed(unix.Stat(filepath.Join(directory, entry.Name()), &status))
		total += status.Blocks * sectorBytes
	}
	return total
}
