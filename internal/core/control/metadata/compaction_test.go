package metadata

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/version"
)

func TestCleanupPolicyIsParsedAsTyped(t *testing.T) {
	for text, expected := range map[string]string{
		"compact": "compact", " Delete ": "delete", "compact, DELETE": "compact,delete", "delete,compact,delete": "delete,compact",
	} {
		policy, err := ParseCleanupPolicy(text)
		require.NoError(t, err)
		require.Equal(t, expected, policy.String())
	}
	for _, text := range []string{"", "compact,", "compacted", "compact delete"} {
		_, err := ParseCleanupPolicy(text)
		require.Error(t, err, text)
	}
}

func TestChangeToAZeroValueSurvivesItsEncoding(t *testing.T) {
	expected := CompactionChange{
		Policy: new(CleanupDelete), DeleteRetentionMillis: new(Override[int64]), MinLagMillis: new(int64), MaxLagMillis: new(int64), MinDirtyRatio: new(NewOverride(0.0)),
	}
	actual, err := codec.Unmarshal[CompactionChange](codec.Marshal(expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	settings := actual.MergeInto(CompactionSettings{Policy: CleanupCompact, DeleteRetentionMillis: NewOverride[int64](5)})
	require.Equal(t, DefaultDeleteRetentionMillis, settings.GetDeleteRetentionMillis())
	require.Zero(t, settings.GetMinDirtyRatio())
}

func TestInvalidCompactionSettingsAreRefused(t *testing.T) {
	var view View
	view.ClusterVersion = version.V4
	for expected, settings := range map[string]TopicSettings{
		"remote storage":    {Compaction: CompactionSettings{Policy: CleanupDeleteCompact}, Remote: RemoteSettings{IsEnabled: true}},
		"unknown":           {Compaction: CompactionSettings{Policy: CleanupDeleteCompact + 1}},
		"negative":          {Compaction: CompactionSettings{DeleteRetentionMillis: NewOverride[int64](-1)}},
		"below the minimum": {Compaction: CompactionSettings{MinLagMillis: 2, MaxLagMillis: 1}},
		"dirty ratio":       {Compaction: CompactionSettings{MinDirtyRatio: NewOverride(math.NaN())}},
		"segment size":      {SegmentBytes: MinSegmentBytes - 1},
	} {
		require.ErrorContains(t, view.validateCompaction(settings), expected)
	}
	for _, settings := range []TopicSettings{{Compaction: CompactionSettings{Policy: CleanupCompact}}, {SegmentBytes: MinSegmentBytes}} {
		view.ClusterVersion = version.V4
		require.NoError(t, view.validateCompaction(settings))
		view.ClusterVersion = version.V3
		require.ErrorContains(t, view.validateCompaction(settings), "upgrade finalize")
	}
}
