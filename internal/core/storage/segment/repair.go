package segment

import (
	"fmt"
	"io/fs"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// damageLogInterval limits the messages per log, because clients and the repair repeat failed reads.
const damageLogInterval = time.Minute

// SetDamageHandler sets a function that is called, on any goroutine, each time that
// an operation finds a file damaged. It must precede every other use of the log.
func (l *Log) SetDamageHandler(onDamage func(fileName string)) { l.files.onDamage = onDamage }

// RepairFile implements statemachine.FileEditor. It writes in place: intact bytes get
// their own value again, so neither a reader nor a crash can find them changed.
func (l *Log) RepairFile(name string, position int64, data []byte) error {
	view := l.copyLayout()
	segment, err := l.resolveRange(&view, name, fileRange{position, data})
	if err == nil {
		err = l.files.repairRange(segment.fileKey, position, data)
		l.cache.rebuiltIndex.Store(nil)
	}
	if err == nil {
		err = l.lowerCanceledTombstones()
	}
	if err != nil {
		return fmt.Errorf("repair segment %q: %w", name, err)
	}
	return nil
}

func (f *fileSet) reportDamage(key fileKey, cause error) {
	f.store.corruptionCount.Add(1)
	f.visitTails(key, func(tail *fileTail) { tail.skipsCheck = true })
	if now := f.store.config.FileQueue.Now(); now.Sub(time.UnixMilli(f.damageLogMillis.Load())) >= damageLogInterval {
		f.damageLogMillis.Store(now.UnixMilli())
		f.store.config.Logger.Error("segment is damaged", "error", cause)
	}
	if f.onDamage != nil {
		f.onDamage(key.formatName())
	}
}

func (f *fileSet) repairRange(key fileKey, position int64, data []byte) error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if err := f.overwriteRange(key, position, data); err != nil {
		return err
	}
	f.isDirectoryDurable = false // it may have been missing too
	err := f.syncFile(key, nil)
	if err == nil {
		err = f.syncNames()
	}
	if err != nil {
		// The pages that this sync has lost may belong to appends.
		err = f.recordSyncFailure(err)
		f.store.config.OnFailure(err)
		return err
	}
	return nil
}

func (f *fileSet) overwriteRange(key fileKey, position int64, data []byte) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	switch {
	case f.failure != nil:
		return f.failure
	case !f.isOpen():
		return ErrClosed
	case f.deleted.contains(key):
		return fs.ErrNotExist
	}
	return f.useFile(key, f.openOrCreate, func(file vfs.File) error {
		_, err := file.WriteAt(data, position)
		return err
	})
}
