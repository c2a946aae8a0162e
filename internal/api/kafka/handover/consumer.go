package handover

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// RefreshDelay exceeds the time in which a node transfers all its leaders and the others learn of it.
	RefreshDelay = 100 * time.Millisecond
	// A poll may lack a partition whose offset its client has looked up from lookupLeadTime before the poll's
	// start to lookupLagTime after it. The latter covers the setup of a connection for the lookup.
	lookupLeadTime = 50 * time.Millisecond
	lookupLagTime  = 250 * time.Millisecond
	// Such a poll ends after firstShortWait, which doubles with each of up to maxShortPollCount polls in a row.
	firstShortWait    = time.Millisecond
	maxShortPollCount = 8
	// minCommitPause is the time for which the Java client's heartbeat thread leaves a response unread.
	minCommitPause = 100 * time.Millisecond
)

// Poller is the state of a connection's Fetch requests.
type Poller struct {
	isFollowed, isForwarded bool
	// refreshTime is zero while no partition is forwarded under clientprofile.FetchRefreshed.
	refreshTime time.Time

	startTime, lookupTime time.Time
	// shortDeadline is zero unless a lookup has shortened the current poll.
	shortDeadline  time.Time
	shortPollCount int
	// lastShortDeadline is that of the last poll that shortPollCount includes.
	lastShortDeadline time.Time
}

// StartPoll takes the start of each Fetch request.
func (p *Poller) StartPoll(startTime time.Time) {
	if !p.shortDeadline.IsZero() && !startTime.Before(p.shortDeadline) {
		p.shortPollCount, p.lastShortDeadline = p.shortPollCount+1, p.shortDeadline
	}
	if startTime.Sub(p.lastShortDeadline) > lookupLagTime {
		p.shortPollCount = 0
	}
	p.startTime, p.shortDeadline = startTime, time.Time{}
}

// GetStartTime returns the argument of the last StartPoll.
func (p *Poller) GetStartTime() time.Time { return p.startTime }

// RecordLookup takes the time of a ListOffsets or OffsetForLeaderEpoch response that the client may have received. A
// consumer adds a partition to its requests after such a response, but only once the poll in progress has ended.
func (p *Poller) RecordLookup(lookupTime time.Time) {
	if lookupTime.After(p.lookupTime) {
		p.lookupTime = lookupTime
	}
}

// GetShortDeadline returns when the current poll must end for a lookup, or zero.
func (p *Poller) GetShortDeadline() time.Time {
	lag := p.lookupTime.Sub(p.startTime)
	if p.shortDeadline.IsZero() && -lookupLeadTime < lag && lag < lookupLagTime && p.shortPollCount < maxShortPollCount {
		p.shortDeadline = p.startTime.Add(max(lag, 0) + firstShortWait<<p.shortPollCount)
	}
	return p.shortDeadline
}

// RecordRequest takes each request in the order of arrival, and reports whether it must end the long poll before it.
// A consumer that moves asks for metadata and offsets on the connections on which it polls.
func (p *Poller) RecordRequest(key kmsg.Key) (endsLongPoll bool) {
	if key == kmsg.Produce {
		return false
	}
	p.isFollowed = key != kmsg.Fetch
	return p.isFollowed
}

// IsFollowed reports whether the last Fetch request delays a request of another API.
func (p *Poller) IsFollowed() bool { return p.isFollowed }

// RecordForwarding notes a request with clientprofile.FetchForwarded, whose client moves only after a disconnect.
func (p *Poller) RecordForwarding() { p.isForwarded = true }

// IsForwarded reports whether RecordForwarding was called.
func (p *Poller) IsForwarded() bool { return p.isForwarded }

// GetRefreshTime returns when PlanRefresh next asks for a refusal, or zero.
func (p *Poller) GetRefreshTime() time.Time { return p.refreshTime }

// PlanRefresh implements clientprofile.FetchRefreshed for a request that started at startTime. It reports whether to
// refuse one of the moved partitions without a hint, which makes the client refresh its metadata. That happens once per RefreshDelay.
func (p *Poller) PlanRefresh(hasMovedPartitions bool, startTime, now time.Time) (mustRefuse bool) {
	switch {
	case !hasMovedPartitions:
		p.refreshTime = time.Time{}
	case p.refreshTime.IsZero():
		p.refreshTime = now.Add(RefreshDelay)
	case !startTime.Before(p.refreshTime):
		p.refreshTime = startTime.Add(RefreshDelay)
		return true
	}
	return false
}

// Member is the state of a connection's consumer group requests.
type Member struct {
	hasMemberID    bool
	lastCommitTime time.Time
}

// RecordSender takes the member ID of a request, which may be empty.
func (m *Member) RecordSender(memberID string) { m.hasMemberID = m.hasMemberID || memberID != "" }

// SendsHeartbeats reports whether any request has had a member ID.
func (m *Member) SendsHeartbeats() bool { return m.hasMemberID }

// RecordCommit takes the end of an OffsetCommit request.
func (m *Member) RecordCommit(endTime time.Time) { m.lastCommitTime = endTime }

// IsCommitting reports whether the client may not have read the response to its last OffsetCommit request.
func (m *Member) IsCommitting(now time.Time) bool { return now.Sub(m.lastCommitTime) < minCommitPause }
