package kafka

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// minLookupWakeDelay and lookupWakeDelayPerConnection combine the lookups that one visit of all connections announces.
const (
	minLookupWakeDelay           = 500 * time.Microsecond
	lookupWakeDelayPerConnection = time.Microsecond
)

// offsetLookups has the last offset lookup of any client with clientprofile.Profile.LooksUpOnOtherConnection. Nothing
// links the connections of one client, so it concerns the polls of all of them. It is safe for concurrent use.
type offsetLookups struct {
	lastUnixNanos atomic.Int64
	isWakePending atomic.Bool
}

// recordOffsetLookup follows a ListOffsets or OffsetForLeaderEpoch response. It runs on the strand.
func (c *connection) recordOffsetLookup() {
	s, now := c.server, time.Now()
	if !c.handover.GetProfile().LooksUpOnOtherConnection {
		c.handover.Poller.RecordLookup(now)
		return
	}
	s.offsetLookups.lastUnixNanos.Store(now.UnixNano())
	s.scheduleShortPolls()
}

// scheduleShortPolls makes the polls in progress call getShortDeadline again.
func (s *Server) scheduleShortPolls() {
	if !s.offsetLookups.isWakePending.Swap(true) {
		s.core.loop.PostAfter(minLookupWakeDelay+time.Duration(s.shards.countConnections())*lookupWakeDelayPerConnection, s.shortenPolls)
	}
}

func (s *Server) shortenPolls() {
	s.offsetLookups.isWakePending.Store(false)
	s.shards.startVisit(func(c *connection) {
		if c.pipeline.callCount > 0 && !c.getShortDeadline().IsZero() {
			c.writer.Wake()
		}
	})
}

// getShortDeadline returns when the current poll must end, because its client may have a partition to add, or zero.
func (c *connection) getShortDeadline() time.Time {
	poller := &c.handover.Poller
	if !c.handover.GetProfile().LooksUpOnOtherConnection {
		return poller.GetShortDeadline()
	}
	poller.RecordLookup(time.Unix(0, c.server.offsetLookups.lastUnixNanos.Load()))
	return sched.GetEarlier(poller.GetShortDeadline(), c.server.leaderChanges.successions.GetPollDeadline(poller.GetStartTime()))
}
