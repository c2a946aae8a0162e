package vfs

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// Completion receives the result of an operation on the event loop. serviceTime excludes
// the waits before the operation started and after it ended.
type Completion func(serviceTime time.Duration, err error)

// AsyncWriter makes writes durable for an event loop, one at a time, and never blocks it.
type AsyncWriter interface {
	// StartSyncedWrite starts a WriteSynced. The caller must not change data or close file before done.
	StartSyncedWrite(file File, data []byte, offset int64, done Completion)
	// StartOperation starts a commit that needs more than one write. operation may block.
	StartOperation(operation func() error, done Completion)
	// Close waits for the running write and calls its Completion. The loop must have stopped.
	Close()
}

// WriteSynced writes data at offset and syncs file.
func WriteSynced(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// BackgroundWriter is a File that has a thread for StartWrites.
type BackgroundWriter interface {
	StartWrites(write func() error) (wait func() error)
}

// StartWrites runs write, which writes to file, beside the caller. The caller must call wait once.
// For a file that is no BackgroundWriter, write runs within wait.
func StartWrites(file File, write func() error) (wait func() error) {
	if background, canOverlap := file.(BackgroundWriter); canOverlap {
		return background.StartWrites(write)
	}
	return write
}

// QueueWriter is the AsyncWriter for any File. It blocks a queue in place of the loop.
type QueueWriter struct {
	loop, queue sched.Queue

	done Completion // nil unless an operation is running
	// queue sets these before it posts to the loop.
	serviceTime time.Duration
	err         error
}

// NewQueueWriter returns a writer that owns queue.
func NewQueueWriter(loop, queue sched.Queue) *QueueWriter {
	return &QueueWriter{loop: loop, queue: queue}
}

// StartSyncedWrite implements AsyncWriter.
func (w *QueueWriter) StartSyncedWrite(file File, data []byte, offset int64, done Completion) {
	w.StartOperation(func() error { return WriteSynced(file, data, offset) }, done)
}

// StartOperation is StartSyncedWrite for any blocking operation.
func (w *QueueWriter) StartOperation(operation func() error, done Completion) {
	w.done = done
	w.queue.Post(func() {
		startTime := w.queue.Now()
		w.err = operation()
		w.serviceTime = w.queue.Now().Sub(startTime)
		w.loop.Post(w.reportResult)
	})
}

// Close implements AsyncWriter.
func (w *QueueWriter) Close() {
	w.queue.Close()
	w.reportResult()
}

func (w *QueueWriter) reportResult() {
	if done := w.done; done != nil {
		w.done = nil
		done(w.serviceTime, w.err)
	}
}
