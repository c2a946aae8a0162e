package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// exitTimeout limits the time in which a node that has stopped serving closes its connections and files.
const exitTimeout = 30 * time.Second

var errExitTimeout = fmt.Errorf("the node has not closed within %s, so it exits as in a crash; a disk operation may hang", exitTimeout)

// exitWatchdog abandons an exit that hangs. The data directory tolerates a crash at any point.
type exitWatchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// runWithExitWatchdog returns the result of run, or errExitTimeout while run is still running.
func runWithExitWatchdog(run func(exitWatchdog) error) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	results := make(chan error, 1)
	go func() { results <- run(exitWatchdog{ctx: ctx, cancel: cancel}) }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startTimeout starts exitTimeout. The error of the earliest timeout wraps its exitCause, which may be nil.
func (w exitWatchdog) startTimeout(exitCause error) {
	go func() {
		if wakeup.Sleep(w.ctx, exitTimeout) {
			w.cancel(errors.Join(exitCause, errExitTimeout))
		}
	}()
}

// startTimeoutAfter starts exitTimeout when delay has passed since the end of exitCtx.
func (w exitWatchdog) startTimeoutAfter(exitCtx context.Context, delay time.Duration) {
	context.AfterFunc(exitCtx, func() {
		if wakeup.Sleep(w.ctx, delay) {
			w.startTimeout(nil)
		}
	})
}
