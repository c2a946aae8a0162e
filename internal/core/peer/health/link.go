package health

import "time"

// MaxRoundTripTime is the round trip from which a link is faulty. It equals the transport's silence timeout.
const MaxRoundTripTime = time.Second

// Echo is the part of a heartbeat that measures the round trip of its link. Each node
// compares only readings of its own clock.
type Echo struct {
	// SentAt is the sender's uptime. It is 0 from a release that measures no round trips.
	SentAt time.Duration `cbor:"1,keyasint,omitempty"`
	// Returned is the receiver's latest SentAt plus the time that the sender has held it, or 0.
	Returned time.Duration `cbor:"2,keyasint,omitempty"`
	// BytesPerSecond is what the sender has received on the link in its last window, or 0 if that was little.
	BytesPerSecond int64 `cbor:"3,keyasint,omitempty"`
	// IsOverdue means that the sender has received no heartbeat for MaxRoundTripTime.
	IsOverdue bool `cbor:"4,keyasint,omitempty"`
}

// link measures one connection to a peer. All its times are the local uptime.
type link struct {
	openedAt time.Duration
	// peerEcho is the latest Echo, which arrived at receivedAt.
	peerEcho   Echo
	receivedAt time.Duration

	isMeasured    bool
	roundTripTime time.Duration // the latest sample
	// The samples of the current window.
	sampleCount int
	sampleSum   time.Duration

	inbound, outbound flow
	// receivedBytes is the total at windowStart.
	receivedBytes int64
	windowStart   time.Duration
}

func (l *link) isOverdue(uptime time.Duration) bool {
	return l.peerEcho.SentAt != 0 && uptime-l.receivedAt >= MaxRoundTripTime
}

func (l *link) buildEcho(uptime time.Duration) Echo {
	echo := Echo{SentAt: uptime, IsOverdue: l.isOverdue(uptime)}
	if l.peerEcho.SentAt != 0 {
		echo.Returned = l.peerEcho.SentAt + uptime - l.receivedAt
	}
	if rate := l.inbound.rates[0]; rate >= minEchoedBytesPerSecond || echo.IsOverdue {
		echo.BytesPerSecond = rate
	}
	return echo
}

func (l *link) recordEcho(echo Echo, uptime time.Duration) {
	l.peerEcho, l.receivedAt = echo, uptime
	l.isMeasured = echo.Returned != 0 || echo.SentAt == 0
	if echo.Returned != 0 {
		l.roundTripTime = max(uptime-echo.Returned, time.Nanosecond)
		l.sampleCount++
		l.sampleSum += l.roundTripTime
	}
}

// getRoundTripTime returns a lower bound until the first Echo has returned.
func (l *link) getRoundTripTime(uptime time.Duration) time.Duration {
	if !l.isMeasured {
		return uptime - l.openedAt
	}
	return l.roundTripTime
}

// finishWindow returns the mean round trip since its last call, or 0 without a sample.
func (l *link) finishWindow() time.Duration {
	mean := l.sampleSum / time.Duration(max(l.sampleCount, 1))
	l.sampleCount, l.sampleSum = 0, 0
	return mean
}
