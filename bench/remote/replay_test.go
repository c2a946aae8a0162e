//go:build s3

// Package remote measures remote storage on a real S3 server. With weed in PATH, run:
//
//	go test -tags s3 -bench Replay ./bench/remote
package remote

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/platform/s3store"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/testing/s3test"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	topicName  = "history"
	valueBytes = 4 << 10
	// A new partition has small segments until its leader has seen firstRecordCount, which takes under segmentSizeDelay.
	firstRecordCount, segmentSizeDelay = 100, 3 * time.Second
	// The store's own rate is that of as many requests as one node runs.
	storeRequestCount, storeRequestBytes = 32, 1 << 20
)

var (
	binaryPath   = flag.String("binary", "../../bin/churnlog", "the churnlog `executable`")
	requestDelay = flag.Duration("delay", 30*time.Millisecond, "what the proxy adds to each request")
	topicBytes   = flag.Int("topic-bytes", 1000e6, "the size of the topic")
)

type replayCase struct{ partitionCount, consumerCount, segmentBytes, batchBytes int }

type replayBed struct {
	replayCase
	b           *testing.B
	node        *devcluster.Node
	client      *admin.Client
	proxy       *s3test.Proxy
	location    objectstore.Location
	recordCount int // per partition
}

// BenchmarkReplay has default consumers read a topic from a node with an empty cache, through a proxy that delays each request.
func BenchmarkReplay(b *testing.B) {
	for _, tested := range []replayCase{
		{1, 1, 64 << 20, 1e6},
		{1, 1, 8 << 20, 1e6},
		{1, 1, 1 << 20, 1e6},
		{16, 4, 8 << 20, 600e3},
		{100, 4, 8 << 20, 600e3},
		{100, 4, 8 << 20, 16e3},
		{400, 4, 8 << 20, 100e3},
	} {
		name := fmt.Sprintf("partitions=%d/segment=%dMiB/batch=%dkB", tested.partitionCount, tested.segmentBytes>>20, tested.batchBytes/1000)
		b.Run(name, func(b *testing.B) {
			bed := startReplayBed(b, tested)
			var replayTime, storeTime time.Duration
			var storeBytes int64
			totals := map[string]float64{}
			for b.Loop() {
				replayTime += bed.replayTopic()
				metrics, err := bed.client.GetMetrics(b.Context(), bed.node.AdminAddress)
				require.NoError(b, err)
				for name, value := range metrics {
					totals[name] += value
				}
				sizeBytes, elapsed := bed.readStore()
				storeBytes, storeTime = storeBytes+sizeBytes, storeTime+elapsed
			}
			readGB := float64(storeBytes) / 1e9
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(1000*readGB/replayTime.Seconds(), "MB/s")
			b.ReportMetric(1000*readGB/storeTime.Seconds(), "store-MB/s")
			b.ReportMetric(totals["churnlog_remote_read_requests_total"]/readGB, "GETs/GB")
			b.ReportMetric(totals["churnlog_remote_loaded_bytes_total"]/1e9/readGB, "loaded/read")
			b.ReportMetric(totals["churnlog_remote_cache_misses_total"]/readGB, "misses/GB")
			b.ReportMetric(totals["process_cpu_seconds_total"]/readGB, "CPU-s/GB")
		})
	}
}

func startReplayBed(b *testing.B, tested replayCase) *replayBed {
	proxy := s3test.StartProxy(b, s3test.StartServer(b), 1)
	cluster, err := devcluster.New(devcluster.Config{
		BinaryPath: *binaryPath, Directory: b.TempDir(), NodeCount: 1, ServeArguments: []string{"--remote-credentials-file", proxy.CredentialsFile},
	})
	require.NoError(b, err)
	bed := &replayBed{
		replayCase: tested, b: b, node: cluster.Nodes[0], client: cluster.NewAdminClient(), proxy: proxy,
		location: proxy.GetLocation("replay"), recordCount: *topicBytes / valueBytes / tested.partitionCount,
	}
	b.Cleanup(func() {
		bed.client.Close()
		require.NoError(b, cluster.Close())
	})
	require.NoError(b, cluster.Start(b.Context()))
	_, err = bed.client.SetRemoteStore(b.Context(), admin.RemoteStoreChange{Location: bed.location})
	require.NoError(b, err)
	_, err = bed.client.CreateTopic(b.Context(), admin.CreateTopicRequest{
		Name: topicName, PartitionCount: tested.partitionCount,
		TopicSettings: admin.TopicSettings{CleanupSettings: admin.CleanupSettings{SegmentBytes: new(int64(tested.segmentBytes))}},
	})
	require.NoError(b, err)
	bed.appendRecords(firstRecordCount)
	time.Sleep(segmentSizeDelay)
	bed.appendRecords(bed.recordCount - firstRecordCount)
	bed.uploadTopic()
	proxy.SetConditions(s3test.Conditions{Delay: *requestDelay})
	return bed
}

func (r *replayBed) appendRecords(recordCount int) {
	producer, err := kgo.NewClient(kgo.SeedBrokers(r.node.KafkaAddress), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchMaxBytes(int32(r.batchBytes)), kgo.ProducerBatchCompression(kgo.NoCompression()))
	require.NoError(r.b, err)
	defer producer.Close()
	value, random := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(value) // never fails
	for partition := range int32(r.partitionCount) {
		records := make([]*kgo.Record, recordCount)
		for index := range records {
			records[index] = &kgo.Record{Topic: topicName, Partition: partition, Value: value}
		}
		require.NoError(r.b, producer.ProduceSync(r.b.Context(), records...).FirstErr())
	}
}

func (r *replayBed) uploadTopic() {
	kafka, err := kadm.NewOptClient(kgo.SeedBrokers(r.node.KafkaAddress))
	require.NoError(r.b, err)
	defer kafka.Close()
	_, err = kafka.AlterTopicConfigs(r.b.Context(), []kadm.AlterConfig{{Name: "segment.ms", Value: new("1000")}}, topicName)
	require.NoError(r.b, err)
	_, err = r.client.AlterTopic(r.b.Context(), topicName, admin.AlterTopicRequest{TopicSettings: admin.TopicSettings{
		RemoteTopicSettings: admin.RemoteTopicSettings{HasRemoteStorage: new(true), LocalRetentionMillis: new(int64(1))},
	}})
	require.NoError(r.b, err)
	require.NoError(r.b, poll.WaitUntil(r.b.Context(), func() error {
		status, err := r.client.GetRemoteStorage(r.b.Context())
		if err == nil && (status.LocalBytes > 0 || status.RemoteBytes == 0) {
			return errors.New("segments are still local")
		}
		return err
	}))
}

// replayTopic restarts the node, and returns the time in which the consumers read all records.
func (r *replayBed) replayTopic() time.Duration {
	r.node.Kill()
	require.NoError(r.b, r.node.Start())
	_, err := r.client.WaitForCondition(r.b.Context(), admin.Healthy)
	require.NoError(r.b, err)
	startTime := time.Now()
	consumers, ctx := errgroup.WithContext(r.b.Context())
	for consumerIndex := range r.consumerCount {
		offsets := map[int32]kgo.Offset{}
		for partition := consumerIndex; partition < r.partitionCount; partition += r.consumerCount {
			offsets[int32(partition)] = kgo.NewOffset().At(0)
		}
		consumers.Go(func() error { return r.consumePartitions(ctx, offsets) })
	}
	require.NoError(r.b, consumers.Wait())
	return time.Since(startTime)
}

func (r *replayBed) consumePartitions(ctx context.Context, offsets map[int32]kgo.Offset) error {
	remainingCount, nextOffsets := len(offsets)*r.recordCount, map[int32]int64{}
	consumer, err := kgo.NewClient(kgo.SeedBrokers(r.node.KafkaAddress), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topicName: offsets}))
	if err != nil {
		return err
	}
	defer consumer.Close()
	for remainingCount > 0 {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			if expected := nextOffsets[record.Partition]; record.Offset != expected || len(record.Value) != valueBytes {
				return fmt.Errorf("partition %d: expected offset %d, actual %d with %d bytes", record.Partition, expected, record.Offset, len(record.Value))
			}
			nextOffsets[record.Partition]++
			remainingCount--
		}
	}
	return nil
}

// readStore reads all segments through the proxy, without a node.
func (r *replayBed) readStore() (sizeBytes int64, elapsed time.Duration) {
	credentials, err := s3store.LoadCredentialsFile(r.proxy.CredentialsFile)
	require.NoError(r.b, err)
	backend, err := s3store.New(r.location, credentials)
	require.NoError(r.b, err)
	var objects []objectstore.ObjectInfo
	for startAfter := ""; ; startAfter = objects[len(objects)-1].Key {
		page, err := backend.ListObjects(r.b.Context(), "", startAfter)
		require.NoError(r.b, err)
		if objects = append(objects, page...); len(page) == 0 {
			break
		}
	}
	var totalBytes atomic.Int64
	startTime := time.Now()
	requests, ctx := errgroup.WithContext(r.b.Context())
	requests.SetLimit(storeRequestCount)
	for _, object := range objects {
		_, isSegment := objectstore.ParseSegmentKey(object.Key)
		for position := int64(0); isSegment && position < object.SizeBytes; position += storeRequestBytes {
			requests.Go(func() error {
				body, err := backend.GetObject(ctx, object.Key, position, storeRequestBytes)
				if err != nil {
					return err
				}
				defer body.Close()
				readBytes, err := io.Copy(io.Discard, body)
				totalBytes.Add(readBytes)
				return err
			})
		}
	}
	require.NoError(r.b, requests.Wait())
	return totalBytes.Load(), time.Since(startTime)
}
