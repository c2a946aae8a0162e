package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// offsetResetDelay lets partitions that elect their leaders together share one scan of the consumer groups.
	offsetResetDelay      = 200 * time.Millisecond
	offsetResetRetryDelay = time.Second
)

// offsetResets withholds each report that would end metadata.View.NeedsOffsetReset until the reset has finished.
type offsetResets struct {
	// reports has entries only for groups of the view, as of the last start.
	reports   map[identity.GroupID]metadata.ReportGroup
	start     *sched.Trigger
	isRunning bool
	// lastErr is the outcome of the last reset, until no report waits.
	lastErr error
}

func (c *Controller) startOffsetReset() {
	resets := &c.offsetResets
	maps.DeleteFunc(resets.reports, func(groupID identity.GroupID, report metadata.ReportGroup) bool {
		return !c.view.NeedsReport(report) || !c.view.NeedsOffsetReset(groupID)
	})
	if len(resets.reports) == 0 {
		resets.lastErr = nil
	}
	if resets.isRunning || len(resets.reports) == 0 {
		return
	}
	// A report that arrives during the reset may belong to a later recovery.
	reports := maps.Clone(resets.reports)
	resets.isRunning = true
	c.config.ResetOffsets(slices.Sorted(maps.Keys(reports)), func(finishedIDs []identity.GroupID, err error) {
		if resets.isRunning, resets.lastErr = false, err; c.isClosed {
			return
		}
		if err != nil {
			c.config.Logger.Warn("cannot reset the offsets of consumer groups yet", "partition_count", len(reports), "error", err)
			resets.start.ScheduleAfter(offsetResetRetryDelay)
			return
		}
		for _, groupID := range finishedIDs {
			if resets.reports[groupID] == reports[groupID] {
				delete(resets.reports, groupID)
				c.queueReport(reports[groupID])
			}
		}
		resets.start.ScheduleAfter(offsetResetDelay)
	})
}

// describeOffsetResets returns one sentence of Status.Blockers, or none.
func (s *survey) describeOffsetResets() []string {
	subject := "partitions that refuse appends until the controller has reset the offsets in all shards of " + metadata.CoordinatorTopicName
	if s.offsetResetErr != nil {
		subject += fmt.Sprintf(" (last attempt: %v)", s.offsetResetErr)
	}
	return s.resetting.describe(subject)
}
