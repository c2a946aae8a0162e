package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

const (
	warmUpName     = "warm-up"
	sampleInterval = 500 * time.Millisecond
)

// phase lasts until run returns.
type phase struct {
	name string
	run  func() error
}

// pooledPhase has the measurements of all phases with one name.
type pooledPhase struct {
	name      string
	latencies []time.Duration
	periods   []timing.Phase
	// tails has the p99.9 of each phase, in ms.
	tails []float64
}

// getQuantileMillis sorts latencies, which must not be empty.
func getQuantileMillis(latencies []time.Duration, quantile float64) float64 {
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
}

// formatStages summarizes the samples that lie within a period.
func (p *pooledPhase) formatStages(samples []timing.Sample) string {
	run := timing.Run{Phases: []timing.Phase{{Name: p.name, StartTime: p.periods[0].StartTime, EndTime: p.periods[len(p.periods)-1].EndTime}}}
	for _, sample := range samples {
		if slices.ContainsFunc(p.periods, func(period timing.Phase) bool {
			return sample.Since.After(period.StartTime) && sample.Time.Before(period.EndTime)
		}) {
			run.Samples = append(run.Samples, sample)
		}
	}
	return run.FormatMarkdown()
}

// startRecording returns a function that ends the recording of the nodes' timings. It must be called once.
func (o options) startRecording(ctx context.Context) (finish func() ([]timing.Sample, error)) {
	if o.adminAddresses == "" {
		return func() ([]timing.Sample, error) { return nil, nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	addresses, result := strings.Split(o.adminAddresses, ","), make(chan error, 1)
	var samples []timing.Sample
	go func() {
		client := admin.NewClient(admin.ClientConfig{Addresses: addresses})
		defer client.Close()
		result <- timing.Record(ctx, client, addresses, sampleInterval, func(sample timing.Sample) { samples = append(samples, sample) })
	}()
	return func() ([]timing.Sample, error) {
		cancel()
		err := <-result
		return samples, err
	}
}

// measureAppends appends at a fixed rate during phases, and prints the latencies for each name. They count from the scheduled time.
func (o options) measureAppends(ctx context.Context, phases []phase) error {
	finishRecording := o.startRecording(ctx)
	pools, err := o.runPhases(ctx, phases)
	samples, recordingErr := finishRecording()
	if err := errors.Join(err, recordingErr); err != nil {
		return err
	}
	for _, pool := range pools {
		if len(samples) > 0 {
			fmt.Println(pool.formatStages(samples))
		}
	}
	for _, pool := range pools {
		getMillis := func(quantile float64) float64 { return getQuantileMillis(pool.latencies, quantile) }
		fmt.Printf("%s: appends=%d p50_ms=%.2f p99_ms=%.2f p99.9_ms=%.2f max_ms=%.2f p99.9_ms_by_round=%.1f\n",
			pool.name, len(pool.latencies), getMillis(0.5), getMillis(0.99), getMillis(0.999), getMillis(1), pool.tails)
	}
	return nil
}

// runPhases omits the warm-up, and phases without appends, from its result.
func (o options) runPhases(ctx context.Context, phases []phase) (pools []*pooledPhase, err error) {
	client, err := o.newClient(kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	for _, current := range phases {
		result, startTime := make(chan error, 1), time.Now()
		go func() { result <- current.run() }()
		latencies, err := o.appendUntil(ctx, client, func() bool { return len(result) > 0 })
		if err := errors.Join(<-result, err); err != nil {
			return nil, fmt.Errorf("%s: %w", current.name, err)
		}
		if current.name == warmUpName || len(latencies) == 0 {
			continue
		}
		index := slices.IndexFunc(pools, func(pool *pooledPhase) bool { return pool.name == current.name })
		if index < 0 {
			index, pools = len(pools), append(pools, &pooledPhase{name: current.name})
		}
		pool := pools[index]
		pool.periods = append(pool.periods, timing.Phase{StartTime: startTime, EndTime: time.Now()})
		pool.latencies, pool.tails = append(pool.latencies, latencies...), append(pool.tails, getQuantileMillis(latencies, 0.999))
	}
	return pools, nil
}

func (o options) appendUntil(ctx context.Context, client *kgo.Client, isFinished func() bool) (latencies []time.Duration, failure error) {
	var mutex sync.Mutex
	value, startTime := make([]byte, 1<<10), time.Now()
	for index := 0; o.probeRate > 0 && !isFinished(); index++ {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(o.probeRate))
		time.Sleep(time.Until(dueTime))
		client.Produce(ctx, &kgo.Record{Topic: probeTopic, Key: strconv.AppendInt(nil, int64(index), 10), Value: value}, func(_ *kgo.Record, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if latencies = append(latencies, time.Since(dueTime)); err != nil {
				failure = err
			}
		})
	}
	err := client.Flush(ctx)
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(latencies), errors.Join(failure, err)
}
