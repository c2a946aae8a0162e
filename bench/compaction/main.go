// Command compaction measures how fast a cluster of churnlog or Kafka compacts a partition, and how that delays appends.
//
// In each of several tables, it writes each key once and then as many updates of random keys. For one table after another, it
// measures appends to another topic, enables compaction, and measures them again until the last update is compacted.
// It then checks every record, and prints the latencies of all rounds together.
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

	"github.com/churnlog/churnlog/internal/tool/bench"
)

const (
	probeTopic   = "probe"
	segmentBytes = 64 << 20
	// markerKey ends the log twice, so its first record is the last one that compaction removes.
	markerKey, paddingKey = "marker", "padding"
	pollInterval          = 20 * time.Millisecond
)

type options struct {
	brokers, adminAddresses            string
	keyCount, valueBytes, replicaCount int
	probeRate, roundCount              int
	baselineDuration, timeout          time.Duration
	compression                        string
}

func main() {
	var o options
	flag.StringVar(&o.brokers, "brokers", "127.0.0.1:9092", "addresses of a cluster without topics")
	flag.StringVar(&o.adminAddresses, "admin", "", "admin addresses of all nodes of churnlog, from which to print the stages of the appends")
	flag.IntVar(&o.roundCount, "rounds", 1, "number of tables")
	flag.IntVar(&o.keyCount, "keys", 4_000_000, "number of keys of a table, which has twice as many records")
	flag.IntVar(&o.valueBytes, "value-bytes", 100, "size of each value, at least 8")
	flag.IntVar(&o.replicaCount, "replicas", 3, "replicas of both topics")
	flag.IntVar(&o.probeRate, "probe-rate", 2000, "appends of 1 KiB per second whose latency is measured; 0 measures the rate alone")
	flag.DurationVar(&o.baselineDuration, "baseline", 10*time.Second, "duration of the appends before each compaction; those after it last half as long")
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
	topic  string
	client *kgo.Client
	// lastOffsets has the offset of each key's latest record, whose value starts with that offset.
	lastOffsets  []int64
	markerOffset int64
}

func runBenchmark(o options) error {
	ctx, cancel := context.WithTimeout(context.Background(), o.timeout)
	defer cancel()
	codec, isKnown := map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}[o.compression]
	if !isKnown || o.valueBytes < 8 || min(o.keyCount, o.roundCount) < 1 {
		return errors.New("--compression, --value-bytes, --keys or --rounds is invalid; see --help")
	}
	client, err := o.newClient(kgo.ProducerBatchCompression(codec), kgo.ProducerBatchMaxBytes(64<<10), kgo.MaxBufferedRecords(50_000))
	if err != nil {
		return err
	}
	defer client.Close()
	defer bench.ReserveHeap()()
	if _, err := kadm.NewClient(client).CreateTopic(ctx, 12, int16(o.replicaCount), nil, probeTopic); err != nil {
		return err
	}
	var tables []*table
	var logBytes int64
	var cleaningTime time.Duration
	newIdlePhase := func(name string, duration time.Duration) phase {
		return phase{name, func() error { time.Sleep(duration); return nil }}
	}
	phases := []phase{newIdlePhase(warmUpName, o.baselineDuration)}
	for round := range o.roundCount {
		t := &table{options: o, topic: fmt.Sprint("table-", round), client: client, lastOffsets: make([]int64, o.keyCount)}
		tableBytes, err := t.writeLog(ctx)
		if err != nil {
			return fmt.Errorf("write %s: %w", t.topic, err)
		}
		tables, logBytes = append(tables, t), logBytes+tableBytes
		phases = append(phases, newIdlePhase("before", o.baselineDuration), phase{"during", func() error {
			elapsed, err := t.compact(ctx)
			cleaningTime += elapsed
			return err
		}}, newIdlePhase("after", o.baselineDuration/2))
	}
	if err := o.measureAppends(ctx, phases); err != nil {
		return err
	}
	for _, t := range tables {
		if err := t.checkRecords(ctx); err != nil {
			return fmt.Errorf("check the records of %s: %w", t.topic, err)
		}
	}
	fmt.Printf("log_mb=%.0f cleaning_s=%.2f cleaning_mb_s=%.1f records=checked\n", float64(logBytes)/1e6, cleaningTime.Seconds(), float64(logBytes)/1e6/cleaningTime.Seconds())
	return nil
}

func (o options) newClient(extra ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(extra, kgo.SeedBrokers(strings.Split(o.brokers, ",")...))...)
}

// writeLog creates the topic, and returns the size of the keys and values before the padding, which rolls the last segment.
func (t *table) writeLog(ctx context.Context) (logBytes int64, err error) {
	settings := map[string]*string{"segment.bytes": new(strconv.Itoa(segmentBytes)), "min.cleanable.dirty.ratio": new("0")}
	if _, err := kadm.NewClient(t.client).CreateTopic(ctx, 1, int16(t.replicaCount), settings, t.topic); err != nil {
		return 0, err
	}
	var failure atomic.Pointer[error]
	sendRecord := func(key, value []byte) {
		t.client.Produce(ctx, &kgo.Record{Topic: t.topic, Key: key, Value: value}, func(_ *kgo.Record, err error) {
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
	responses, err := admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact")}}, t.topic)
	if err != nil || responses[0].Err != nil {
		return 0, fmt.Errorf("enable compaction: %v: %w", responses, err)
	}
	startTime := time.Now()
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset, partition.PartitionMaxBytes = t.markerOffset, 1
	for ; ; time.Sleep(pollInterval) {
		// A node that stalls hands its leaders over. admin would answer from a cache.
		lookup := kmsg.NewPtrMetadataRequest()
		lookup.Topics = []kmsg.MetadataRequestTopic{{Topic: new(t.topic)}}
		metadata, err := lookup.RequestWith(ctx, t.client)
		if err != nil {
			return 0, err
		}
		topic, request := metadata.Topics[0], kmsg.NewPtrFetchRequest()
		request.Topics = []kmsg.FetchRequestTopic{{Topic: t.topic, TopicID: topic.TopicID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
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
	consumer, err := t.newClient(kgo.ConsumeTopics(t.topic))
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
