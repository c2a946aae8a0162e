package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	// limitedUser runs libraries that exceed its quotas. meteredUser has one connection at a time, which ignores throttle times.
	limitedUser, meteredUser = "limited", "metered"
	limitedRate, meteredRate = 8 << 10, 16 << 10
	// The quota of registerClientID only increases, so it is checked as a committed offset is.
	registerClientID = "register"
	produceRateKey   = "producer_byte_rate"
)

var quotaRegister = history.Register{Kind: history.CommittedOffset, Group: "quota of " + registerClientID}

// startQuotaChecks adds throttled clients to the history, so that throttling must cause no error, loss or duplicate.
func (r *run) startQuotaChecks(ctx context.Context, writers *workers) error {
	limited, limitedErr := r.testbed.createUser(ctx, limitedUser, "write")
	metered, err := r.testbed.createUser(ctx, meteredUser, "write")
	if err := errors.Join(limitedErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	initializer := r.newProber(r.testbed.endpoint, false)
	defer initializer.close()
	err = poll.WaitUntil(ctx, func() error {
		return errors.Join(
			initializer.setQuota("user", limitedUser, produceRateKey, limitedRate, attemptTimeout),
			initializer.setQuota("user", limitedUser, "consumer_byte_rate", 16*limitedRate, attemptTimeout),
			initializer.setQuota("user", meteredUser, produceRateKey, meteredRate, attemptTimeout))
	})
	if err != nil {
		return err
	}
	r.startProber(writers, r.testbed.endpoint, false, time.Second, (*prober).raiseQuota)
	r.startProber(writers, r.testbed.endpoint, false, 300*time.Millisecond, (*prober).readQuota)
	for _, library := range r.libraries {
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, time.Second) {
				if err := r.produceRecords(stop, library, limited); err != nil {
					r.addViolation("client-error", "throttled %s: %v", library.GetName(), err)
				}
			}
		})
	}
	writers.start(func(stop context.Context) {
		for sleepRandomly(stop, time.Second) {
			ctx, cancel := context.WithTimeout(stop, maxScanDuration)
			_ = r.scanTopic(ctx, chooseOne(r.libraries), client.Options{Endpoint: limited, Topic: chooseOne(topics).name, IsReadCommitted: true}) // the quota delays it
			cancel()
		}
	})
	writers.start(func(stop context.Context) {
		for sleepRandomly(stop, time.Second) {
			r.exceedQuota(stop, metered)
		}
	})
	return nil
}

// exceedQuota sends as fast as one node answers, for up to 20 s.
func (r *run) exceedQuota(stop context.Context, endpoint client.Endpoint) {
	node := chooseOne(r.testbed.cluster.Nodes)
	transfer, start := history.Transfer{Node: node.Name, BytesPerSecond: meteredRate}, r.getTime()
	connection, err := endpoint.Dial(node.KafkaAddress, 4*fetchTimeout)
	if err != nil {
		return
	}
	defer connection.Close()
	for version := chooseOne([]int16{3, 7, 9}); err == nil && stop.Err() == nil && r.getTime() < start+20*time.Second; {
		request, event := r.newUnsequencedRequest(choosePartition(inputTopic))
		request.Version, event.Producer, event.Start = version, meteredUser, r.getTime()
		err = r.receiveOutcome(connection, request, &event, connection.Send(request))
		if r.addAppend(meteredUser, event); event.Outcome == history.Succeeded {
			transfer.Bytes, transfer.LargestBytes = transfer.Bytes+event.Bytes, max(transfer.LargestBytes, event.Bytes)
		}
	}
	transfer.Interval = r.endInterval(start)
	addEvent(r.recorder, "metered transfers", &r.history.Transfers, transfer)
}

func (p *prober) setQuota(entityType, name, key string, rate int64, timeout time.Duration) error {
	request := &kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{
		Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: entityType, Name: &name}},
		Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: key, Value: float64(rate)}},
	}}}
	_, err := sendAttempt(p, request, timeout, func(r *kmsg.AlterClientQuotasResponse) int16 { return r.Entries[0].ErrorCode })
	return err
}

func (p *prober) raiseQuota() {
	rate, start := limitedRate+p.run.lastID.Add(1), p.run.getTime()
	err := p.setQuota("client-id", registerClientID, produceRateKey, rate, chooseTimeout()/time.Duration(1+rand.IntN(4)))
	write := history.OffsetWrite{Outcome: getOutcome(err), OffsetRead: history.OffsetRead{Interval: p.run.endInterval(start), Register: quotaRegister, Offset: rate}}
	addEvent(p.run.recorder, "quota change "+string(write.Outcome), &p.run.history.OffsetWrites, write)
}

func (p *prober) readQuota() {
	request := &kmsg.DescribeClientQuotasRequest{Components: []kmsg.DescribeClientQuotasRequestComponent{{EntityType: "client-id", Match: new(registerClientID)}}}
	start, rate := p.run.getTime(), int64(-1)
	response, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.DescribeClientQuotasResponse) int16 { return r.ErrorCode })
	if err != nil {
		return
	}
	if len(response.Entries) > 0 {
		rate = int64(response.Entries[0].Values[0].Value)
	}
	addEvent(p.run.recorder, "quota reads", &p.run.history.OffsetReads, history.OffsetRead{Interval: p.run.endInterval(start), Register: quotaRegister, Offset: rate})
}
