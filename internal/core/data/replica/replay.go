package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

const (
	// maxReplayUnwrittenBytes times Config.BufferScale is the write backlog from which no further replica
	// applies its stored entries. Without it a restart would hold its whole WAL in memory twice.
	maxReplayUnwrittenBytes = 16 << 20
	replayPollInterval      = 2 * time.Millisecond
)

// queueReplay withholds a replica that has just been opened from iterations, until
// there is room for its committed entries. It still accepts messages.
func (r *replica) queueReplay() {
	r.isReady = true
	r.host.replayQueue.PushBack(r)
}

func (h *Host) resumeReplays(now time.Time) {
	for h.replayQueue.Len() > 0 {
		// Without disk space the backlog may never shrink, and reads must work all the same.
		if h.config.GetWriteBacklogBytes() >= int64(h.config.BufferScale)*maxReplayUnwrittenBytes && !h.config.Store.IsExhausted() {
			for r := range h.replayQueue.Iter() {
				r.abandonRequests(errcode.ErrNotLeader)
			}
			h.iteration.ScheduleAfter(replayPollInterval)
			return
		}
		r := h.replayQueue.PopFront()
		if r.isReady = false; !r.isClosed {
			r.process(now)
			h.tail.evictEntries(now, false)
		}
	}
}
