// Command compaction measures how fast a cluster of churnlog or Kafka compacts a partition, and how that delays appends.
//
// It writes each key once and then as many updates of random keys, measures appends to another topic, enables
// compaction, and measures them again until the last update is compacted. It then checks every record.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	tableTopic, probeTopic = "table", "probe"
	segmentBytes           = 64 << 20
	// markerKey ends the log twice, so its first record is the last one that compaction removes.
	markerKey, paddingKey = "marker", "padding"
	pollInterval          = 20 * time.Millisecond
)

type options struct {
	brokers                            string
	keyCount, valueBytes, replicaCount int
	probeRate                          int
	baselineDuration, timeout          time.Duration
	compression                        string
}

func main() {
	var o options
	flag.StringVar(&o.brokers, "brokers", "127.0.0.1:9092", "addresses of a cluster without topics")
	flag.IntVar(&o.keyCount, "keys", 4_000_000, "number of keys; the log has twice as many records")
	flag.IntVar(&o.valueBytes, "value-bytes", 100, "size of each value, at least 8")
	flag.IntVar(&o.replicaCount, "replicas", 3, "replicas of both topics")
	flag.IntVar(&o.probeRate, "probe-rate", 2000, "appends of 1 KiB per second whose latency is measured; 0 measures the rate alone")
	flag.DurationVar(&o.baselineDuration, "baseline", 10*time.Second, "duration of the appends before the compaction, and again after it")
	flag.DurationVar(&o.timeout, "timeout", time.Hour, "limit of the whole run")
	flag.StringVar(&o.compression, "compression", "none", "none, lz4 or zstd")
	flag.Parse()
	if err := runBenchmark(o); err != nil {
		log.Fatal(err)
	}
}

// table is the partition that is compacted.
type table struct {
	options
	client *kgo.Client
	// lastOffsets has the offset of each key's latest record, whose value starts with that offset.
	lastOffsets  []int64
	markerOffset int64
}

func runBenchmark(o options) error {
	ctx, cancel := context.WithTimeout(context.Background(), o.timeout)
	defer cancel()
	codec, isKnown := map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}[o.compression]
	if !isKnown || o.valueBytes < 8 || o.keyCount < 1 {
		return errors.New("--compression, --value-bytes or --keys is invalid; see --help")
	}
	client, err := o.newClient(kgo.ProducerBatchCompression(codec), kgo.ProducerBatchMaxBytes(64<<10), kgo.MaxBufferedRecords(50_000))
	if err != nil {
		return err
	}
	defer client.Close()
	admin, t := kadm.NewClient(client), &table{options: o, client: client, lastOffsets: make([]int64, o.keyCount)}
	settings := map[string]*string{"segment.bytes": new(strconv.Itoa(segmentBytes)), "min.cleanable.dirty.ratio": new("0")}
	_, tableErr := admin.CreateTopic(ctx, 1, int16(o.replicaCount), settings, tableTopic)
	_, probeErr := admin.CreateTopic(ctx, 12, int16(o.replicaCount), nil, probeTopic)
	if err := errors.Join(tableErr, probeErr); err != nil {
		return err
	}
	logBytes, err := t.writeLog(ctx)
	if err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	var cleaningTime time.Duration
	waitForBaseline := func() error { time.Sleep(o.baselineDuration); return nil }
	err = o.measureAppends(ctx, []phase{
		{"warm-up", waitForBaseline},
		{"before", waitForBaseline},
		{"during", func() (err error) { cleaningTime, err = t.compact(ctx); return err }},
		{"after", waitForBaseline},
	})
	if err != nil {
		return err
	}
	if err := t.checkRecords(ctx); err != nil {
		return fmt.Errorf("check the records: %w", err)
	}
	fmt.Printf("log_mb=%.0f cleaning_s=%.2f cleaning_mb_s=%.1f records=checked\n", float64(logBytes)/1e6, cleaningTime.Seconds(), float64(logBytes)/1e6/cleaningTime.Seconds())
	return nil
}

func (o options) newClient(extra ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(extra, kgo.SeedBrokers(strings.Split(o.brokers, ",")...))...)
}

// writeLog returns the size of the keys and values before the padding, which rolls the last segment.
func (t *table) writeLog(ctx context.Context) (logBytes int64, err error) {
	var failure atomic.Pointer[error]
	sendRecord := func(key, value []byte) {
		t.client.Produce(ctx, &kgo.Record{Topic: tableTopic, Key: key, Value: value}, func(_ *kgo.Record, err error) {
			if err != nil {
				failure.Store(&err)
			}
		})
	}
	random := rand.NewChaCha8([32]byte{})
	for offset := range 2 * t.keyCount {
		keyIndex, value := offset, binary.BigEndian.AppendUint64(make([]byte, 0, t.valueBytes+16), uint64(offset))
		if offset >= t.keyCount {
			keyIndex = int(random.Uint64() % uint64(t.keyCount))
		}
		for len(value) < t.valueBytes {
			value = append(strconv.AppendUint(append(value, `"count":`...), random.Uint64()%10_000, 10), ',')
		}
		key := strconv.AppendInt(nil, int64(keyIndex), 10)
		sendRecord(key, value[:t.valueBytes])
		t.lastOffsets[keyIndex], logBytes = int64(offset), logBytes+int64(len(key)+t.valueBytes)
	}
	t.markerOffset = 2 * int64(t.keyCount)
	sendRecord([]byte(markerKey), []byte{})
	sendRecord([]byte(markerKey), []byte{})
	padding := make([]byte, 32<<10)
	_, _ = random.Read(padding) // never fails
	for range segmentBytes/len(padding) + 1 {
		sendRecord([]byte(paddingKey), padding)
	}
	if err := t.client.Flush(ctx); err != nil || failure.Load() == nil {
		return logBytes, err
	}
	return 0, *failure.Load()
}

// compact returns the time from the change of the policy until the leader has removed the first marker.
func (t *table) compact(ctx context.Context) (time.Duration, error) {
	admin := kadm.NewClient(t.client)
	responses, err := admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact")}}, tableTopic)
	if err != nil || responses[0].Err != nil {
		return 0, fmt.Errorf("enable compaction: %v: %w", responses, err)
	}
	startTime := time.Now()
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset, partition.PartitionMaxBytes = t.markerOffset, 1
	for ; ; time.Sleep(pollInterval) {
		// A node that stalls hands its leaders over. admin would answer from a cache.
		lookup := kmsg.NewPtrMetadataRequest()
		lookup.Topics = []kmsg.MetadataRequestTopic{{Topic: new(tableTopic)}}
		metadata, err := lookup.RequestWith(ctx, t.client)
		if err != nil {
			return 0, err
		}
		topic, request := metadata.Topics[0], kmsg.NewPtrFetchRequest()
		request.Topics = []kmsg.FetchRequestTopic{{Topic: tableTopic, TopicID: topic.TopicID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
		response, err := request.RequestWith(ctx, t.client.Broker(int(topic.Partitions[0].Leader)))
		if err != nil {
			return 0, err
		}
		fetched, nextOffset := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: t.markerOffset}, &response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
		if nextOffset > t.markerOffset && (len(fetched.Records) == 0 || fetched.Records[0].Offset > t.markerOffset) {
			return time.Since(startTime), nil
		}
	}
}

// checkRecords requires exactly the latest record of each key.
func (t *table) checkRecords(ctx context.Context) error {
	consumer, err := t.newClient(kgo.ConsumeTopics(tableTopic))
	if err != nil {
		return err
	}
	defer consumer.Close()
	for recordCount := 0; ; {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			if record.Offset >= t.markerOffset {
				if recordCount != t.keyCount {
					return fmt.Errorf("expected %d records, actual %d", t.keyCount, recordCount)
				}
				return nil
			}
			keyIndex, err := strconv.Atoi(string(record.Key))
			if recordCount++; err != nil || t.lastOffsets[keyIndex] != record.Offset || binary.BigEndian.Uint64(record.Value) != uint64(record.Offset) {
				return fmt.Errorf("the record with key %q at offset %d is not the latest one", record.Key, record.Offset)
			}
		}
	}
}
