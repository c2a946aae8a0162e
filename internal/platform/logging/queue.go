package logging

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// Beyond maxQueuedBytes, records are dropped. Audit records have as much again, and then wait.
	maxQueuedBytes = 2 << 20
	// While the output keeps up, a record is written before its caller continues, so a crash loses none.
	writeTimeout = 20 * time.Millisecond
	flushTimeout = time.Second
)

// Queue writes to an output that may block or fail, without stopping its callers. It is safe for concurrent use.
type Queue struct {
	output io.Writer
	logger *slog.Logger

	mutex    sync.Mutex
	hasSpace sync.Cond
	// A goroutine writes the first element while records is not empty.
	records      []queuedRecord
	sizeBytes    int
	droppedCount int
}

type queuedRecord struct {
	line    []byte
	written chan struct{}
}

// NewQueue returns a Queue whose logger formats records with the results of newHandler.
func NewQueue(output io.Writer, newHandler func(io.Writer) slog.Handler) *Queue {
	q := &Queue{output: output}
	q.hasSpace.L = &q.mutex
	q.logger = slog.New(auditRouter{newHandler(droppingWriter{q}), allLevelsHandler{newHandler(q)}})
	return q
}

// GetLogger returns a logger that blocks only for an audit record, and only if the queue is full of those.
func (q *Queue) GetLogger() *slog.Logger { return q.logger }

// Write never drops line, and waits at most flushTimeout for the output once line is queued.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	for q.sizeBytes >= 2*maxQueuedBytes {
		q.hasSpace.Wait()
	}
	written := q.enqueueLine(line)
	q.mutex.Unlock()
	waitForWrite(written, flushTimeout)
	return len(line), nil
}

// Flush waits at most flushTimeout until the queued records are written.
func (q *Queue) Flush() {
	q.mutex.Lock()
	written := q.enqueueLine(nil)
	q.mutex.Unlock()
	waitForWrite(written, flushTimeout)
}

// enqueueLine requires q.mutex.
func (q *Queue) enqueueLine(line []byte) (written chan struct{}) {
	written = make(chan struct{})
	q.sizeBytes += len(line)
	if q.records = append(q.records, queuedRecord{bytes.Clone(line), written}); len(q.records) == 1 {
		go q.writeRecords(q.records[0])
	}
	return written
}

func (q *Queue) writeRecords(record queuedRecord) {
	for {
		_, _ = q.output.Write(record.line) // no other output could report the error
		q.mutex.Lock()
		close(record.written)
		q.sizeBytes -= len(record.line)
		q.hasSpace.Broadcast()
		if q.records = q.records[1:]; len(q.records) == 0 {
			break
		}
		record = q.records[0]
		q.mutex.Unlock()
	}
	droppedCount := q.droppedCount
	q.records, q.droppedCount = nil, 0
	q.mutex.Unlock()
	if droppedCount > 0 {
		q.logger.Error("dropped log records, because the output was blocked", "dropped_count", droppedCount)
	}
}

func waitForWrite(written chan struct{}, timeout time.Duration) {
	select {
	case <-written:
	case <-time.After(timeout):
	}
}

// droppingWriter waits for no earlier record, and drops a line if the queue is full.
type droppingWriter struct{ queue *Queue }

func (w droppingWriter) Write(line []byte) (int, error) {
	q := w.queue
	q.mutex.Lock()
	if q.sizeBytes >= maxQueuedBytes {
		q.droppedCount++
		q.mutex.Unlock()
		return len(line), nil
	}
	wasEmpty := len(q.records) == 0
	written := q.enqueueLine(line)
	q.mutex.Unlock()
	if wasEmpty {
		waitForWrite(written, writeTimeout)
	}
	return len(line), nil
}

// auditRouter switches to auditHandler at the attribute Audit.
type auditRouter struct {
	slog.Handler
	auditHandler slog.Handler
}

// WithAttrs implements slog.Handler.
func (r auditRouter) WithAttrs(attributes []slog.Attr) slog.Handler {
	if slices.ContainsFunc(attributes, Audit.Equal) {
		return r.auditHandler.WithAttrs(attributes)
	}
	return auditRouter{r.Handler.WithAttrs(attributes), r.auditHandler.WithAttrs(attributes)}
}

// WithGroup implements slog.Handler.
func (r auditRouter) WithGroup(name string) slog.Handler {
	return auditRouter{r.Handler.WithGroup(name), r.auditHandler.WithGroup(name)}
}

// allLevelsHandler ignores the minimum level of its Handler.
type allLevelsHandler struct{ slog.Handler }

// Enabled implements slog.Handler.
func (allLevelsHandler) Enabled(context.Context, slog.Level) bool { return true }

// WithAttrs implements slog.Handler.
func (h allLevelsHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return allLevelsHandler{h.Handler.WithAttrs(attributes)}
}

// WithGroup implements slog.Handler.
func (h allLevelsHandler) WithGroup(name string) slog.Handler {
	return allLevelsHandler{h.Handler.WithGroup(name)}
}
