package handover

import (
	"maps"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// A client that returns from a follower is sent there again after minZoneBackoff, which doubles up to
	// maxZoneBackoffShift times. Its metadata may lack that follower, or it may be unable to reach it.
	minZoneBackoff      = 250 * time.Millisecond
	maxZoneBackoffShift = 8
	maxZoneBackoff      = minZoneBackoff << maxZoneBackoffShift
)

// ZoneRedirections spaces the attempts to send a connection's consumer to followers in its zone. The zero value is ready for use.
type ZoneRedirections struct {
	attempts  map[identity.GroupID]zoneAttempt
	pruneTime time.Time
}

// ZoneTarget is a follower in one term of its leader. It is zero if the zone has none.
type ZoneTarget struct {
	NodeID identity.NodeID
	Epoch  int32
}

type zoneAttempt struct {
	target      ZoneTarget
	repeatCount int
	nextTime    time.Time
}

// IsDue reports whether to look for a follower of groupID.
func (z *ZoneRedirections) IsDue(groupID identity.GroupID, now time.Time) bool {
	return !now.Before(z.attempts[groupID].nextTime)
}

// RecordAttempt takes the result of each search.
func (z *ZoneRedirections) RecordAttempt(groupID identity.GroupID, target ZoneTarget, now time.Time) {
	isExpired := func(_ identity.GroupID, attempt zoneAttempt) bool { return now.Sub(attempt.nextTime) > maxZoneBackoff }
	if z.attempts == nil {
		z.attempts = map[identity.GroupID]zoneAttempt{}
	}
	if now.After(z.pruneTime) {
		z.pruneTime = now.Add(maxZoneBackoff)
		maps.DeleteFunc(z.attempts, isExpired)
	}
	attempt := zoneAttempt{target: target}
	if previous := z.attempts[groupID]; target.NodeID != 0 && previous.target == target && !isExpired(groupID, previous) {
		attempt.repeatCount = min(previous.repeatCount+1, maxZoneBackoffShift)
	}
	attempt.nextTime = now.Add(minZoneBackoff << attempt.repeatCount)
	z.attempts[groupID] = attempt
}
