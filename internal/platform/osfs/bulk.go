package osfs

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/iowindow"
)

// metadataStepBytes is what a sync or an unlink counts in the window. Four at a time
// can share a flush of the device's cache.
const metadataStepBytes = iowindow.UnitBytes / 4

// bulkFS is the result of PacedFS.GetBulkFS. Buffered reads and writes do not wait: they
// serve clients, or reach the device through writebacks.
type bulkFS struct {
	vfs.FS
	window     *iowindow.Window
	writebacks *writebackQueue
}

func (b bulkFS) Open(path string) (vfs.File, error) { return b.openFile(path, b.FS.Open) }
func (b bulkFS) OpenOrCreate(path string) (vfs.File, error) {
	return b.openFile(path, b.FS.OpenOrCreate)
}

func (b bulkFS) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &bulkFile{File: file, window: b.window, writebacks: b.writebacks, shared: b.writebacks.openFiles.addDescriptor(path, file.(writebackFile))}, nil
}

func (b bulkFS) Remove(path string) error {
	return runMetadataStep(b.window, func() error { return b.FS.Remove(path) })
}

func (b bulkFS) SyncDirectory(path string) error {
	return runMetadataStep(b.window, func() error { return b.FS.SyncDirectory(path) })
}

func runMetadataStep(window *iowindow.Window, operation func() error) (err error) {
	window.RunStep(metadataStepBytes, func(int64) { err = operation() })
	return err
}

type bulkFile struct {
	vfs.File
	window        *iowindow.Window
	writebacks    *writebackQueue
	shared        *sharedFile
	bypassesCache atomic.Bool
}

func (f *bulkFile) StartWriteback(offset, length int64) error {
	return f.writebacks.addRange(&f.shared.writeback, offset, offset+length)
}

// DropCache spares the pages that wait for their writeback, because the kernel would start it.
func (f *bulkFile) DropCache(offset, length int64) {
	if start, isPending := f.writebacks.getStart(&f.shared.writeback); !isPending {
		f.File.DropCache(offset, length)
	} else if offset < start {
		f.File.DropCache(offset, min(cmp.Or(length, start), start-offset))
	}
}

func (f *bulkFile) Sync() error {
	return f.writebacks.syncFile(&f.shared.writeback, func() error { return runMetadataStep(f.window, f.File.Sync) })
}

func (f *bulkFile) Close() error {
	if wasLast := f.shared.removeDescriptor(f.File.(writebackFile)); wasLast {
		f.writebacks.cancelRange(&f.shared.writeback)
	}
	return f.File.Close()
}

func (f *bulkFile) BypassCache() {
	f.bypassesCache.Store(true)
	f.File.BypassCache()
}

func (f *bulkFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.bypassesCache.Load() {
		return f.File.WriteAt(data, offset)
	}
	return transferInSteps(f.window.RunStep, f.File.WriteAt, data, offset)
}

// WriteParts implements vfs.VectorWriter.
func (f *bulkFile) WriteParts(parts [][]byte, offset int64) (isDirect bool, err error) {
	if !f.bypassesCache.Load() {
		return vfs.WriteParts(f.File, parts, offset)
	}
	isDirect = true
	for endOffset := offset + vfs.SumPartBytes(parts); offset < endOffset && err == nil; {
		f.window.RunCopyStep(endOffset-offset, func(grantedBytes int64) {
			var granted [][]byte
			var isStepDirect bool
			granted, parts = splitParts(parts, grantedBytes)
			isStepDirect, err = vfs.WriteParts(f.File, granted, offset)
			isDirect, offset = isDirect && isStepDirect, offset+grantedBytes
		})
	}
	return isDirect, err
}

// splitParts divides the concatenation of parts after headBytes, and does not modify parts.
func splitParts(parts [][]byte, headBytes int64) (head, tail [][]byte) {
	for index, part := range parts {
		if int64(len(part)) > headBytes {
			return append(parts[:index:index], part[:headBytes]), append([][]byte{part[headBytes:]}, parts[index+1:]...)
		}
		headBytes -= int64(len(part))
	}
	return parts, nil
}

func (f *bulkFile) ReadDirect(destination []byte, offset int64) (int, error) {
	return transferInSteps(f.window.RunReadStep, f.File.ReadDirect, destination, offset)
}

// transferInSteps ends at the first error. transfer returns one whenever it is incomplete.
func transferInSteps(runStep func(int64, func(int64)), transfer func([]byte, int64) (int, error), buffer []byte, offset int64) (totalBytes int, err error) {
	for totalBytes < len(buffer) && err == nil {
		runStep(int64(len(buffer)-totalBytes), func(grantedBytes int64) {
			var stepBytes int
			stepBytes, err = transfer(buffer[totalBytes:][:grantedBytes], offset+int64(totalBytes))
			totalBytes += stepBytes
		})
	}
	return totalBytes, err
}

// observedWriter reports each commit to a window, and its time if it is a single write.
type observedWriter struct {
	vfs.AsyncWriter
	window *iowindow.Window
	done   vfs.Completion // of the running write
	finish vfs.Completion // w.finishWrite, allocated once
}

func newObservedWriter(writer vfs.AsyncWriter, window *iowindow.Window) *observedWriter {
	w := &observedWriter{AsyncWriter: writer, window: window}
	w.finish = w.finishWrite
	return w
}

func (w *observedWriter) StartSyncedWrite(file vfs.File, data []byte, offset int64, done vfs.Completion) {
	w.done = done
	w.window.BeginCommit()
	w.AsyncWriter.StartSyncedWrite(file, data, offset, w.finish)
}

// StartOperation records no time, because that of a large commit depends on its size more than on the disk's queue.
func (w *observedWriter) StartOperation(operation func() error, done vfs.Completion) {
	w.window.BeginCommit()
	w.AsyncWriter.StartOperation(operation, func(serviceTime time.Duration, err error) {
		w.window.EndCommit()
		done(serviceTime, err)
	})
}

func (w *observedWriter) finishWrite(serviceTime time.Duration, err error) {
	w.window.EndCommit()
	w.window.RecordCommit(serviceTime)
	done := w.done
	w.done = nil
	done(serviceTime, err)
}
