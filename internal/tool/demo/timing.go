package demo

import (
	"context"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/tool/timing"
)

const timingInterval = 500 * time.Millisecond

// startRecording polls the timings of all nodes until stop is called.
func (r *run) startRecording(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var recording sync.WaitGroup
	recording.Go(func() {
		client := r.cluster.NewAdminClient()
		defer client.Close()
		err := timing.Record(ctx, client, r.cluster.ListAdminAddresses(), timingInterval, func(sample timing.Sample) {
			r.samples = append(r.samples, sample)
		})
		if err != nil {
			r.reportEvent("some nodes reported no timings, as those of an earlier release do")
		}
	})
	return func() {
		cancel()
		recording.Wait()
	}
}

// buildTimings follows the end of the recording. The run knows the drains more exactly than the samples do.
func (r *run) buildTimings() *timing.Run {
	recorded := &timing.Run{Samples: r.samples, Steps: timing.ReplaceDrains(timing.ListSteps(r.samples), r.steps)}
	for _, m := range r.report.listMeasurements() {
		recorded.Phases = append(recorded.Phases, timing.ListPhases(m.Report, m.figurePrefix)...)
	}
	return recorded
}
