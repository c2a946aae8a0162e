package soak

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// The load is light, because topics keep every record and each move copies them.
const (
	loadValueBytes         = 32
	loadRecordsPerSecond   = 50
	maxPartitionRecordRate = 5
	clientRetryInterval    = 100 * time.Millisecond
	// clientIdleTimeout closes the connections to former leaders before a sample.
	clientIdleTimeout = 4 * time.Second
)

// appendPause blocks producers while it is locked for writing.
type appendPause struct{ sync.RWMutex }

// OnProduceRecordBuffered implements kgo.HookProduceRecordBuffered.
func (p *appendPause) OnProduceRecordBuffered(*kgo.Record) {
	p.RLock()
	defer p.RUnlock()
}

// load is one run of the load generator.
type load struct {
	stop, finished chan struct{}
	// report and err are valid once finished is closed.
	report bench.Report
	err    error
}

func (l *load) isStopped() bool {
	select {
	case <-l.stop:
		return true
	default:
		return false
	}
}

// startLoad creates a topic, and appends to it and reads it until checkRecords.
func (t *testbed) startLoad(ctx context.Context, topic string, partitionCount, replicaCount int) error {
	err := runStep(ctx, func(ctx context.Context) error {
		_, err := t.admin.CreateTopic(ctx, admin.CreateTopicRequest{
			Name: topic, PartitionCount: partitionCount, TopicSettings: admin.TopicSettings{ReplicaCount: &replicaCount},
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("create topic %q: %w", topic, err)
	}
	l, started := &load{stop: make(chan struct{}), finished: make(chan struct{})}, make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(started) })
	config := bench.DefaultConfig()
	config.Brokers, config.Credentials, config.Topic = t.cluster.ListKafkaAddresses(), t.cluster.Credentials, topic
	config.RecordsPerSecond, config.ValueBytes = min(loadRecordsPerSecond, maxPartitionRecordRate*partitionCount), loadValueBytes
	config.ProducerCount, config.ReaderCount = 1, 1
	config.WarmUp, config.Duration, config.Stop, config.Timeout = 0, 0, l.stop, stepTimeout
	config.OnProgress = func(bench.Progress) { reportStart() }
	config.ClientOptions = []kgo.Opt{kgo.WithHooks(&t.appendPause), kgo.ConnIdleTimeout(clientIdleTimeout)}
	t.loads = append(t.loads, l)
	go func() {
		defer close(l.finished)
		l.report, l.err = bench.Run(ctx, config)
	}()
	select {
	case <-started:
		return nil
	case <-l.finished:
		return l.err
	}
}

// checkRecords stops the loads, and compares the replicas of every group.
func (t *testbed) checkRecords(ctx context.Context, result *Result) error {
	for _, l := range t.loads {
		close(l.stop)
		<-l.finished
		if errors.Is(l.err, bench.ErrCheckFailed) {
			result.addFailure("records of topic %q: %+v", l.report.Topic, l.report.Check.Violations)
		} else if l.err != nil {
			return l.err
		}
		result.RecordCount += l.report.Check.AcknowledgedCount
	}
	return runStep(ctx, func(ctx context.Context) error {
		report, err := t.admin.Verify(ctx, admin.VerifyRequest{})
		if err == nil && len(report.Findings) > 0 {
			result.addFailure("comparison of replicas: %+v", report.Findings)
		}
		return err
	})
}

// appendToPartitions returns once a new client has appended a record to each of partitions.
func (t *testbed) appendToPartitions(ctx context.Context, partitions []int32, valueBytes int) error {
	client, err := kgo.NewClient(
		kgo.SeedBrokers(t.cluster.ListKafkaAddresses()...),
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerLinger(0),
		kgo.ProducerBatchCompression(kgo.NoCompression()),
		kgo.RetryBackoffFn(func(int) time.Duration { return clientRetryInterval }),
		kgo.MetadataMinAge(clientRetryInterval),
	)
	if err != nil {
		return err
	}
	closeClient := sync.OnceFunc(client.Close)
	defer closeClient()
	records, value := make([]*kgo.Record, len(partitions)), make([]byte, valueBytes)
	for index, partition := range partitions {
		records[index] = &kgo.Record{Topic: topicName, Partition: partition, Value: value}
	}
	return runStep(ctx, func(ctx context.Context) error {
		// An idempotent producer ignores the context of a record that it has already sent.
		defer context.AfterFunc(ctx, closeClient)()
		if err := client.ProduceSync(ctx, records...).FirstErr(); err != nil {
			return fmt.Errorf("append to %d partitions: %w", len(partitions), err)
		}
		return nil
	})
}
