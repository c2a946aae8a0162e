package kafka

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

func TestFranzGoReadsWhatItProduced(t *testing.T) {
	const recordCount, partitionCount = 2000, 4
	for name, option := range map[string]kgo.Opt{
		"none":       kgo.ProducerBatchCompression(kgo.NoCompression()),
		"gzip":       kgo.ProducerBatchCompression(kgo.GzipCompression()),
		"snappy":     kgo.ProducerBatchCompression(kgo.SnappyCompression()),
		"lz4":        kgo.ProducerBatchCompression(kgo.Lz4Compression()),
		"zstd":       kgo.ProducerBatchCompression(kgo.ZstdCompression()),
		"Kafka 0.11": kgo.MaxVersions(kversion.V0_11_0()),
		"Kafka 2.4":  kgo.MaxVersions(kversion.V2_4_0()),
		"committed":  kgo.FetchIsolationLevel(kgo.ReadCommitted()),
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHarness(t, Config{}), newTestContext(t)
			h.createTopic("events", partitionCount)
			client := h.newClient(option, kgo.DefaultProduceTopic("events"), kgo.ConsumeTopics("events"), kgo.ProducerBatchMaxBytes(20_000))
			var records []*kgo.Record
			for index := range recordCount {
				records = append(records, kgo.KeyStringRecord(fmt.Sprint(index), strings.Repeat(fmt.Sprint(index), 50)))
			}
			require.NoError(t, client.ProduceSync(ctx, records...).FirstErr())

			var fetched []*kgo.Record
			for len(fetched) < recordCount {
				fetches := client.PollFetches(ctx)
				require.NoError(t, fetches.Err())
				fetched = append(fetched, fetches.Records()...)
			}
			require.Equal(t, groupByPartition(records), groupByPartition(fetched))
		})
	}
}

func groupByPartition(records []*kgo.Record) map[int32][]string {
	descriptions := map[int32][]string{}
	for _, record := range records {
		descriptions[record.Partition] = append(descriptions[record.Partition], fmt.Sprintf("%d %s %s", record.Offset, record.Key, record.Value))
	}
	return descriptions
}

func TestAdminClientManagesTopics(t *testing.T) {
	admin, ctx := kadm.NewClient(newHarness(t, Config{}).newClient()), newTestContext(t)
	validated, err := admin.ValidateCreateTopics(ctx, 3, 2, nil, "events")
	require.NoError(t, err)
	require.NoError(t, validated.Error())

	created, err := admin.CreateTopic(ctx, 3, 2, map[string]*string{"retention.bytes": new("5000000")}, "events")
	require.NoError(t, err)
	require.EqualValues(t, 2, created.ReplicationFactor)
	require.Equal(t, "5000000", *created.Configs["retention.bytes"].Value)
	require.Equal(t, "-1", *created.Configs["retention.ms"].Value)

	topics, err := admin.ListTopics(ctx)
	require.NoError(t, err)
	require.Equal(t, created.ID, topics["events"].ID)
	offsets, err := admin.ListEndOffsets(ctx, "events")
	require.NoError(t, err)
	require.NoError(t, offsets.Error())
	require.Len(t, offsets["events"], 3)

	_, err = admin.DeleteTopic(ctx, "events")
	require.NoError(t, err)
}

func TestTransactionalClientFailsAtOnceBeforeClusterVersion4(t *testing.T) {
	client := newHarness(t, Config{}).newClient(kgo.TransactionalID("id"))
	_, _, err := client.ProducerID(newTestContext(t))
	require.ErrorIs(t, err, kerr.TransactionalIDAuthorizationFailed)
}
