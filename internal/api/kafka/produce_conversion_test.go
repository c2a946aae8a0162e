package kafka

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// newConvertingTopic takes pairs of a name and a value.
func newConvertingTopic(t *testing.T, settings ...string) (*rawClient, metadata.Topic) {
	h := newHarness(t, Config{})
	client, creation := h.connect(), newCreation("events", 1, 1, settings...)
	requireCode(t, kerr.InvalidConfig, client.createTopics(7, 0, creation)[0].ErrorCode, "before cluster version 4")
	h.activateVersion(version.V4)
	requireCode(t, nil, client.createTopics(7, 0, creation)[0].ErrorCode)
	require.Equal(t, settings[0]+"="+settings[1], formatEntries(client.describeConfig(4, eventsResource, settings[0]).Configs))
	topic, _ := h.cluster.GetView().GetTopic("events")
	return client, topic
}

func TestTopicStoresEveryBatchWithItsCodec(t *testing.T) {
	for expected, name := range []string{"uncompressed", "gzip", "snappy", "lz4", "zstd"} {
		client, topic := newConvertingTopic(t, "compression.type", name)
		var offset int64
		for compression := range recordbatch.CompressionZstd + 1 {
			for _, valueBytes := range []int{10, 2 * maxLoopDecompressionBytes} {
				record := recordbatchtest.Record{Key: []byte("key"), Value: bytes.Repeat([]byte("v"), valueBytes), TimestampMillis: 7}
				batch := recordbatchtest.Batch{Records: []recordbatchtest.Record{record}, Compression: compression}.Encode()
				requireCode(t, nil, client.produceBatch("events", batch).ErrorCode)
				stored := client.fetchPartitions(newFetchRequest(topic, offset))[0].RecordBatches
				require.EqualValues(t, expected, recordbatch.Header(stored).GetCompression())
				records, err := recordbatchtest.Decode(stored)
				require.NoError(t, err)
				record.Offset, record.LeaderEpoch = offset, records[0].LeaderEpoch
				require.Equal(t, []recordbatchtest.Record{record}, records)
				offset++
			}
		}
	}
}

func TestBatchThatOutgrowsTheLimitWithoutItsCompressionIsRefused(t *testing.T) {
	client, _ := newConvertingTopic(t, "compression.type", "uncompressed")
	batch := recordbatchtest.Batch{Records: []recordbatchtest.Record{{Value: make([]byte, 2<<20)}}, Compression: recordbatch.CompressionZstd}
	requireCode(t, kerr.MessageTooLarge, client.produceBatch("events", batch.Encode()).ErrorCode)
}

func TestAppendTimeReplacesTheTimestampsOfTheProducer(t *testing.T) {
	client, topic := newConvertingTopic(t, "message.timestamp.type", "LogAppendTime", "message.timestamp.before.max.ms", "0")
	startMillis := time.Now().UnixMilli()
	batch := recordbatchtest.Batch{
		Records: []recordbatchtest.Record{{TimestampMillis: 5}, {TimestampMillis: 1 << 60}}, Producer: &recordbatchtest.Producer{ID: 7},
	}.Encode()
	appendMillis := client.produceBatch("events", batch).LogAppendTime
	require.True(t, startMillis <= appendMillis && appendMillis <= time.Now().UnixMilli(), appendMillis)
	repeated := client.produceBatch("events", batch)
	require.Equal(t, []int64{0, 0, noValue}, []int64{int64(repeated.ErrorCode), repeated.BaseOffset, repeated.LogAppendTime})

	records, err := recordbatchtest.Decode(client.fetchPartitions(newFetchRequest(topic, 0))[0].RecordBatches)
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.Equal(t, []int64{appendMillis, appendMillis}, []int64{records[0].TimestampMillis, records[1].TimestampMillis})
	found := client.listOffset(6, 0, 6)
	require.Equal(t, []int64{0, appendMillis}, []int64{found.Offset, found.Timestamp})
	require.EqualValues(t, noValue, client.listOffset(6, 0, appendMillis+1).Offset)
}

func TestTimestampOutsideTheBoundsRefusesItsBatch(t *testing.T) {
	client, _ := newConvertingTopic(t, "message.timestamp.after.max.ms", "3600000", "message.timestamp.before.max.ms", "7200000")
	now := time.Now()
	for timestampMillis, expected := range map[int64]error{
		now.Add(-3 * time.Hour).UnixMilli(): kerr.InvalidTimestamp, now.Add(-90 * time.Minute).UnixMilli(): nil,
		now.Add(90 * time.Minute).UnixMilli(): kerr.InvalidTimestamp, now.Add(time.Minute).UnixMilli(): nil, noValue: nil,
	} {
		batch := recordbatchtest.Batch{Records: []recordbatchtest.Record{{TimestampMillis: now.UnixMilli()}, {TimestampMillis: timestampMillis}}}
		requireCode(t, expected, client.produceBatch("events", batch.Encode()).ErrorCode, timestampMillis)
	}
}
