package admission

import (
	"cmp"
	"time"
)

const (
	// minSharedBytes is the initial size of the pool from which all flows take tokens. It keeps the excess of
	// an overload out of the logs. There it would be copied to every follower and displace the
	// applied entries, so that the slightest lag needed a catch-up. See journal/breadth.md.
	minSharedBytes = 4 << 20
	// The pool grows to what the node commits in poolDrainTime, plus two round trips to a distant quorum. A
	// node whose disk or peers are slow so keeps a short queue. It measures that rate every poolSampleInterval.
	poolDrainTime      = 20 * time.Millisecond
	poolSampleInterval = 200 * time.Millisecond
	// A congested link looks distant too, and a larger pool would lengthen its queue. So the round trip of a flow
	// is its lowest service time, which rises by one millisecond per roundTripDriftDivisor milliseconds.
	roundTripDriftDivisor = 1000
	// DefaultReservedBytes is enough that small appends do not wait behind large ones.
	DefaultReservedBytes = 64 << 10
	// The reserves of all partitions together have up to maxReserveBytes in flight. Thousands of them would
	// otherwise overflow the links, whose lost entries are then sent again. A flow with nothing in flight may always add maxExemptBytes.
	maxReserveBytes = 8 << 20
	maxExemptBytes  = 4 << 10
	// maxRateCredit is how much unused time a flow with a rate limit can make up for. It
	// exceeds MaxBatchInterval, so that waiting for a batch does not lower the rate.
	maxRateCredit = 2 * MaxBatchInterval
)

// Pressure says which tokens the backlog of the node's disk withdraws.
type Pressure uint8

const (
	// PressureNone withdraws no tokens.
	PressureNone Pressure = iota
	// PressureHigh withdraws the shared pool.
	PressureHigh
	// PressureCritical withdraws the reserves too.
	PressureCritical
)

// Flow is the state of one group in a Queue.
type Flow struct {
	source    Source
	isWaiting bool
	isDistant bool
	// reservedBytes counts the unused tokens that only this flow can take, of reserveSizeBytes.
	reservedBytes, reserveSizeBytes int
	// With a rate limit, the admitted proposals have used up the time until pacedUntil.
	bytesPerSecond int64
	pacedUntil     time.Time
	// minServiceTime is as of committedAt, the last commit.
	minServiceTime time.Duration
	committedAt    time.Time
}

// NewFlow returns a Flow that can have reservedBytes in flight without the shared pool.
func NewFlow(source Source, reservedBytes int) *Flow {
	return &Flow{source: source, reservedBytes: reservedBytes, reserveSizeBytes: reservedBytes}
}

// IsWaiting reports whether the flow is in the Queue.
func (f *Flow) IsWaiting() bool { return f.isWaiting }

// isExempt also holds for the flows of the controller and the consumer groups, which have larger reserves.
func (f *Flow) isExempt(sizeBytes int) bool {
	return f.reserveSizeBytes > DefaultReservedBytes || sizeBytes <= maxExemptBytes && f.reservedBytes == f.reserveSizeBytes
}

// SetDistant says whether the round trip to the flow's quorum is too long for the next batch to wait.
func (f *Flow) SetDistant(isDistant bool) { f.isDistant = isDistant }

// SetRate limits the tokens that the flow takes per second. 0 removes the limit.
func (f *Flow) SetRate(bytesPerSecond int64) { f.bytesPerSecond = bytesPerSecond }

// GetRate returns the value of the last SetRate.
func (f *Flow) GetRate() int64 { return f.bytesPerSecond }

type sharedPool struct {
	// takenBytes counts the unreturned tokens that were taken in this epoch. One
	// proposal can raise it above the size, so that none is too large to be admitted.
	takenBytes int
	// reserveBytes counts in the same way those that flows have taken from their reserves.
	reserveBytes int
	epoch        uint64
}

// poolSize follows the commits of a node.
type poolSize struct {
	sizeBytes, maxBytes int

	// The current sample. minDistantServiceTime is 0 if it has no commit of a distant flow.
	startedAt             time.Time
	committedBytes        int
	minDistantServiceTime time.Duration
}

func (s *poolSize) recordCommit(grant *Grant, serviceTime time.Duration, now time.Time) {
	if elapsed := now.Sub(s.startedAt); elapsed >= poolSampleInterval {
		sizeBytes := float64(s.committedBytes) * float64(poolDrainTime+2*s.minDistantServiceTime) / float64(elapsed)
		*s = poolSize{sizeBytes: min(int(sizeBytes), s.maxBytes), maxBytes: s.maxBytes, startedAt: now}
	}
	s.committedBytes += grant.sizeBytes
	flow := grant.flow
	if flow.committedAt.IsZero() {
		flow.minServiceTime = serviceTime
	} else {
		flow.minServiceTime = min(serviceTime, flow.minServiceTime+now.Sub(flow.committedAt)/roundTripDriftDivisor)
	}
	if flow.committedAt = now; grant.isDistant {
		s.minDistantServiceTime = min(cmp.Or(s.minDistantServiceTime, flow.minServiceTime), flow.minServiceTime)
	}
}

// SetBufferScale lets the pool grow on a machine with scale times the memory and cores of a small one.
func (q *Queue) SetBufferScale(scale int) { q.poolSize.maxBytes = (2*scale - 1) * minSharedBytes }

// RefillPool replaces the shared tokens that are in use. The caller does that periodically,
// so that groups without a quorum do not block the others.
func (q *Queue) RefillPool() { q.pool = sharedPool{epoch: q.pool.epoch + 1} }

func (q *Queue) takeTokens(grant *Grant, pressure Pressure) bool {
	flow, now := grant.flow, grant.admittedAt
	switch {
	case flow.bytesPerSecond > 0 && now.Before(flow.pacedUntil):
		return false
	case pressure < PressureCritical && grant.sizeBytes <= flow.reservedBytes && (q.pool.reserveBytes < maxReserveBytes || flow.isExempt(grant.sizeBytes)):
		flow.reservedBytes -= grant.sizeBytes
		q.pool.reserveBytes += grant.sizeBytes
	case pressure < PressureHigh && q.pool.takenBytes < max(q.poolSize.sizeBytes, minSharedBytes):
		q.pool.takenBytes += grant.sizeBytes
		grant.isShared = true
	default:
		return false
	}
	grant.epoch = q.pool.epoch
	if flow.bytesPerSecond > 0 {
		cost := time.Duration(grant.sizeBytes) * time.Second / time.Duration(flow.bytesPerSecond)
		flow.pacedUntil = now.Add(cost - min(now.Sub(flow.pacedUntil), maxRateCredit))
	}
	return true
}

func (q *Queue) returnTokens(grant *Grant) {
	switch {
	case !grant.isShared:
		if grant.flow.reservedBytes += grant.sizeBytes; grant.epoch == q.pool.epoch {
			q.pool.reserveBytes -= grant.sizeBytes
		}
	case grant.epoch == q.pool.epoch:
		q.pool.takenBytes -= grant.sizeBytes
	}
}
