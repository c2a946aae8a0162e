package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// outputBytes is the largest frame that takes a single write system call, and that
// the event loop copies itself.
const outputBytes = 1 << 20

// writer commits flushed buffers. It belongs to the event loop and runs one operation at a
// time. An operation on the blocking queue owns fileState until it has completed.
type writer struct {
	config    Config
	allocator *allocator
	async     vfs.AsyncWriter
	blocking  *vfs.QueueWriter
	// trigger runs startOperation after the tasks that are queued, whose flushes so join the frame.
	trigger *sched.Trigger

	fileState

	queuedBuffers     [][]byte // the caller bounds them, from GetEnd and OnDurable
	replayStart       Position
	end               Position // durable
	oversizedEnd      Position // see Log.ShrinkFiles
	fullSpan          FileSpan // that of fullFiles after the last operation
	isShrinkRequested bool
	isBusy            bool // an operation is running, or waits for its retry
	hasFailed         bool
	isClosed          bool
	stats             Stats
}

type fileState struct {
	fullFiles       []usedFile // unreleased files before file, oldest first
	file            *logFile
	fileStartTime   time.Time // when this process began to write to file
	output          []byte
	overflow        []byte // nil until a frame exceeds output
	isNextRequested bool
}

func newWriter(config Config, history *History, allocator *allocator) *writer {
	w := &writer{
		config:      config,
		allocator:   allocator,
		blocking:    vfs.NewQueueWriter(config.Loop, config.Scheduler.NewQueue("wal-writer")),
		end:         history.GetEnd(),
		replayStart: history.lastFrame.replayStart,
		fileState: fileState{
			fileStartTime: config.Loop.Now(),
			output:        make([]byte, min(outputBytes, (config.FileBytes/vfs.PageBytes+2)*vfs.PageBytes)),
		},
	}
	w.async = config.FS.NewAsyncWriter(config.Loop, w.blocking)
	w.trigger = sched.NewTrigger(config.Loop, w.startOperation)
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
	w.queuedBuffers = [][]byte{records}
	return w.commitSynchronously()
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
	unsyncedBytes := history.lastFrame.getFrameBytes()
	if history.isLastFrameSynced {
		unsyncedBytes = 0 // under copy-on-write, a rewrite may need more space than a full disk has
	}
	if err := w.file.resumeAfterFrame(history.tailOffset, unsyncedBytes); err != nil {
		return err
	}
	if w.file.isQuarterUsed() {
		// The rate is unknown, and a restart alone must not enlarge the next file.
		w.fileStartTime = w.fileStartTime.Add(-minFileLifetime / 4)
	}
	return nil
}

// startOperation starts what is due, unless an operation is running.
func (w *writer) startOperation() {
	if w.isIdle() && w.isShrinkRequested {
		w.shrinkFiles()
	}
	if w.isIdle() && w.needsFrame() {
		w.startCommit()
	}
}

func (w *writer) isIdle() bool { return !w.isBusy && !w.hasFailed && !w.isClosed }

func (w *writer) needsFrame() bool {
	return len(w.queuedBuffers) > 0 || w.canRecycleFile(w.replayStart)
}

func (w *writer) finishOperation() {
	w.isBusy, w.fullSpan = false, FileSpan{}
	for _, file := range w.fullFiles {
		w.fullSpan = FileSpan{SizeBytes: w.fullSpan.SizeBytes + file.sizeBytes, End: file.end}
	}
	if w.needsFrame() || w.isShrinkRequested {
		w.trigger.Schedule()
	}
}

func (w *writer) reportFailure(err error) {
	w.hasFailed = true
	w.config.OnFailure(err)
}

func (w *writer) startCommit() {
	next := w.takeFrame()
	done := func(serviceTime time.Duration, err error) { w.finishCommit(next, serviceTime, err) }
	w.isBusy = true
	if w.file.fitsOneWrite(next, w.output) {
		data, offset, _ := w.file.prepareLastWrite(next, w.output, nil) // there is no earlier write to fail
		w.async.StartSyncedWrite(w.file.File, data, offset, done)
	} else {
		w.async.StartOperation(func() error { return w.writeFrame(next) }, done)
	}
}

// commitSynchronously is for the times before the loop uses the log, and after.
func (w *writer) commitSynchronously() error {
	next, startTime := w.takeFrame(), w.config.Loop.Now()
	err := w.writeFrame(next)
	if err == nil {
		w.recordCommit(next, w.config.Loop.Now().Sub(startTime))
	}
	return err
}

func (w *writer) takeFrame() *frame {
	header := frameHeader{position: w.end, bootID: w.config.BootID, version: formatVersion}
	for _, part := range w.queuedBuffers {
		header.payloadBytes += uint64(len(part))
	}
	// The caller may release bytes that it has not flushed yet.
	header.replayStart = min(w.replayStart, header.getEnd())
	next := &frame{frameHeader: header, payload: w.queuedBuffers}
	w.queuedBuffers = nil
	return next
}

// writeFrame blocks until next is durable.
func (w *writer) writeFrame(next *frame) error {
	if !w.file.hasSpace(next.getFrameBytes()) {
		if err := w.switchFile(); err != nil {
			return err
		}
	}
	if w.overflow == nil && !w.file.fitsBuffer(next, w.output) {
		w.overflow = make([]byte, len(w.output))
	}
	data, offset, err := w.file.prepareLastWrite(next, w.output, w.overflow)
	if err != nil {
		return err
	}
	return vfs.WriteSynced(w.file, data, offset)
}

func (w *writer) finishCommit(written *frame, serviceTime time.Duration, err error) {
	switch {
	case vfs.IsNoSpace(err):
		// The next frame has the same position and is no shorter, so it covers
		// whatever the failed write has left.
		w.queuedBuffers = slices.Concat(written.payload, w.queuedBuffers)
		w.waitForSpace()
	case err != nil:
		w.reportFailure(fmt.Errorf("commit WAL frame at position %d: %w", w.end, err))
	default:
		w.recordCommit(written, serviceTime)
		w.config.OnDurable(w.end)
		w.updateAllocator(written.replayStart)
		w.finishOperation()
	}
}

func (w *writer) recordCommit(written *frame, serviceTime time.Duration) {
	if !w.file.hasSpace(written.getFrameBytes()) {
		w.stats.AllocatingSyncCount++
	}
	w.file.finishFrame(written)
	w.end = written.getEnd()
	w.stats.SyncCount++
	w.stats.SyncDuration += serviceTime
	w.stats.WrittenBytes += written.getFrameBytes()
}

// updateAllocator follows a frame that has made replayStart durable.
func (w *writer) updateAllocator(replayStart Position) {
	for w.canRecycleFile(replayStart) {
		w.allocator.recycleFile(w.fullFiles[0].id)
		w.fullFiles = w.fullFiles[1:]
	}
	// Waiting until a quarter is used keeps an idle log from preparing a file.
	if !w.isNextRequested && w.file.isQuarterUsed() {
		w.isNextRequested = true
		expectedLifetime := 4 * w.config.Loop.Now().Sub(w.fileStartTime)
		w.allocator.requestSuccessor(w.file.sizeBytes, expectedLifetime)
	}
}

func (w *writer) waitForSpace() {
	delay := fullDiskRetryDelay
	w.blocking.StartOperation(func() error {
		if w.config.ReclaimSpace != nil && w.config.ReclaimSpace() {
			delay = 0
		}
		return nil
	}, func(time.Duration, error) { w.config.Loop.PostAfter(delay, w.finishOperation) })
}

func (w *writer) canRecycleFile(replayStart Position) bool {
	return len(w.fullFiles) > 0 && w.fullFiles[0].end <= replayStart
}

// switchFile moves to the next file if it is ready. Otherwise the current file
// grows, which is slower than overwriting but faster than waiting.
func (w *writer) switchFile() error {
	next := w.allocator.takeFile()
	if next == nil {
		return nil
	}
	previous := w.file
	w.fullFiles = append(w.fullFiles, usedFile{id: previous.id, end: w.end, sizeBytes: previous.sizeBytes, usedBytes: previous.offset})
	w.file, w.fileStartTime, w.isNextRequested = next, w.config.Loop.Now(), false
	if previous.hasUnfinishedFrame {
		// Replay would otherwise find two frames for one position. The cause is not
		// wrapped, because no retry may skip this step.
		if err := previous.shrinkTo(previous.offset); err != nil {
			return errors.Join(errors.New("discard a failed frame: "+err.Error()), previous.Close())
		}
	}
	return previous.Close()
}

func (w *writer) close() error {
	w.isClosed = true
	w.async.Close()
	if w.file == nil {
		return nil
	}
	if !w.hasFailed && len(w.queuedBuffers) > 0 {
		if err := w.commitSynchronously(); err != nil && !vfs.IsNoSpace(err) {
			w.reportFailure(fmt.Errorf("commit the last WAL frame: %w", err))
		}
	}
	return w.file.Close()
}
