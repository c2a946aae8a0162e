package ratelimit

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/quota"
)

const (
	burstTime = time.Second
	// maxThrottleTime is below the idle timeout of a connection.
	maxThrottleTime = 5 * time.Minute
	// maxUnannouncedTime bounds the wait of a Produce request whose client has not been told of the debt, so that
	// the request does not time out. Without that wait, each new connection would have a free request.
	maxUnannouncedTime = 5 * time.Second
	// A Limiter keeps at least the minBucketCount buckets that were used last, and at most twice as many.
	minBucketCount = 10_000
)

var clientIDSeed = maphash.MakeSeed()

// bucketKey includes the rate, so that a changed quota starts without debt.
type bucketKey struct {
	userName       string
	clientIDHash   uint64
	direction      quota.Direction
	bytesPerSecond int64
}

// Limiter has the buckets of one node. The zero value is ready, and it is safe for concurrent use.
type Limiter struct {
	mutex           sync.Mutex
	recent, earlier map[bucketKey]*Bucket
}

// chargeBucket returns the time until the bucket has no debt.
func (l *Limiter) chargeBucket(key bucketKey, sizeBytes int, now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bucket := l.recent[key]
	if bucket == nil {
		if bucket = l.earlier[key]; bucket == nil {
			bucket = new(NewBucket(float64(key.bytesPerSecond), burstTime, maxThrottleTime, now))
		}
		if l.recent == nil || len(l.recent) == minBucketCount {
			l.earlier, l.recent = l.recent, map[bucketKey]*Bucket{}
		}
		l.recent[key] = bucket
	}
	bucket.ChargeBytes(float64(sizeBytes), now)
	return bucket.GetDelay(bucket.GetEnd(), now)
}

// Session is the quotas of one connection. It is not safe for concurrent use.
type Session struct {
	limiter  *Limiter
	userName string
	table    *quota.Table
	clientID string
	limits   [quota.DirectionCount]limit
}

// limit is zero without a quota.
type limit struct {
	key      bucketKey
	resumeAt time.Time
}

// NewSession returns a Session without quotas. userName is empty without a login.
func (l *Limiter) NewSession(userName string) *Session {
	return &Session{limiter: l, userName: userName}
}

// SelectRules applies the rules of table, which may be nil, for clientID.
func (s *Session) SelectRules(table *quota.Table, clientID []byte, now time.Time) {
	if table == s.table && string(clientID) == s.clientID {
		return
	}
	s.table, s.clientID = table, string(clientID)
	for direction := range quota.DirectionCount {
		rule := table.FindRule(s.userName, s.clientID, direction)
		key := bucketKey{direction: direction, bytesPerSecond: rule.BytesPerSecond}
		if rule.Entity.User.Match != quota.MatchOmitted {
			key.userName = "/" + s.userName // differs from the omitted one even without a login
		}
		if rule.Entity.ClientID.Match != quota.MatchOmitted {
			key.clientIDHash = maphash.Bytes(clientIDSeed, clientID)
		}
		switch selected := &s.limits[direction]; {
		case rule.BytesPerSecond == 0:
			*selected = limit{}
		case key != selected.key:
			delay := s.limiter.chargeBucket(key, 0, now)
			if direction == quota.Produce {
				delay = min(delay, maxUnannouncedTime)
			}
			*selected = limit{key, now.Add(delay)}
		}
	}
}

// UpdateRules is SelectRules with the last client ID.
func (s *Session) UpdateRules(table *quota.Table, now time.Time) {
	s.SelectRules(table, []byte(s.clientID), now)
}

// GetClientID returns that of the last SelectRules.
func (s *Session) GetClientID() string { return s.clientID }

// GetRate returns the quota in bytes per second, or 0 if there is none.
func (s *Session) GetRate(direction quota.Direction) int64 {
	return s.limits[direction].key.bytesPerSecond
}

// GetThrottleTime returns how long the next request must wait.
func (s *Session) GetThrottleTime(direction quota.Direction, now time.Time) time.Duration {
	if selected := &s.limits[direction]; selected.resumeAt.After(now) {
		return selected.resumeAt.Sub(now)
	}
	return 0
}

// ChargeBytes counts sizeBytes against the quota, and returns by how much that extends the throttle time.
func (s *Session) ChargeBytes(direction quota.Direction, sizeBytes int, now time.Time) time.Duration {
	selected, previous := &s.limits[direction], s.GetThrottleTime(direction, now)
	if selected.key.bytesPerSecond == 0 || sizeBytes == 0 {
		return 0
	}
	delay := s.limiter.chargeBucket(selected.key, sizeBytes, now)
	selected.resumeAt = now.Add(delay)
	return max(delay-previous, 0)
}

// RefundBytes undoes the charge for batches that the client must send to another node.
func (s *Session) RefundBytes(sizeBytes int, now time.Time) {
	if selected := &s.limits[quota.Produce]; selected.key.bytesPerSecond > 0 && sizeBytes > 0 {
		delay := s.limiter.chargeBucket(selected.key, -sizeBytes, now)
		selected.resumeAt = now.Add(min(delay, s.GetThrottleTime(quota.Produce, now)))
	}
}
