// Package logging limits the rate of structured log records.
//
// Each call site may write burstCount records per window. One record at the end of the
// window counts the rest. The state is thus bounded by the program's call sites, and a
// flood from one of them hides no other.
package logging

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	burstCount     = 20
	windowDuration = 10 * time.Second
)

// Audit exempts a logger from the limit, as an argument of slog.Logger.With.
var Audit = slog.Bool("audit", true)

// Stats counts the records of a Limiter.
type Stats struct {
	// WarningCount and ErrorCount include suppressed records.
	WarningCount    uint64
	ErrorCount      uint64
	SuppressedCount uint64
}

// Limiter limits the records that reach a handler. It is safe for concurrent use.
type Limiter struct {
	output slog.Handler

	mutex sync.Mutex
	// windows has an entry for each call site whose window is open, by program counter.
	windows map[uintptr]*window
	stats   Stats
}

type window struct {
	timer       *time.Timer
	recordCount int
	// level and message are those of the last record.
	level   slog.Level
	message string
}

// NewLimiter returns a Limiter that writes to output. The caller calls Flush before it exits.
func NewLimiter(output slog.Handler) *Limiter {
	return &Limiter{output: output, windows: map[uintptr]*window{}}
}

// NewLogger returns a logger to which the limit applies.
func (l *Limiter) NewLogger() *slog.Logger { return slog.New(handler{l.output, l}) }

// GetStats returns the current counters.
func (l *Limiter) GetStats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stats
}

// Flush ends all windows and writes their counts.
func (l *Limiter) Flush() {
	l.mutex.Lock()
	windows := l.windows
	l.windows = map[uintptr]*window{}
	l.mutex.Unlock()
	for _, w := range windows {
		w.timer.Stop()
		l.reportSuppressed(w)
	}
}

func (l *Limiter) admitRecord(record *slog.Record) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record.Level >= slog.LevelError {
		l.stats.ErrorCount++
	} else if record.Level >= slog.LevelWarn {
		l.stats.WarningCount++
	}
	callSite := record.PC
	w := l.windows[callSite]
	if w == nil {
		w = &window{}
		w.timer = time.AfterFunc(windowDuration, func() { l.endWindow(callSite, w) })
		l.windows[callSite] = w
	}
	w.level, w.message = record.Level, record.Message
	if w.recordCount++; w.recordCount > burstCount {
		l.stats.SuppressedCount++
		return false
	}
	return true
}

func (l *Limiter) endWindow(callSite uintptr, w *window) {
	l.mutex.Lock()
	isOpen := l.windows[callSite] == w // false after a concurrent Flush
	if isOpen {
		delete(l.windows, callSite)
	}
	l.mutex.Unlock()
	if isOpen {
		l.reportSuppressed(w)
	}
}

func (l *Limiter) reportSuppressed(w *window) {
	if w.recordCount > burstCount {
		slog.New(l.output).Log(context.Background(), w.level, "suppressed repeated log records",
			"suppressed_message", w.message, "suppressed_count", w.recordCount-burstCount)
	}
}

type handler struct {
	slog.Handler
	limiter *Limiter
}

// Handle implements slog.Handler. Debug records are not limited: whoever enables them expects all.
func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelInfo && !h.limiter.admitRecord(&record) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

// WithAttrs implements slog.Handler.
func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	if slices.ContainsFunc(attributes, Audit.Equal) {
		return h.Handler.WithAttrs(attributes)
	}
	return handler{h.Handler.WithAttrs(attributes), h.limiter}
}

// WithGroup implements slog.Handler.
func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.limiter}
}
