package node

import (
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
)

func (n *node) startTelemetry() *telemetry.Service {
	config := telemetry.Config{
		Name:      n.config.Name,
		Loop:      n.loop,
		Random:    newRandom(),
		Clock:     n.core.Clock,
		Transport: n.core.Transport,
		Agent:     n.core.Agent,
		GetAppends: func() telemetry.Appends {
			latencies, producedBytes, errorCount := n.kafka.GetProduceTotals()
			return telemetry.Appends{Latencies: latencies, Bytes: producedBytes, RefusedBatchCount: errorCount}
		},
		GetAppendStages: func() stage.Breakdown { return n.traces.GetBreakdown(stage.Produce) },
		TakeTraffic:     n.traces.TakeTraffic,
	}
	started := make(chan *telemetry.Service)
	n.loop.Post(func() { started <- telemetry.Start(config) })
	return <-started
}
