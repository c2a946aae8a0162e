package remote_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// newIndexedFixture has 40 remote segments, and summaries of 2 entries.
func newIndexedFixture(t *testing.T) *fixture {
	configure := func(config *core.Config) {
		configureNode(config)
		config.RemoteLimits.SummaryChildCount = 2
	}
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 4, Configure: configure})
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location, DeletionDelay: new(deletionDelay)}))
	f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1})
	f.appendSegments(40)
	f.waitUntilUploaded()
	f.Simulator.RunFor(3 * time.Second)
	return f
}

func (f *fixture) listEntries() []segment.Segment {
	return slices.Collect(f.getMachine().ListSegments(0))
}

func (f *fixture) findHighestSummary() (summary segment.Segment, key string) {
	summary = slices.MaxFunc(f.listEntries(), func(left, right segment.Segment) int { return int(left.Summary.Level - right.Summary.Level) })
	for _, key := range f.memory.ListKeys("") {
		if parsed, _ := objectstore.ParseSegmentKey(key); parsed.Digest == summary.Object.Digest {
			return summary, key
		}
	}
	f.t.Fatalf("no object has the digest of %+v", summary)
	return summary, ""
}

func (f *fixture) compareListings() remoteadmin.Comparison {
	leader := f.WaitForLeader(f.groupID)
	comparison, err := coretest.Await(leader, leader.RemoteAdmin.CompareListings)
	require.NoError(f.t, err)
	return comparison
}

func TestSummariesShortenTheListAndAllRecordsStayReadable(t *testing.T) {
	f := newIndexedFixture(t)
	summary, _ := f.findHighestSummary()
	require.GreaterOrEqual(t, summary.Summary.Level, int32(3))
	require.LessOrEqual(t, len(f.listEntries()), 12)
	require.Equal(t, 40, f.getMachine().CountRemoteSegments())
	var storedBytes int
	for _, key := range f.listSegmentKeys() {
		content, _ := f.memory.GetContent(key)
		storedBytes += len(content)
	}
	require.EqualValues(t, storedBytes, f.getMachine().GetRetainedBytes())
	for _, node := range f.Nodes {
		node.Rebuild()
		f.WaitUntilBalanced()
	}
	f.requireRecords(partition.Offsets{End: 400})
	require.Empty(t, f.compareListings().Losses)
}

func TestRetentionDeletesSingleSegmentsOfASummaryAndItsIndexObjects(t *testing.T) {
	f := newIndexedFixture(t)
	_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, RetentionBytes: new(int64(175 * valueBytes))}})
	require.NoError(t, err)
	f.Simulator.RunFor(15 * time.Second)
	f.requireRecords(partition.Offsets{Start: 230, End: 400})
	f.Simulator.RunFor(2 * deletionDelay)
	require.Len(t, f.listSegmentKeys(), 17)
	f.requireRecords(partition.Offsets{Start: 230, End: 400})

	f.trimBefore(400)
	f.WaitUntil("all objects are deleted", func() bool {
		return !slices.ContainsFunc(f.memory.ListKeys(""), func(key string) bool { return strings.Contains(key, "/topics/") })
	})
}

func TestLostIndexObjectIsNeverSkippedAndStatusNamesTheTrim(t *testing.T) {
	f := newIndexedFixture(t)
	summary, key := f.findHighestSummary()
	content, _ := f.memory.GetContent(key)
	f.memory.SetContent(key, slices.Concat(content[:20], []byte{content[20] ^ 1}, content[21:]))
	for _, query := range []forward.Query{{Offset: summary.BaseOffset, MaxBytes: 1}, {TimestampMillis: new(1000 + summary.BaseOffset)}} {
		require.True(t, errcode.IsRetryable(f.readOnce(f.WaitForLeader(f.groupID), query).Err))
	}
	status := f.WaitForStatus("unhealthy", func(status controller.Status) bool { return !status.IsHealthy })
	require.Contains(t, status.Blockers[0], key)
	require.Equal(t, summary.EndOffset, f.compareListings().Losses[0].EndOffset)
	f.trimBefore(summary.EndOffset)
	f.WaitUntilHealthy()
	f.requireRecords(partition.Offsets{Start: summary.EndOffset, End: 400})
}

func TestListingsAndDigestsCoverTheSegmentsOfSummaries(t *testing.T) {
	f := newIndexedFixture(t)
	checkDigests := func() (objectCount int, losses []remote.Loss) {
		for remaining := (remote.DigestRange{EndOffset: math.MaxInt64}); remaining.AfterOffset < remaining.EndOffset; {
			node := f.Nodes[objectCount%len(f.Nodes)]
			check, err := coretest.Await(node, func(done func(remote.DigestCheck, error)) { node.RemoteAdmin.CheckDigests(f.groupID, remaining, done) })
			require.NoError(t, err)
			require.Less(t, check.ObjectCount, 40)
			objectCount, losses, remaining = objectCount+check.ObjectCount, append(losses, check.Losses...), check.Remaining
		}
		return objectCount, losses
	}
	objectCount, losses := checkDigests()
	require.Equal(t, 40, objectCount)
	require.Empty(t, losses)

	key := f.listSegmentKeys()[20]
	content, _ := f.memory.GetContent(key)
	f.memory.SetContent(key, slices.Concat(content[:100], []byte{content[100] ^ 1}, content[101:]))
	require.Empty(t, f.compareListings().Losses, "the size is unchanged")
	_, losses = checkDigests()
	require.Len(t, losses, 1)
	require.EqualValues(t, 210, losses[0].EndOffset)
	f.WaitForStatus("unhealthy", func(status controller.Status) bool { return !status.IsHealthy })

	require.NoError(t, f.memory.DeleteObjects(t.Context(), []string{key}))
	require.EqualValues(t, 210, f.compareListings().Losses[0].EndOffset)
}
