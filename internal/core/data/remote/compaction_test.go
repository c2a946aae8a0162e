package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestCompactionExcludesRemoteStorageButItsSegmentsCanBeUploadedLater(t *testing.T) {
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configureNode})
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
	f.createTopic(metadata.RemoteSettings{LocalRetentionMillis: 1})
	setPolicy := func(policy metadata.CleanupPolicy) error {
		_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, Compaction: metadata.CompactionChange{Policy: &policy}}})
		return err
	}
	for offset, key := range []string{"a", "a", "b", "c", "c"} {
		record := recordbatchtest.Record{Key: []byte(key), Value: []byte(formatValue(int64(offset)))}
		f.propose(partition.EncodeAppend(recordbatchtest.Batch{Records: []recordbatchtest.Record{record}}.Encode(), f.Simulator.Now()))
	}
	f.propose(partition.EncodeRoll(f.Simulator.Now()))
	require.NoError(t, setPolicy(metadata.CleanupCompact))
	require.ErrorIs(t, f.alterTopic(metadata.RemoteChange{IsEnabled: new(true)}), metadata.ErrInvalidTopicSettings)
	f.WaitUntil("the pass has finished", func() bool { return f.getMachine().GetCleanedOffset() > 0 })

	require.NoError(t, setPolicy(metadata.CleanupDelete))
	require.NoError(t, f.alterTopic(metadata.RemoteChange{IsEnabled: new(true)}))
	require.ErrorIs(t, setPolicy(metadata.CleanupCompactDelete), metadata.ErrInvalidTopicSettings)
	f.waitUntilUploaded()
	records, err := recordbatchtest.Decode(f.readWithRetries(forward.Query{MaxBytes: 4 << 10}).Batches)
	require.NoError(t, err)
	var actual []string
	for _, record := range records {
		actual = append(actual, string(record.Value))
	}
	require.Equal(t, []string{formatValue(1), formatValue(2), formatValue(4)}, actual)
}
