package stage

import (
	"strings"
	"time"
)

const (
	maxClientIDBytes = 64
	// Beyond maxThrottleCount, the new throttles of a Traffic lose their Subject, because clients choose it.
	maxThrottleCount = 1000
)

// Cause is the reason for which a node delays a client. The numbers are part of the peer protocol.
type Cause uint8

// The causes.
const (
	CauseQuota Cause = iota
	CauseOverload
	CauseCount
)

func (c Cause) String() string {
	if c == CauseQuota {
		return "quota"
	}
	return "overload"
}

// Throttle names the clients that a node delays.
type Throttle struct {
	Cause Cause
	User  string
	// Subject is the client ID for CauseQuota, and the topic for CauseOverload.
	Subject string
}

// NewQuotaThrottle shortens clientID, and makes it valid UTF-8.
func NewQuotaThrottle(user, clientID string) Throttle {
	return Throttle{Cause: CauseQuota, User: user, Subject: strings.ToValidUTF8(clientID[:min(len(clientID), maxClientIDBytes)], "?")}
}

// AddThrottle adds the wait of one connection.
func (t *Traffic) AddThrottle(throttle Throttle, duration time.Duration) {
	if t.Throttles == nil {
		t.Throttles = map[Throttle]time.Duration{}
	}
	if _, exists := t.Throttles[throttle]; !exists && len(t.Throttles) >= maxThrottleCount {
		throttle.Subject = ""
	}
	t.Throttles[throttle] += duration
}
