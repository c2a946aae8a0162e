package compaction

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// bucketCount divides the hashes of a pass so that the keys of one bucket fit a key map.
	bucketCount = 256
	// entryBytes is the size of a hash and the number of its record.
	entryBytes = 16
	// reservedDiskFraction is the part of the volume that a spill file leaves free. It takes half of the rest at most.
	reservedDiskFraction = 0.05
)

// spillFile is a temporary file that groups hashes by bucket, in the order of their addition. Its methods block.
// It bypasses the page cache, whose writeback would delay the syncs of the WAL.
type spillFile struct {
	fileSystem vfs.FS
	path       string
	blockBytes int

	// writer and reader are nil until their first use.
	writer, reader vfs.File
	buckets        [bucketCount]bucket
	readBuffer     []byte
	sizeBytes      int64
	// transferredBytes counts reads and writes.
	transferredBytes int64
}

type bucket struct {
	blocks []block
	// pending has the entries after those of blocks.
	pending []byte
}

// block locates the entries of one write. A damaged entry would remove a live record.
type block struct {
	position int64
	checksum uint64
}

// measureCapacity returns the number of entries for which the volume has space.
func (f *spillFile) measureCapacity() int64 {
	directory := filepath.Dir(f.path)
	if f.fileSystem.MkdirAll(directory) != nil {
		return 0
	}
	usage, err := f.fileSystem.GetUsage(directory)
	if err != nil {
		return 0
	}
	return max(usage.AvailableBytes-int64(reservedDiskFraction*float64(usage.TotalBytes)), 0) / 2 / entryBytes
}

// addEntry leaves the earlier entries readable if it fails.
func (f *spillFile) addEntry(hash keyHash, number uint32) error {
	target := &f.buckets[hash.low%bucketCount] // keyMap uses hash.high
	if len(target.pending) == f.blockBytes {
		if err := f.writeBlock(target); err != nil {
			return err
		}
	} else if target.pending == nil {
		target.pending = make([]byte, 0, f.blockBytes) // page-aligned at the default size
	}
	order := binary.LittleEndian
	target.pending = order.AppendUint32(order.AppendUint32(order.AppendUint64(target.pending, hash.high), hash.low), number)
	return nil
}

func (f *spillFile) writeBlock(source *bucket) (err error) {
	if f.writer == nil {
		if f.writer, err = f.fileSystem.OpenOrCreate(f.path); err != nil {
			return err
		}
		f.writer.BypassCache()
	}
	if _, err := f.writer.WriteAt(source.pending, f.sizeBytes); err != nil {
		return err
	}
	source.blocks, source.pending = append(source.blocks, block{position: f.sizeBytes, checksum: xxhash.Sum64(source.pending)}), source.pending[:0]
	f.sizeBytes, f.transferredBytes = f.sizeBytes+int64(f.blockBytes), f.transferredBytes+int64(f.blockBytes)
	return nil
}

// takeBlock removes the oldest entries of a bucket, and returns them until the next call. Only an empty bucket returns none.
func (f *spillFile) takeBlock(bucketIndex int) (entries []byte, err error) {
	source := &f.buckets[bucketIndex]
	if len(source.blocks) == 0 {
		entries, *source = source.pending, bucket{}
		return entries, nil
	}
	if f.reader == nil {
		if f.reader, err = f.fileSystem.Open(f.path); err != nil {
			return nil, err
		}
		f.readBuffer = make([]byte, f.blockBytes)
	}
	next := source.blocks[0]
	source.blocks, f.transferredBytes = source.blocks[1:], f.transferredBytes+int64(f.blockBytes)
	if readBytes, err := f.reader.ReadDirect(f.readBuffer, next.position); readBytes < f.blockBytes || xxhash.Sum64(f.readBuffer) != next.checksum {
		return nil, fmt.Errorf("the block at position %d of %q: %w", next.position, f.path, errors.Join(codec.ErrCorruption, err))
	}
	return f.readBuffer, nil
}

func decodeEntry(entry []byte) (hash keyHash, number uint32) {
	order := binary.LittleEndian
	return keyHash{high: order.Uint64(entry), low: order.Uint32(entry[8:])}, order.Uint32(entry[12:])
}

// remove discards all entries. The next start of the node deletes a file that it fails to unlink.
func (f *spillFile) remove() {
	if f.reader != nil {
		f.reader.Close()
	}
	if f.writer != nil {
		f.writer.Close()
		_ = f.fileSystem.Remove(f.path)
	}
	f.reader, f.writer, f.buckets = nil, nil, [bucketCount]bucket{}
}
