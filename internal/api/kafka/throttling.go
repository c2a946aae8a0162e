package kafka

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/fairshare"
	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/api/kafka/ratelimit"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// This file delays Produce and Fetch requests for a quota, and for the fair share of an overloaded node. A Produce
// request waits before it is read, so it holds no memory and TCP stops its client. A response announces the wait
// for a quota (KIP-219). It does not announce that for a share, which has already passed.

// On an overloaded node, the response to a connection's first Fetch request has at most firstFetchBytes, and each later one twice as many.
// A client that closes its connections at each leader change discards the responses in flight, and asks for the same backlog again.
const firstFetchBytes = 64 << 10

// throttle is the limits of one connection. It belongs to the strand.
type throttle struct {
	// These three are nil before the first Produce or Fetch request.
	quotas         *ratelimit.Session
	appends, reads *fairshare.Flow
	// hadQuotas means that the cluster had a quota at the last request.
	hadQuotas bool
	// isHolding is set while the reader delays a Produce request.
	isHolding bool
	// maxFetchBytes was the limit of the last response on an overloaded node.
	maxFetchBytes int32
	// fetchedTopic had the most bytes in the last response with records.
	fetchedTopic     topicKey
	fetchedTopicName string
}

func (s *Server) getQuotas() *quota.Table {
	if view := s.config.Cluster.GetView(); view != nil {
		return view.GetQuotas()
	}
	return nil
}

// throttleRequest runs on the reader, when a frame of sizeBytes has begun to arrive.
func (c *connection) throttleRequest(received *call, sizeBytes int) error {
	t := &c.throttle
	key, clientID := c.input.PeekHeader(sizeBytes)
	if key != kmsg.Produce && key != kmsg.Fetch || !c.login.isComplete() {
		return nil
	}
	if t.quotas == nil {
		userName := c.login.GetUserName()
		t.quotas, t.appends, t.reads = c.server.quotas.NewSession(userName), c.server.shares.NewFlow(userName, quota.Produce), c.server.shares.NewFlow(userName, quota.Fetch)
	}
	table := c.server.getQuotas()
	if table == nil && !t.hadQuotas && !t.appends.IsLimited() {
		return nil
	}
	t.hadQuotas = table != nil
	if t.quotas.SelectRules(table, clientID, time.Now()); key != kmsg.Produce {
		return nil
	}
	c.holdRequest(received, func(now time.Time) time.Duration {
		t.quotas.UpdateRules(c.server.getQuotas(), now)
		return min(t.quotas.GetThrottleTime(quota.Produce, now), monitorInterval)
	})
	now := time.Now()
	c.chargeQuota(quota.Produce, sizeBytes, now)
	ticket := t.appends.TakeTicket(sizeBytes, now)
	c.recordShareWait(t.appends, c.holdRequest(received, func(now time.Time) time.Duration { return t.appends.GetDelay(ticket, now) }))
	return c.readContext.Err()
}

// holdRequest suspends the reader while getDelay is positive, and returns for how long. It stops
// when an exiting node dismisses its clients, some of which fail a request that stays unanswered.
func (c *connection) holdRequest(received *call, getDelay func(now time.Time) time.Duration) time.Duration {
	startTime := time.Now()
	for now := startTime; ; now = time.Now() {
		delay := getDelay(now)
		if delay <= 0 || c.readContext.Err() != nil || c.server.listenContext.Err() != nil {
			if c.throttle.isHolding {
				c.throttle.isHolding = false
				received.trace.Start()
			}
			return now.Sub(startTime)
		}
		c.throttle.isHolding = true
		c.handover.DelayExit(now.Add(handover.IdleTime))
		c.reader.SuspendUntil(now.Add(min(delay, handover.IdleTime/2)))
	}
}

// isThrottledWhileIdle reports whether the reader waits only by choice. A close that this hides
// becomes visible with the response to the held request, which precedes any change behind it.
func (c *connection) isThrottledWhileIdle() bool {
	return c.throttle.isHolding && c.pipeline.callCount == 0
}

func (c *connection) chargeQuota(direction quota.Direction, sizeBytes int, now time.Time) {
	if added := c.throttle.quotas.ChargeBytes(direction, sizeBytes, now); added > 0 {
		c.traces.recorder.RecordThrottle(stage.NewQuotaThrottle(c.login.GetUserName(), c.throttle.quotas.GetClientID()), added)
	}
}

func (c *connection) recordShareWait(flow *fairshare.Flow, duration time.Duration) {
	if duration > 0 {
		c.traces.recorder.RecordThrottle(stage.Throttle{User: c.login.GetUserName(), Cause: stage.CauseOverload, Subject: flow.GetTopicName()}, duration)
	}
}

// settleThrottle follows completeResult for all batches, and returns the throttle time of the response.
func (p *produce) settleThrottle(latency time.Duration) time.Duration {
	t, now := &p.connection.throttle, p.startedAt.Add(latency)
	appendedBytes, redirectedBytes, largest := 0, 0, &producedBatch{}
	for index := range p.batches {
		switch batch := &p.batches[index]; {
		case batch.result.ErrorCode == 0:
			if appendedBytes += batch.sizeBytes; batch.sizeBytes > largest.sizeBytes {
				largest = batch
			}
		case batch.result.CurrentLeader.LeaderID != noValue:
			redirectedBytes += batch.sizeBytes
		}
	}
	if appendedBytes > 0 {
		t.appends.RecordRequest(largest.key.topicName, appendedBytes, latency, now)
	}
	t.quotas.RefundBytes(redirectedBytes, now)
	return t.quotas.GetThrottleTime(quota.Produce, now)
}

// fetchThrottle is the part of a fetch that its limits concern.
type fetchThrottle struct {
	ticket fairshare.Ticket
	// omitsRecords means that the quota permits none before the end of the long poll.
	omitsRecords bool
	// duration is the throttle time of the response.
	duration time.Duration
}

func (f *fetch) limitBytes(maxBytes int64) {
	if maxBytes < int64(f.request.MaxBytes) {
		f.request.MaxBytes, f.connection.previousFetch.isBufferFull = int32(maxBytes), true // the limit is the server's
	}
}

// awaitThrottle follows resolveTargets.
func (f *fetch) awaitThrottle() {
	c, t := f.connection, &f.connection.throttle
	if t.maxFetchBytes < maxFetchBytes {
		if t.maxFetchBytes = max(2*t.maxFetchBytes, firstFetchBytes); c.server.shares.IsOverloaded() {
			f.limitBytes(int64(t.maxFetchBytes))
		}
	}
	if rate := t.quotas.GetRate(quota.Fetch); rate > 0 {
		f.limitBytes(rate/2 + 1) // keeps the throttle time short
		for now := time.Now(); t.quotas.GetThrottleTime(quota.Fetch, now) > 0 && !f.throttle.omitsRecords; now = time.Now() {
			if f.throttle.omitsRecords = f.isWaitOver() || !c.reserveLongPoll(f.call); !f.throttle.omitsRecords {
				c.writer.SuspendUntil(sched.GetEarlier(now.Add(t.quotas.GetThrottleTime(quota.Fetch, now)), f.getDeadline()))
			}
		}
		f.call.trace.EndStage(stage.Pacing)
	}
	if !t.reads.IsLimited() || f.throttle.omitsRecords {
		return
	}
	// The ticket is for the size of the previous response. Much larger ones would leave together as a burst.
	f.limitBytes(int64(min(max(2*c.previousFetch.recordBytes, firstFetchBytes), maxPacedFetchBytes)))
	startTime := time.Now()
	f.throttle.ticket = t.reads.TakeTicket(c.previousFetch.recordBytes, startTime)
	now := startTime
	for delay := t.reads.GetDelay(f.throttle.ticket, now); delay > 0 && c.readContext.Err() == nil; delay = t.reads.GetDelay(f.throttle.ticket, now) {
		c.writer.SuspendUntil(now.Add(delay))
		now = time.Now()
	}
	c.recordShareWait(t.reads, now.Sub(startTime))
	f.call.trace.EndStage(stage.Pacing)
}

// chargeQuota precedes the response.
func (f *fetch) chargeQuota() {
	if c := f.connection; c.throttle.quotas.GetRate(quota.Fetch) > 0 {
		now := time.Now()
		c.chargeQuota(quota.Fetch, f.recordBytes, now)
		f.throttle.duration = c.throttle.quotas.GetThrottleTime(quota.Fetch, now)
	}
}

// recordShare follows the response, whose encryption and transfer are part of the load.
func (f *fetch) recordShare() {
	t, now := &f.connection.throttle, time.Now()
	t.reads.CorrectTicket(f.throttle.ticket, f.recordBytes, now)
	topic, maxBytes := t.fetchedTopic, 0
	for index := 0; index < len(f.partitions) && f.recordBytes > 0; index++ {
		if sizeBytes := len(f.partitions[index].batches); sizeBytes > maxBytes {
			topic, maxBytes = f.targets[index].topic, sizeBytes
		}
	}
	if topic != t.fetchedTopic {
		found, _ := topic.findTopic(f.connection.server.config.Cluster.GetView())
		t.fetchedTopic, t.fetchedTopicName = topic, found.Name
	}
	if f.recordBytes > 0 || !f.hasError() {
		t.reads.RecordRequest(t.fetchedTopicName, f.recordBytes, f.call.trace.MeasureLatency(now), now)
	}
}

// GetOverloadLimit returns fairshare.Scheduler.GetRateLimit.
func (s *Server) GetOverloadLimit() float64 { return s.shares.GetRateLimit(time.Now()) }
