package repair

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// maxHungTasks bounds the threads, descriptors and buffers that one timeoutRunner holds if all reads of a disk hang.
const maxHungTasks = 16

var errTaskTimeout = fmt.Errorf("a disk operation has not returned within %s: %w", sched.HungReadTimeout, errcode.ErrUnavailable)

// timeoutRunner lets a sequential pass over many files continue beside a hung read.
type timeoutRunner struct {
	service       *Service
	hungTaskCount int
}

// isAtLimit reports whether the caller must postpone runTask.
func (r *timeoutRunner) isAtLimit() bool { return r.hungTaskCount >= maxHungTasks }

// runTask is runOnDisk, but passes errTaskTimeout to done once work has run for sched.HungReadTimeout.
// In that case work continues, and its result is discarded. Time in the queue does not count.
func (r *timeoutRunner) runTask(work func() error, done func(error)) {
	var timer sched.Timer
	hasTimedOut := false
	r.service.runOnDisk(func() error {
		timer = r.service.config.Loop.PostAfter(sched.HungReadTimeout, func() {
			if !r.service.isClosed {
				hasTimedOut = true
				r.hungTaskCount++
				done(errTaskTimeout)
			}
		})
		return work()
	}, func(err error) {
		if hasTimedOut {
			r.hungTaskCount--
			return
		}
		timer.Stop()
		done(err)
	})
}
