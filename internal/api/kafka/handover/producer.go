package handover

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
)

// MaxDismissalTime bounds the wait for a pause between the requests of a producer.
const MaxDismissalTime = 500 * time.Millisecond

// minSlowRequestInterval separates the requests of a slow producer, which cost little to forward.
const minSlowRequestInterval = 50 * time.Millisecond

// Produce describes a Produce request that is about to be proposed.
type Produce struct {
	clientprofile.Produce
	BatchCount int
	StartTime  time.Time
	// HasDigests means that partitions detect the reuse of a sequence number for other records.
	HasDigests bool
}

// CloseMode is the way to close a producer's connection by which a request that crosses the close does the least harm.
type CloseMode uint8

const (
	// CloseInput leaves the request unread, so that its retry is no duplicate.
	CloseInput CloseMode = iota
	// CloseOutput still appends the request, because a duplicate is better than a loss.
	CloseOutput
	// CloseWithReset suits a client that may never read. Its next write fails after a reset, but is
	// silently lost after an orderly close.
	CloseWithReset
)

// Producer is what the Produce requests of a connection have revealed.
type Producer struct {
	// isForwarded is never cleared, or a later proposal could overtake a forwarded one.
	isForwarded           atomic.Bool
	refreshesPeriodically bool
	combinesPartitions    bool
	closeMode             CloseMode
	isAwaitingPause       bool
	isDismissed           bool
	isOutputClosed        atomic.Bool
	// localRequestCount is the number of unanswered requests that a forwarded proposal could overtake.
	localRequestCount int
	lastStartTime     time.Time
	isSlow            bool
}

// RecordProduce precedes the proposals of request. It runs on the connection's loop.
func (s *State) RecordProduce(request Produce) {
	previous := s.GetProfile()
	profile := previous.IdentifyProducer(request.Version)
	if profile != previous {
		s.profile.Store(profile)
	}
	p, policy, idleTime := &s.Producer, profile.SelectProducePolicy(request.Produce), IdleTime
	p.isSlow, p.lastStartTime = request.StartTime.Sub(p.lastStartTime) >= minSlowRequestInterval, request.StartTime
	p.combinesPartitions = p.combinesPartitions || request.BatchCount > 1
	if policy.MustForward && p.localRequestCount == 0 {
		// kafkajs gives the sequences of an unanswered batch to another one, which only digests detect.
		mayReuseSequences := request.IsIdempotent && !p.combinesPartitions && !request.HasDigests
		switch p.isForwarded.Store(true); {
		case request.Acks == 0:
			p.closeMode = CloseWithReset
		case policy.MayOmitRetry && !mayReuseSequences:
			p.closeMode = CloseOutput
		default:
			p.closeMode = CloseInput
		}
	}
	if policy.RefreshesPeriodically {
		p.refreshesPeriodically, idleTime = true, MaxRefreshInterval
	}
	s.DelayExit(request.StartTime.Add(idleTime))
}

// MovesOnlyByDisconnect reports whether waiting for the client gains nothing.
func (s *State) MovesOnlyByDisconnect() bool {
	return s.Producer.IsForwarded() && s.GetProfile().RetriesAfterDisconnect
}

// PrefersForwarding reports whether a hint would delay the last request more than forwarding it would, and
// save only few later ones. It runs on the connection's loop.
func (s *State) PrefersForwarding() bool {
	return s.Producer.isSlow && s.GetProfile().LingersBeforeRetry
}

// IsForwarded reports whether batches go to their leaders on any node, instead of being refused. It is safe for concurrent use.
func (p *Producer) IsForwarded() bool { return p.isForwarded.Load() }

// RefreshesPeriodically reports whether the client's own metadata timer will move it.
func (p *Producer) RefreshesPeriodically() bool { return p.refreshesPeriodically }

// StartLocalRequest notes a request that is proposed without forwarding. FinishLocalRequest must follow.
func (p *Producer) StartLocalRequest() { p.localRequestCount++ }

// FinishLocalRequest notes the response to a request of StartLocalRequest.
func (p *Producer) FinishLocalRequest() { p.localRequestCount-- }

// GetCloseMode returns how an exiting node must close the connection.
func (p *Producer) GetCloseMode() CloseMode { return p.closeMode }

// AwaitPause notes that the connection will be closed in the next pause between its requests.
func (p *Producer) AwaitPause() { p.isAwaitingPause = true }

// GetThrottleTime returns the throttle time for a Produce response. It creates the pause that AwaitPause
// needs, so that no request crosses the close. It runs on the connection's loop.
func (s *State) GetThrottleTime() time.Duration {
	if s.Producer.isAwaitingPause && s.GetProfile().PausesWhenThrottled {
		return MaxDismissalTime
	}
	return 0
}

// Dismiss notes that the connection is being closed in the mode that it returns.
func (p *Producer) Dismiss() CloseMode {
	p.isDismissed = p.closeMode != CloseWithReset
	p.isOutputClosed.Store(p.closeMode == CloseOutput)
	return p.closeMode
}

// IsDismissed reports whether Dismiss has selected an orderly close.
func (p *Producer) IsDismissed() bool { return p.isDismissed }

// IsOutputClosed reports whether Dismiss has left only the input open. It is safe for concurrent use.
func (p *Producer) IsOutputClosed() bool { return p.isOutputClosed.Load() }
