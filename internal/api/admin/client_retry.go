package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
	// answerLifetime is how long the last answer of a node counts as the current state.
	answerLifetime = 5 * time.Second
	// joinTimeout is how long a refusal is retried if a node that was just started
	// would resolve it by joining.
	joinTimeout = 5 * time.Second
)

// Progress describes an operation that has not finished.
type Progress struct {
	// Summary is one line about what remains.
	Summary string
	// CompletedCount of TotalCount steps are done. TotalCount is 0 if it is unknown.
	CompletedCount, TotalCount int
	// Copy is zero unless the operation waits for moves.
	Copy CopyProgress
	// Blockers are the causes that the controller reports.
	Blockers []string
}

// pendingError is the result of a poll whose condition does not hold yet.
type pendingError struct{ Progress }

func (e *pendingError) Error() string {
	return strings.Join(append([]string{e.Summary}, e.Blockers...), "; ")
}

// IncompleteError reports an operation whose context ended. A change that the cluster
// has accepted continues without the client.
type IncompleteError struct {
	// Progress is the last known state of the operation.
	Progress Progress

	contextErr, attemptErr error
}

// IsTimeout reports whether the context reached its deadline, as opposed to being canceled.
func (e *IncompleteError) IsTimeout() bool { return errors.Is(e.contextErr, context.DeadlineExceeded) }

func (e *IncompleteError) Error() string {
	if e.IsTimeout() {
		return fmt.Sprintf("timed out: %v", e.attemptErr)
	}
	return fmt.Sprintf("interrupted: %v", e.attemptErr)
}

// Unwrap returns the errors of the context and of the last attempt.
func (e *IncompleteError) Unwrap() []error { return []error{e.contextErr, e.attemptErr} }

// retry repeats attempt while it returns a retryable error or a pendingError.
func (c *Client) retry(ctx context.Context, attempt func() error) error {
	var incomplete IncompleteError
	var lastAnswerTime time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		progress, isRetryable := getProgress(err)
		if !isRetryable {
			return err
		}
		// While some node answers, its answer says more about the cause than an attempt
		// that reached a dead node or that ctx aborted.
		if !errors.Is(err, ErrUnreachable) {
			lastAnswerTime = time.Now()
			incomplete.Progress, incomplete.attemptErr = progress, err
		} else if time.Since(lastAnswerTime) > answerLifetime {
			incomplete.Progress, incomplete.attemptErr = progress, err
		}
		if c.config.OnProgress != nil {
			c.config.OnProgress(incomplete.Progress)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			incomplete.contextErr = ctx.Err()
			return &incomplete
		}
	}
}

func getProgress(err error) (progress Progress, isRetryable bool) {
	if pending, isPending := errors.AsType[*pendingError](err); isPending {
		return pending.Progress, true
	}
	if errcode.IsRetryable(err) {
		return Progress{Summary: err.Error()}, true
	}
	return Progress{}, false
}

// gracePeriod is a bounded wait for something that may never happen.
type gracePeriod struct {
	duration time.Duration
	endTime  time.Time // zero until the first call of isActive
}

// isActive starts the period at its first call. The period takes at most half of the
// time that ctx has left, so that the operation can still finish after it.
func (g *gracePeriod) isActive(ctx context.Context) bool {
	now := time.Now()
	if g.endTime.IsZero() {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			g.duration = min(g.duration, deadline.Sub(now)/2)
		}
		g.endTime = now.Add(g.duration)
	}
	return now.Before(g.endTime)
}

// stepCounter derives progress from the number of remaining steps. The total is the
// highest number so far.
type stepCounter struct{ totalCount int }

func (s *stepCounter) reportPending(remainingCount int, summary string, blockers []string) *pendingError {
	s.totalCount = max(s.totalCount, remainingCount)
	return &pendingError{Progress{Summary: summary, CompletedCount: s.totalCount - remainingCount, TotalCount: s.totalCount, Blockers: blockers}}
}
