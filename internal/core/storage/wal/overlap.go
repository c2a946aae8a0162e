package wal

import (
	"cmp"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// overlappedWrites lets the caller fill one half of memory while the other is written.
type overlappedWrites struct {
	file   vfs.File
	memory []byte // has a capacity of at least two pages
	// halfIndex selects the result of the last takeBuffer. waits has the running write of each half, or nil.
	halfIndex int
	waits     [2]func() error
	err       error // the first failure
}

// takeBuffer returns an empty buffer of whole pages. The caller checks err before it starts another write.
func (w *overlappedWrites) takeBuffer() []byte {
	w.halfIndex ^= 1
	w.awaitWrite(w.halfIndex)
	halfBytes := cap(w.memory) / 2 &^ (vfs.PageBytes - 1)
	start := w.halfIndex * halfBytes
	return w.memory[start : start : start+halfBytes]
}

// startWrite takes the filled result of the last takeBuffer.
func (w *overlappedWrites) startWrite(buffer []byte, offset int64) {
	w.waits[w.halfIndex] = vfs.StartWrite(w.file, buffer, offset)
}

// finish waits for all writes, the earlier one first.
func (w *overlappedWrites) finish() error {
	w.awaitWrite(w.halfIndex ^ 1)
	w.awaitWrite(w.halfIndex)
	return w.err
}

func (w *overlappedWrites) awaitWrite(halfIndex int) {
	if wait := w.waits[halfIndex]; wait != nil {
		w.waits[halfIndex], w.err = nil, cmp.Or(w.err, wait())
	}
}
