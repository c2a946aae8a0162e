package telemetry

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// reportDelayPerNode makes nodes batch their samples in a large cluster, so that the
	// controller leader receives fewer than 300 reports per second at any size.
	reportDelayPerNode = 5 * time.Millisecond
	// maxUnsentSlots bounds the samples that wait for a controller leader.
	maxUnsentSlots = slot(time.Minute / Interval)
)

// sampler measures this node's appends and reports them to the controller leader.
type sampler struct {
	config Config
	totals Appends  // as of the last sample
	load   NodeLoad // in the last interval
	meter  usageMeter
	// usageSlot is that in which the usage was last sampled.
	usageSlot slot
	unsent    sampleTable
	send      *sched.Trigger
	// isSending holds from the scheduling of a report until its response.
	isSending bool
}

func newSampler(config Config) *sampler {
	s := &sampler{config: config, unsent: sampleTable{}, usageSlot: findSlot(config.Clock.Now())}
	s.send = sched.NewTrigger(config.Loop, s.sendReport)
	return s
}

func (c *Config) getMaxReportDelay() time.Duration {
	return time.Duration(c.Agent.GetView().CountNodes()) * reportDelayPerNode
}

func (s *sampler) takeSample(ended slot) {
	totals := s.config.GetAppends()
	appends := totals.subtract(s.totals)
	s.load = NodeLoad{}
	if !appends.isEmpty() {
		s.totals, s.load = totals, measureLoad(appends)
		s.unsent[ended] = s.unsent[ended].add(sample{Appends: appends, SlowestNode: s.config.Name, MaxLatency: appends.Latencies.EstimateQuantile(1)})
	}
	maps.DeleteFunc(s.unsent, func(at slot, _ sample) bool { return at <= ended-maxUnsentSlots })
	if ended/usageSlots == s.usageSlot/usageSlots {
		s.scheduleReport()
		return
	}
	s.usageSlot = ended
	view := s.config.Agent.GetView()
	s.config.Worker.Post(func() {
		measured := s.meter.takeUsage(&s.config, view)
		s.config.Loop.Post(func() {
			if measured != nil {
				s.unsent[ended] = s.unsent[ended].add(sample{Usage: measured})
			}
			s.scheduleReport()
		})
	})
}

func (s *sampler) scheduleReport() {
	if len(s.unsent) > 0 && !s.isSending && s.config.Agent.GetView() != nil {
		s.isSending = true
		halfDelay := s.config.getMaxReportDelay() / 2
		s.send.ScheduleAfter(halfDelay + time.Duration(s.config.Random.Float64()*float64(halfDelay)))
	}
}

// usageMeter belongs to Config.Worker, because 10,000 busy partitions take it several milliseconds.
type usageMeter struct{ stageTotals stage.Breakdown }

// takeUsage returns the usage since its last call, or nil if there is none to report.
func (m *usageMeter) takeUsage(config *Config, view *metadata.View) *usage {
	traffic, totals := config.TakeTraffic(), config.GetAppendStages()
	appends := totals.Subtract(m.stageTotals)
	m.stageTotals = totals
	// An older node would drop the usage from the reports that it relays.
	if len(traffic.Partitions[stage.Fetch])+len(appends) == 0 || !view.Supports(version.UsageHistory) {
		return nil
	}
	return measureUsage(config.Name, view, traffic, appends)
}

func (s *sampler) sendReport() {
	sent, now := s.unsent, s.config.Clock.Now()
	s.unsent = sampleTable{}
	request := report{Load: s.load}
	for _, at := range slices.Sorted(maps.Keys(sent)) {
		request.Samples = append(request.Samples, reportedSample{Age: now.Sub(at.getEnd()), Sample: sent[at]})
	}
	reportMethod.Call(s.config.Agent, request, func(_ struct{}, err error) {
		s.isSending = false
		// After any other error the samples may have arrived, and must not count twice.
		if errors.Is(err, errcode.ErrUnavailable) || errors.Is(err, errcode.ErrNotLeader) {
			s.unsent.addAll(sent)
		}
	})
}
