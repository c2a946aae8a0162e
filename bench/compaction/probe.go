package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// phase lasts until run returns.
type phase struct {
	name string
	run  func() error
}

// measureAppends appends at a fixed rate during phases, and prints the latencies of each. They count from the scheduled time.
func (o options) measureAppends(ctx context.Context, phases []phase) error {
	client, err := o.newClient(kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()))
	if err != nil {
		return err
	}
	defer client.Close()
	for _, current := range phases {
		result := make(chan error, 1)
		go func() { result <- current.run() }()
		latencies, err := o.appendUntil(ctx, client, func() bool { return len(result) > 0 })
		if err := errors.Join(<-result, err); err != nil {
			return fmt.Errorf("%s: %w", current.name, err)
		}
		if slices.Sort(latencies); len(latencies) > 0 {
			getMillis := func(quantile float64) float64 {
				return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
			}
			fmt.Printf("%s: appends=%d p50_ms=%.2f p99_ms=%.2f p99.9_ms=%.2f max_ms=%.2f\n",
				current.name, len(latencies), getMillis(0.5), getMillis(0.99), getMillis(0.999), getMillis(1))
		}
	}
	return nil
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
