package vfstest

import (
	"encoding/binary"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// handle is an open file, lock or mapping. It is open while FS.handles contains it.
type handle struct {
	fileSystem *FS
	path       string // at the time of opening
	node       *inode
}

func (f *FS) openHandle(path string, node *inode) *handle {
	opened := &handle{fileSystem: f, path: path, node: node}
	f.handles[opened] = struct{}{}
	return opened
}

func (h *handle) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	isReadable := true
	err = h.runOperation(OperationRead, offset, func() {
		if isReadable = !slices.ContainsFunc(h.node.unreadableOffsets, newRangeTest(offset, len(buffer))); isReadable {
			byteCount = copy(buffer, h.node.content[min(int(offset), len(h.node.content)):])
		}
	})
	if !isReadable {
		return 0, &fs.PathError{Op: string(OperationRead), Path: h.path, Err: syscall.ENODATA}
	}
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (h *handle) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = h.runOperation(OperationWrite, offset, func() {
		byteCount = h.countWritableBytes(offset, len(data))
		h.node.writeContent(data[:byteCount], int(offset))
		h.node.unreadableOffsets = slices.DeleteFunc(h.node.unreadableOffsets, newRangeTest(offset, byteCount))
	})
	if err == nil && byteCount < len(data) {
		return 0, &fs.PathError{Op: string(OperationWrite), Path: h.path, Err: syscall.ENOSPC}
	}
	return byteCount, err
}

func newRangeTest(start int64, byteCount int) func(offset int64) bool {
	return func(offset int64) bool { return start <= offset && offset < start+int64(byteCount) }
}

func (h *handle) IsLinked() bool {
	h.fileSystem.mutex.Lock()
	defer h.fileSystem.mutex.Unlock()
	node, _ := h.fileSystem.findInode(h.path)
	return node == h.node
}

func (h *handle) Size() (sizeBytes int64, err error) {
	err = h.runOperation(OperationSize, 0, func() { sizeBytes = int64(len(h.node.content)) })
	return sizeBytes, err
}

func (h *handle) Sync() error { return h.runOperation(OperationSync, 0, h.node.syncContent) }

func (h *handle) Truncate(sizeBytes int64) error {
	return h.runOperation(OperationTruncate, sizeBytes, func() { h.node.resizeContent(int(sizeBytes)) })
}

func (h *handle) Allocate(sizeBytes int64) error {
	startBytes, err := h.Size()
	if err == nil && startBytes < sizeBytes {
		_, err = h.WriteAt(make([]byte, sizeBytes-startBytes), startBytes)
	}
	return err
}

func (h *handle) PunchHole(offset, length int64) error {
	return h.runOperation(OperationTruncate, offset, func() {
		end := min(int(offset+length), len(h.node.content))
		h.node.writeContent(make([]byte, max(end-int(offset), 0)), int(offset))
		h.node.holeStart, h.node.holeEnd = min(int(offset), end), end
	})
}

func (h *handle) StartWriteback(offset, _ int64) error {
	return h.runOperation(OperationWriteback, offset, func() {})
}

func (*handle) DropCache(_, _ int64) {}

func (*handle) BypassCache() {}

func (h *handle) StoreUint64(offset int, value uint64) {
	// A store has no error result: it fails only when its process is already dead.
	_ = h.runOperation(OperationStore, int64(offset), func() {
		h.node.writeContent(binary.NativeEndian.AppendUint64(nil, value), offset)
	})
}

func (h *handle) Close() error {
	h.fileSystem.mutex.Lock()
	defer h.fileSystem.mutex.Unlock()
	if _, isOpen := h.fileSystem.handles[h]; !isOpen {
		return &fs.PathError{Op: "close", Path: h.path, Err: fs.ErrClosed}
	}
	delete(h.fileSystem.handles, h)
	return nil
}

func (h *handle) runOperation(operation Operation, offset int64, action func()) error {
	return h.fileSystem.runOperation(operation, h.path, func() error {
		if _, isOpen := h.fileSystem.handles[h]; !isOpen {
			return fs.ErrClosed
		}
		if offset < 0 {
			return fs.ErrInvalid
		}
		action()
		return nil
	})
}

func (*handle) DisableReadahead() {}

func (h *handle) ReadDirect(destination []byte, offset int64) (int, error) {
	return h.ReadAt(destination, offset)
}
