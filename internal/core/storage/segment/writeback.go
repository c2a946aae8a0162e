package segment

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Linux keeps the error of a failed writeback in the inode, which it may evict once the file has no
// descriptor. A later sync then succeeds. The cached pages go with the inode, so a read reveals the loss.

func (f *fileSet) hasUnsyncedWrites(key fileKey) (hasWrites bool) {
	f.visitTails(key, func(tail *fileTail) { hasWrites = hasWrites || tail.syncedEnd < tail.writtenEnd })
	return hasWrites
}

// recordClose precedes the closing of what may be the last descriptor of a file.
func (f *fileSet) recordClose(key fileKey) {
	f.visitTails(key, func(tail *fileTail) { tail.closedEnd = tail.writtenEnd })
}

func (f *fileSet) visitTails(key fileKey, visit func(*fileTail)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, tail := range f.tails {
		if tail.key == key {
			visit(tail)
		}
	}
}

// checkWrittenBytes follows the sync of pending, and requires syncMutex. It reads the bytes back
// if their file was closed before that.
func (f *fileSet) checkWrittenBytes(file vfs.File, pending tailPrefix) error {
	tail := pending.tail
	f.mutex.Lock()
	needsCheck := tail.closedEnd > tail.syncedEnd && !tail.skipsCheck
	f.mutex.Unlock()
	if !needsCheck {
		return nil
	}
	buffer, checksum := acquireScratch(), tail.syncedChecksum
	defer buffer.release()
	for position := tail.syncedEnd; position < pending.end; position += maxWriteBytes {
		data := buffer.resize(min(pending.end-position, maxWriteBytes))
		if _, err := file.ReadAt(data, position); err != nil {
			return fmt.Errorf("read back %q at position %d: %w", f.getPath(tail.key), position, err)
		}
		checksum = codec.ExtendChecksum(checksum, data)
	}
	if checksum != pending.checksum {
		return fmt.Errorf("%q has lost writes between positions %d and %d: %w", f.getPath(tail.key), tail.syncedEnd, pending.end, codec.ErrCorruption)
	}
	return nil
}
