package handover

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// RefreshDelay exceeds the time in which a node transfers all its leaders and the others learn of it.
	RefreshDelay = 100 * time.Millisecond
	// minCommitPause is the time for which the Java client's heartbeat thread leaves a response unread.
	minCommitPause = 100 * time.Millisecond
)

// Poller is the state of a connection's Fetch requests.
type Poller struct {
	isFollowed bool
	// refreshTime is zero while no partition is forwarded under clientprofile.FetchRefreshed.
	refreshTime time.Time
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
