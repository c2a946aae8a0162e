package node

import (
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
	"github.com/churnlog/churnlog/internal/platform/ossched"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

// startTelemetry sets n.traffic and n.telemetry. The caller must call stop.
func (n *node) startTelemetry() (stop func()) {
	n.traffic = &tracing.TrafficMeter{Collector: &n.traces, FindTopicName: n.findTopicName}
	worker := ossched.System{}.NewQueue("telemetry")
	config := telemetry.Config{
		Name:      n.config.Name,
		Loop:      n.loop,
		Worker:    worker,
		Random:    newRandom(),
		Clock:     n.core.Clock,
		Transport: n.core.Transport,
		Agent:     n.core.Agent,
		GetAppends: func() telemetry.Appends {
			latencies, producedBytes, errorCount := n.kafka.GetProduceTotals()
			return telemetry.Appends{Latencies: latencies, Bytes: producedBytes, RefusedBatchCount: errorCount}
		},
		GetAppendStages: func() stage.Breakdown { return n.traces.GetBreakdown(stage.Produce) },
		TakeTraffic:     n.traffic.TakeTraffic,
	}
	started := make(chan *telemetry.Service)
	n.loop.Post(func() { started <- telemetry.Start(config) })
	n.telemetry = <-started
	return func() {
		worker.Close()
		n.loop.Post(n.telemetry.Close)
	}
}
