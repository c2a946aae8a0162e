//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// minRampTime lets the queues of a run fill before its measurement starts.
	minRampTime          = 200 * time.Millisecond
	progressPollInterval = 5 * time.Millisecond
	// partitionsPerReplayReader spreads the final read over several connections.
	partitionsPerReplayReader = 8
	maxReplayReaderCount      = 16
	// deletionTime lets the servers free the files of a run before the next one starts.
	deletionTime = 1500 * time.Millisecond
)

// progress is what the connections of one run share.
type progress struct {
	isMeasuring, isStopped, hasAllResponses               atomic.Bool
	requestCount, batchCount, producedBytes, fetchedBytes atomic.Int64
}

func (p *progress) recordRequest(batchCount, sizeBytes int) {
	p.requestCount.Add(1)
	p.batchCount.Add(int64(batchCount))
	p.producedBytes.Add(int64(sizeBytes))
}

// run is one workload on new topics, one for each cluster.
type run struct {
	servers  *servers
	options  *options
	load     workload // of each cluster
	progress progress
	topics   []*topic
	// producers and readers are parallel to topics.
	producers [][]*producer
	readers   [][]*reader
	callers   []*caller
}

func measureWorkload(ctx context.Context, s *servers, load workload, o *options) (result, error) {
	clusterCount := len(s.clusters)
	load.partitionCount = max(cmp.Or(o.partitionCount, load.partitionCount)/clusterCount, 1)
	load.connectionCount = (cmp.Or(o.connectionCount, load.connectionCount) + clusterCount - 1) / clusterCount
	for remainingTime := o.warmUpTime; remainingTime > 0; {
		warmUpOptions := options{
			readerCount: o.readerCount, partitionFetchBytes: o.partitionFetchBytes, maxGigabytes: o.maxGigabytes, duration: remainingTime, system: o.system,
		}
		warmUp, err := (&run{servers: s, options: &warmUpOptions, load: load}).execute(ctx)
		if err != nil {
			return result{}, fmt.Errorf("warm up: %w", err)
		}
		remainingTime -= minRampTime + warmUp.elapsedTime
	}
	return (&run{servers: s, options: o, load: load}).execute(ctx)
}

func (r *run) execute(ctx context.Context) (measured result, err error) {
	defer func() {
		for _, t := range r.topics {
			err = errors.Join(err, t.delete(ctx))
		}
		wakeup.Sleep(ctx, min(deletionTime, r.options.duration))
	}()
	connectionContext, closeConnections := context.WithCancelCause(ctx)
	defer closeConnections(nil)
	for _, cluster := range r.servers.clusters {
		t, err := createTopic(ctx, cluster, r.load.partitionCount)
		if err != nil {
			return result{}, err
		}
		r.topics = append(r.topics, t)
		if err := r.connectClients(connectionContext, t); err != nil {
			return result{}, err
		}
	}

	var producing, reading errgroup.Group
	startClient := func(group *errgroup.Group, work func() error) {
		group.Go(func() error {
			if err := work(); err != nil {
				closeConnections(err)
			}
			return context.Cause(connectionContext)
		})
	}
	for _, tailing := range slices.Concat(r.readers...) {
		startClient(&reading, tailing.readRecords)
	}
	for _, p := range slices.Concat(r.producers...) {
		startClient(&producing, func() error { return p.sendRequests(connectionContext) })
		startClient(&producing, p.receiveResponses)
	}
	for _, c := range r.callers {
		startClient(&producing, func() error { return c.repeatCalls(&r.progress) })
	}
	measured, err = r.measureLoad(connectionContext)
	r.progress.isStopped.Store(true)
	err = cmp.Or(producing.Wait(), err)
	r.progress.hasAllResponses.Store(true)
	if err = cmp.Or(reading.Wait(), err); err != nil {
		return result{}, err
	}
	for _, p := range slices.Concat(r.producers...) {
		measured.latencies.Merge(p.latencies)
	}
	for _, c := range r.callers {
		measured.latencies.Merge(c.latencies)
	}
	for _, t := range r.topics {
		measured.leaderCount += len(t.partitionsByLeader)
	}
	if measured.replayBytesPerSecond, err = r.replayTopics(connectionContext); err != nil {
		return result{}, err
	}
	return measured, r.compareRecords()
}

func (r *run) connectClients(ctx context.Context, t *topic) error {
	var producers []*producer
	var readers []*reader
	for address, partitions := range t.partitionsByLeader {
		for range (r.load.connectionCount + len(t.partitionsByLeader) - 1) / len(t.partitionsByLeader) {
			if r.load.newCaller != nil {
				c, err := r.load.newCaller(ctx, t, address, r.load, len(r.callers))
				if err != nil {
					return err
				}
				r.callers = append(r.callers, c)
				continue
			}
			p, err := newProducer(ctx, t, address, r.load, &r.progress)
			if err != nil {
				return err
			}
			producers = append(producers, p)
		}
		for range r.options.readerCount {
			shuffled := slices.Clone(partitions)
			rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
			for assigned := range slices.Chunk(shuffled, cmp.Or(r.load.partitionsPerReader, len(shuffled))) {
				tailing, err := newReader(ctx, t, address, assigned, r.options.partitionFetchBytes, &r.progress)
				if err != nil {
					return err
				}
				readers = append(readers, tailing)
			}
		}
	}
	r.producers, r.readers = append(r.producers, producers), append(r.readers, readers)
	return nil
}

func (r *run) measureLoad(ctx context.Context) (result, error) {
	wakeup.Sleep(ctx, cmp.Or(r.load.rampTime, min(minRampTime, r.options.duration)))
	meter, err := startMeter(ctx, r.servers, r.options, r.load.name, &r.progress)
	if err != nil {
		return result{}, err
	}
	r.progress.isMeasuring.Store(true)
	maxBytes := int64(r.options.maxGigabytes*1e9) / int64(len(r.servers.clusters[0].Nodes))
	for deadline := time.Now().Add(r.options.duration); time.Now().Before(deadline) && r.progress.producedBytes.Load() < maxBytes; {
		if !wakeup.Sleep(ctx, progressPollInterval) {
			break
		}
	}
	r.progress.isMeasuring.Store(false)
	used, err := meter.stop(ctx)
	return result{name: r.load.name, usage: used, latencies: newLatencyHistogram()}, err
}

// replayTopics reads everything with additional readers.
func (r *run) replayTopics(ctx context.Context) (bytesPerSecond float64, err error) {
	var replaying []*reader
	for index, t := range r.topics {
		for address, all := range t.partitionsByLeader {
			for partitions := range slices.Chunk(all, max(partitionsPerReplayReader, len(all)/maxReplayReaderCount)) {
				added, err := newReader(ctx, t, address, partitions, r.options.partitionFetchBytes, &r.progress)
				if err != nil {
					return 0, err
				}
				replaying, r.readers[index] = append(replaying, added), append(r.readers[index], added)
			}
		}
	}
	var reading errgroup.Group
	startTime := time.Now()
	for _, added := range replaying {
		reading.Go(added.readRecords)
	}
	err = reading.Wait()
	return float64(r.progress.producedBytes.Load()) / time.Since(startTime).Seconds(), err
}

func (r *run) compareRecords() error {
	for index, t := range r.topics {
		acknowledged := make([]ledger, r.load.partitionCount)
		for _, p := range r.producers[index] {
			for partition, part := range p.ledgers {
				acknowledged[partition].addLedger(part)
			}
		}
		for _, finished := range r.readers[index] {
			for partition, checker := range finished.checkers {
				if err := compareLedgers(acknowledged[partition], checker.ledger); err != nil {
					return fmt.Errorf("partition %d of topic %q: %w", partition, t.name, err)
				}
			}
		}
	}
	return nil
}
