package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// outputBytes is the largest frame that takes a single write system call.
const outputBytes = 1 << 20

// writer commits flushed buffers on its own queue.
type writer struct {
	config     Config
	queue      sched.Queue
	commitTask func() // w.commitQueued, allocated once
	allocator  *allocator

	// The queue owns these fields.
	fullFiles       []usedFile // unreleased files before file, oldest first
	file            *logFile
	fileStartTime   time.Time // when this process began to write to file
	output          []byte
	isNextRequested bool
	hasFailed       bool

	mutex         sync.Mutex
	queuedBuffers [][]byte // the caller bounds them, from GetEnd and OnDurable
	replayStart   Position
	end           Position // durable; only the queue changes it
	oversizedEnd  Position // see Log.ShrinkFiles
	isScheduled   bool
	stats         Stats
}

func newWriter(config Config, history *History, allocator *allocator) *writer {
	w := &writer{
		config:      config,
		queue:       config.Scheduler.NewQueue("wal-writer"),
		allocator:   allocator,
		output:      make([]byte, min(outputBytes, (config.FileBytes/vfs.PageBytes+2)*vfs.PageBytes)),
		end:         history.GetEnd(),
		replayStart: history.lastFrame.replayStart,
	}
	w.commitTask, w.fileStartTime = w.commitQueued, w.queue.Now()
	return w
}

// writeStartFrame runs before the first task. The frame always goes to the file of
// the last replayed frame, so that no release can separate the two before a later
// frame exists, which History.Reaches relies on.
func (w *writer) writeStartFrame(history *History, records []byte) error {
	if err := w.allocator.adoptUnusedFiles(history.unusedFiles); err != nil {
		return err
	}
	if err := w.openLastFile(history); err != nil {
		return err
	}
	if err := w.config.FS.SyncDirectory(w.config.Directory); err != nil {
		return err
	}
	return w.writeFrame([][]byte{records}, w.replayStart)
}

func (w *writer) openLastFile(history *History) (err error) {
	lastIndex := len(history.usedFiles) - 1
	if lastIndex < 0 {
		if w.file, err = w.allocator.openNewFile(); err != nil {
			return err
		}
		return w.file.appendZeros(max(w.file.sizeBytes, w.config.getMinFileBytes()))
	}
	w.fullFiles = slices.Clone(history.usedFiles[:lastIndex])
	if w.file, err = openLogFile(w.config.FS, w.config.Directory, history.usedFiles[lastIndex].id); err != nil {
		return err
	}
	if err := w.file.resumeAfterFrame(history.tailOffset, history.lastFrame.getFrameBytes()); err != nil {
		return err
	}
	if w.file.isQuarterUsed() {
		// The rate is unknown, and a restart alone must not enlarge the next file.
		w.fileStartTime = w.fileStartTime.Add(-minFileLifetime / 4)
	}
	return nil
}

func (w *writer) queueBuffers(buffers [][]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queuedBuffers = append(w.queuedBuffers, buffers...)
	w.scheduleCommit()
}

func (w *writer) queueRelease(start Position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if start > w.replayStart {
		w.replayStart = start
		w.scheduleCommit()
	}
}

// scheduleCommit requires the mutex.
func (w *writer) scheduleCommit() {
	if !w.isScheduled {
		w.isScheduled = true
		w.queue.Post(w.commitTask)
	}
}

func (w *writer) commitQueued() {
	w.mutex.Lock()
	payload, replayStart := w.queuedBuffers, w.replayStart
	w.queuedBuffers, w.isScheduled = nil, false
	w.mutex.Unlock()

	if w.hasFailed || (len(payload) == 0 && !w.canRecycleFile(replayStart)) {
		return
	}
	if err := w.writeFrame(payload, replayStart); vfs.IsNoSpace(err) {
		w.retryCommit(payload)
		return
	} else if err != nil {
		w.hasFailed = true
		w.config.OnFailure(fmt.Errorf("commit WAL frame at position %d: %w", w.end, err))
		return
	}
	w.config.OnDurable(w.end)
	for w.canRecycleFile(replayStart) {
		w.allocator.recycleFile(w.fullFiles[0].id)
		w.fullFiles = w.fullFiles[1:]
	}
	// Waiting until a quarter is used keeps an idle log from preparing a file.
	if !w.isNextRequested && w.file.isQuarterUsed() {
		w.isNextRequested = true
		expectedLifetime := 4 * w.queue.Now().Sub(w.fileStartTime)
		w.allocator.requestSuccessor(w.file.sizeBytes, expectedLifetime)
	}
}

// retryCommit puts payload back at the front of the queue. The next frame has the same
// position and is no shorter, so it covers whatever the failed write has left.
func (w *writer) retryCommit(payload [][]byte) {
	delay := fullDiskRetryDelay
	if w.config.ReclaimSpace != nil && w.config.ReclaimSpace() {
		delay = 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queuedBuffers = slices.Concat(payload, w.queuedBuffers)
	if !w.isScheduled {
		w.isScheduled = true
		w.queue.PostAfter(delay, w.commitTask)
	}
}

func (w *writer) canRecycleFile(replayStart Position) bool {
	return len(w.fullFiles) > 0 && w.fullFiles[0].end <= replayStart
}

func (w *writer) writeFrame(payload [][]byte, replayStart Position) error {
	startTime := w.queue.Now()
	header := frameHeader{position: w.end, bootID: w.config.BootID, version: formatVersion}
	for _, part := range payload {
		header.payloadBytes += uint64(len(part))
		header.payloadChecksum = codec.ExtendChecksum(header.payloadChecksum, part)
	}
	// The caller may release bytes that it has not flushed yet.
	header.replayStart = min(replayStart, header.getEnd())

	if !w.file.hasSpace(header.getFrameBytes()) {
		if err := w.switchFile(); err != nil {
			return err
		}
	}
	isAllocating := !w.file.hasSpace(header.getFrameBytes())
	if err := w.file.appendFrame(w.output, header, payload); err != nil {
		return err
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.end = header.getEnd()
	w.stats.SyncCount++
	w.stats.SyncDuration += w.queue.Now().Sub(startTime)
	w.stats.WrittenBytes += header.getFrameBytes()
	if isAllocating {
		w.stats.AllocatingSyncCount++
	}
	return nil
}

// switchFile moves to the next file if it is ready. Otherwise the current file
// grows, which is slower than overwriting but faster than waiting.
func (w *writer) switchFile() error {
	next := w.allocator.takeFile()
	if next == nil {
		return nil
	}
	previous := w.file
	w.fullFiles = append(w.fullFiles, usedFile{id: previous.id, end: w.end, sizeBytes: previous.sizeBytes})
	w.file, w.fileStartTime, w.isNextRequested = next, w.queue.Now(), false
	if previous.hasFailedFrame {
		// Replay would otherwise find two frames for one position. The cause is not
		// wrapped, because no retry may skip this step.
		if err := previous.shrinkTo(previous.offset); err != nil {
			return errors.Join(errors.New("discard a failed frame: "+err.Error()), previous.Close())
		}
	}
	return previous.Close()
}

func (w *writer) getEnd() Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.end
}

func (w *writer) getStats() Stats {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stats
}

func (w *writer) close() error {
	w.queue.Close()
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}
