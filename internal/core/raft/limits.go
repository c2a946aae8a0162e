package raft

import "time"

// Limits holds the timeouts and windows that all groups of a node share.
// Safety depends on none of them.
type Limits struct {
	// MaxMessageBytes bounds the entries of one message. A larger entry travels alone.
	MaxMessageBytes int64
	// MaxInflightBytes is the amount of unacknowledged entries at which a leader
	// stops sending to a follower.
	MaxInflightBytes int64
	// MaxLagBytes is how far behind the commit index a replica may be when it
	// becomes a voter or the target of a leader transfer.
	MaxLagBytes int64

	// CommitDelay is how long a new commit index waits for an append to carry it.
	CommitDelay time.Duration
	// LazyCommitDelay replaces it, and the first delay of Retry, while Config.HasLazyFollowers holds and no move is open.
	LazyCommitDelay time.Duration
	// Retry spaces retransmissions, pre-votes, and appends after repeated rejections.
	// Its Max is also the time until the first repetition of a rejection.
	Retry Backoff
	// Election is the minimum time for a candidate to win. It grows with each
	// election that produces no leader.
	Election Backoff
	// ElectionStagger separates the first pre-votes of consecutive voters.
	ElectionStagger time.Duration
	// CandidacyDelay is how long a leader that resigned, or whose entries reached no quorum, leaves the election to others.
	CandidacyDelay time.Duration
	// StartupDelay is how long a new Group waits for a leader to contact it.
	StartupDelay time.Duration
	// TransferTimeout bounds how long a leader transfer waits for its target, and then
	// how long it refuses proposals.
	TransferTimeout time.Duration
}

// DefaultLimits returns limits for round trips and fsyncs of a few milliseconds.
func DefaultLimits() *Limits {
	return &Limits{
		MaxMessageBytes:  1 << 20,
		MaxInflightBytes: 8 << 20,
		MaxLagBytes:      4 << 20,
		CommitDelay:      20 * time.Millisecond,
		LazyCommitDelay:  200 * time.Millisecond,
		Retry:            Backoff{Initial: 50 * time.Millisecond, Max: time.Second},
		Election:         Backoff{Initial: 200 * time.Millisecond, Max: 4 * time.Second},
		ElectionStagger:  25 * time.Millisecond,
		CandidacyDelay:   3 * time.Second,
		StartupDelay:     300 * time.Millisecond,
		TransferTimeout:  500 * time.Millisecond,
	}
}

// Backoff is a delay that doubles with each failure, from Initial up to Max.
type Backoff struct {
	Initial, Max time.Duration
}

func (b Backoff) getDelay(failureCount int) time.Duration {
	delay := b.Initial
	for ; failureCount > 0 && delay < b.Max; failureCount-- {
		delay *= 2
	}
	return min(delay, b.Max)
}
