package demo

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// preloadBytesPerSecond is the offered rate of the preload. A slower cluster takes longer.
const preloadBytesPerSecond = 100 << 20

// DescribeLoad returns the progress of a load that is scheduled for totalDuration.
func DescribeLoad(progress bench.Progress, totalDuration time.Duration) admin.Progress {
	summary := fmt.Sprintf("%s: %s records acknowledged, %s read, %d violations",
		progress.Phase, humanize.Comma(progress.AcknowledgedCount), humanize.Comma(progress.ReadCount), progress.ViolationCount)
	return admin.Progress{
		Summary:        summary,
		CompletedCount: int(min(progress.Elapsed, totalDuration).Milliseconds()),
		TotalCount:     int(totalDuration.Milliseconds()),
	}
}

// runLoad returns a report, which is otherwise nil, also if the check of the records fails.
func (r *run) runLoad(ctx context.Context, load bench.Config, onProgress func(bench.Progress)) (*bench.Report, error) {
	load.OnProgress = func(progress bench.Progress) {
		r.checkProcesses()
		onProgress(progress)
	}
	report, err := bench.Run(ctx, load)
	if err != nil && !errors.Is(err, bench.ErrCheckFailed) {
		return nil, err
	}
	return &report, err
}

func (r *run) preloadTopic(ctx context.Context) error {
	if r.PreloadBytes == 0 {
		return nil
	}
	r.reportEvent("preloading %s per node", humanize.IBytes(uint64(r.PreloadBytes)))
	if err := r.fillTopic(ctx, r.Load, r.PreloadBytes); err != nil || r.LocalRetention == 0 {
		return err
	}
	return r.waitUntilUploaded(ctx, r.LocalRetention)
}

// fillTopic adds about nodeBytes to each node.
func (r *run) fillTopic(ctx context.Context, load bench.Config, nodeBytes int64) error {
	topicBytes := float64(nodeBytes) * float64(len(r.cluster.Nodes)) / float64(load.ReplicaCount)
	load.Seed += 2
	load.RecordsPerSecond = preloadBytesPerSecond / load.ValueBytes
	load.WarmUp, load.Duration = 0, max(time.Duration(topicBytes/preloadBytesPerSecond*float64(time.Second)), time.Millisecond)
	// Few producers that linger send large batches.
	load.ProducerCount, load.UsesClientDefaults = 2, true
	load.ReaderCount, load.HasBacklogReader = 0, false
	load.TopicsPerProducer, load.Linger, load.BurstInterval, load.BurstLength = 0, nil, 0, 0
	recordCount := int64(topicBytes) / int64(load.ValueBytes)
	_, err := r.runLoad(ctx, load, func(progress bench.Progress) {
		r.Observer.ReportProgress(admin.Progress{
			Summary:        fmt.Sprintf("appended %s of %s records", humanize.Comma(progress.AcknowledgedCount), humanize.Comma(recordCount)),
			CompletedCount: int(progress.AcknowledgedCount),
			TotalCount:     int(recordCount),
		})
	})
	return err
}

func (r *run) measureWithoutChurn(ctx context.Context) (err error) {
	r.reportEvent("measuring %s appends/s without churn", humanize.Comma(int64(r.Load.RecordsPerSecond)))
	var before, after StoreTraffic
	if r.LocalRetention > 0 {
		if before, err = r.readStoreTraffic(ctx); err != nil {
			return err
		}
	}
	r.report.WithoutChurn, err = r.runLoad(ctx, r.Load, func(progress bench.Progress) {
		r.Observer.ReportProgress(DescribeLoad(progress, r.Load.WarmUp+r.Load.Duration))
	})
	if err == nil && r.LocalRetention > 0 {
		after, err = r.readStoreTraffic(ctx)
		r.report.StoreTraffic = after.subtract(before)
	}
	return err
}

// measureWithChurn measures from the first drain until the last rebuilt node is refilled.
func (r *run) measureWithChurn(ctx context.Context) (err error) {
	r.reportEvent("measuring the same load while nodes are drained, removed, wiped and re-added")
	var churn sync.WaitGroup
	churnCtx, cancelChurn := context.WithCancel(ctx)
	startChurn := sync.OnceFunc(func() {
		churn.Go(func() {
			defer cancelChurn()
			if err := r.rebuildNodes(churnCtx); err != nil && churnCtx.Err() == nil {
				r.abort(err)
			}
		})
	})
	load := r.Load
	load.Seed++
	load.Duration, load.Stop = 0, churnCtx.Done()
	r.report.WithChurn, err = r.runLoad(ctx, load, func(progress bench.Progress) {
		if progress.Phase == bench.PhaseMeasuring {
			startChurn()
		} else {
			r.Observer.ReportProgress(DescribeLoad(progress, load.WarmUp))
		}
	})
	cancelChurn()
	churn.Wait()
	if r.report.WithChurn != nil {
		r.report.WithChurn.Events = r.events
	}
	return err
}
