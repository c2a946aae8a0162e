package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// listLoops returns all event loops. Their indexes are the values of the label "loop", and 0 runs the core.
func (n *node) listLoops() []*eventloop.Loop {
	return append(n.loops.ListLoops(), n.peerLoops.ListLoops()[1:]...)
}

// timingCollector exports the stages of requests and the load of the loops. It does not wait for a loop.
type timingCollector struct{ node *node }

// Describe implements prometheus.Collector. It declares nothing in advance.
func (timingCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c timingCollector) Collect(output chan<- prometheus.Metric) {
	for kind := range stage.KindCount {
		for _, selected := range kind.ListStages() {
			output <- newHistogram("kafka_stage_duration_seconds", c.node.traces.GetStageLatencies(kind, selected),
				"Time of Produce and Fetch requests in each stage.", prometheus.Labels{"api": kind.String(), "stage": selected.String()})
		}
	}
	if seconds, err := measureCoreWait(); err == nil {
		(&sampleList{newCounter("core_wait_seconds_total", seconds, "Time that the threads of the process were runnable without a core.")}).sendAll(output)
	}
	for index, loop := range c.node.listLoops() {
		stats, labels := loop.GetStats(), prometheus.Labels{"loop": strconv.Itoa(index)}
		output <- newHistogram("loop_pass_seconds", stats.Passes, "Time from one poll of the sockets to the next, without waiting. The sum is the busy time.", labels)
		output <- newHistogram("loop_queue_delay_seconds", stats.QueueDelays, "Time that the first task of each batch waited for the loop.", labels)
		output <- newHistogram("loop_wake_delay_seconds", stats.WakeDelays, "Time that the idle loop waited for a core after a task or timer became due.", labels)
	}
}
