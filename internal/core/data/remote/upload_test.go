package remote_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

func TestRebuildsCopyNoUploadedSegmentAndAllRecordsStayReadable(t *testing.T) {
	f := newFixture(t, 4)
	f.appendSegments(9)
	f.waitUntilUploaded()
	keys := f.listSegmentKeys()
	require.Len(t, keys, 9)
	for _, node := range f.Nodes {
		node.Rebuild()
		f.WaitUntilBalanced()
	}
	for _, node := range f.Nodes {
		require.Zero(t, node.CatchUp.GetStats().ReceivedBytes)
	}
	require.Equal(t, keys, f.listSegmentKeys(), "a membership change creates no object")
	f.appendSegments(1)
	f.requireRecords(partition.Offsets{End: 100})
}

func TestEnablingUploadsExistingSegmentsAndUnlinksTheirFiles(t *testing.T) {
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configureNode})
	f.createTopic(metadata.RemoteSettings{LocalRetentionMillis: 1})
	f.appendSegments(3)
	require.ErrorContains(t, f.alterTopic(metadata.RemoteChange{IsEnabled: new(true)}), "remote-storage set")
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
	f.Simulator.RunFor(5 * time.Second)
	require.Empty(t, f.listSegmentKeys())

	require.NoError(t, f.alterTopic(metadata.RemoteChange{IsEnabled: new(true)}))
	f.waitUntilUploaded()
	for _, node := range f.Nodes {
		status, _ := node.Host.GetStatus(f.groupID)
		f.WaitUntil("the files are unlinked", func() bool {
			names, _ := node.FS.List(fmt.Sprintf("%s/replicas/%d", coretest.DataDirectory, status.ReplicaID))
			return len(names) == 0
		})
		node.PowerOff()
		node.Start()
		f.WaitUntilHealthy()
	}
	f.requireRecords(partition.Offsets{End: 30})
	require.ErrorContains(t, f.alterTopic(metadata.RemoteChange{IsEnabled: new(false)}), "cannot be disabled")
}

func TestRemoteStorageIsRefusedBeforeClusterVersion4(t *testing.T) {
	configure := func(config *core.Config) { config.Versions = version.Range{Min: 1, Max: version.V3} }
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configure})
	f.createTopic(metadata.RemoteSettings{})
	require.ErrorContains(t, f.setStore(remoteadmin.StoreChange{Location: location}), "upgrade finalize")
	require.ErrorContains(t, f.alterTopic(metadata.RemoteChange{LocalRetentionMillis: new(int64(1))}), "upgrade finalize")
	_, err := f.Submit(controller.Request{SetRemoteStore: &metadata.SetRemoteStore{
		RemoteStoreSettings: metadata.RemoteStoreSettings{Location: location, DeletionDelay: deletionDelay},
	}})
	require.ErrorContains(t, err, "upgrade finalize")
	require.Empty(t, f.memory.ListKeys(""))
}

func TestDefaultAppliesToNewTopicsThatNeitherDeclineItNorAreCompacted(t *testing.T) {
	f := newFixture(t, 3)
	require.False(t, f.CreateTopic("earlier", 1, metadata.TopicSettings{}).Settings.Remote.IsEnabled)
	require.NoError(t, f.setStore(remoteadmin.StoreChange{IsDefault: new(true)}))
	for _, creation := range []controller.CreateTopic{
		{Name: "plain"},
		{Name: "declined", IgnoresRemoteDefault: true},
		{Name: "compacted", Settings: metadata.TopicSettings{Compaction: metadata.CompactionSettings{Policy: metadata.CleanupCompact}}},
	} {
		creation.ID, creation.PartitionCount = identity.NewToken(f.Random), 1
		view, err := f.Submit(controller.Request{CreateTopic: &creation})
		require.NoError(t, err)
		topic, _ := view.GetTopic(creation.Name)
		require.Equal(t, creation.Name == "plain", topic.Settings.Remote.IsEnabled, creation.Name)
	}
}

func TestLateWriteOfAnEarlierAttemptKeepsTheStoreID(t *testing.T) {
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configureNode})
	change, slowNode, earlier := remoteadmin.StoreChange{Location: location, NewStoreID: identity.Token{7}}, f.Nodes[0], &objectstoretest.Memory{}
	f.backends[slowNode].Memory = earlier
	_, err := coretest.Await(slowNode, func(done func(*metadata.View, error)) { slowNode.RemoteAdmin.SetStore(change, done) })
	require.ErrorIs(t, err, remoteadmin.ErrStoreUnusable, "the other nodes do not see its write")
	f.backends[slowNode].Memory = f.memory
	require.NoError(t, f.setStore(change))
	content, _ := earlier.GetContent("store-id")
	f.memory.SetContent("store-id", content)

	f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1})
	f.appendSegments(1)
	f.waitUntilUploaded()
}

func TestLocalRetentionAndPauseDecideWhatIsUploaded(t *testing.T) {
	f := newFixture(t, 3)
	require.NoError(t, f.alterTopic(metadata.RemoteChange{LocalRetentionMillis: new(int64(-2))}))
	f.appendSegments(5)
	requireLocalStart := func(change metadata.RemoteChange, expected int64) {
		t.Helper()
		require.NoError(t, f.alterTopic(change))
		f.Simulator.RunFor(5 * time.Second)
		require.Equal(t, expected, f.getMachine().GetLocalStartOffset())
	}
	requireLocalStart(metadata.RemoteChange{}, 0)
	requireLocalStart(metadata.RemoteChange{LocalRetentionBytes: new(int64(25 * valueBytes))}, 20)
	requireLocalStart(metadata.RemoteChange{LocalRetentionMillis: new(int64(1)), IsUploadPaused: new(true)}, 20)
	requireLocalStart(metadata.RemoteChange{LocalRetentionMillis: new(int64(0)), IsUploadPaused: new(false)}, 20)
	f.Simulator.RunFor(45 * time.Second)
	require.EqualValues(t, 50, f.getMachine().GetLocalStartOffset(), "the default is one minute")
}

func TestRetentionByBytesCountsRemoteSegmentsOnce(t *testing.T) {
	f := newFixture(t, 3)
	f.appendSegments(6)
	f.waitUntilUploaded()
	_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, RetentionBytes: new(int64(35 * valueBytes))}})
	require.NoError(t, err)
	f.Simulator.RunFor(5 * time.Second)
	f.requireRecords(partition.Offsets{Start: 20, End: 60})
}

func TestActiveSegmentsRollBySizeAndEarlierAboveTheBoundOfTheNode(t *testing.T) {
	configure := func(config *core.Config) {
		configureNode(config)
		config.RemoteLimits.RollBytes, config.RemoteLimits.MaxActiveBytes = 16<<10, 24<<10
	}
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configure})
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
	settings := metadata.TopicSettings{ReplicaCount: 3, Remote: metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1}}
	groupIDs := f.CreateTopic("events", 4, settings).Groups
	f.WaitUntilBalanced()
	appendAndListLocalKiB := func(addedKiB ...int) (localKiB []int64) {
		for index, sizeKiB := range addedKiB {
			require.NoError(t, f.WaitForLeader(groupIDs[index]).Append(groupIDs[index], strings.Repeat("x", sizeKiB<<10)).Err)
		}
		f.Simulator.RunFor(10 * time.Second)
		for _, f.groupID = range groupIDs {
			localKiB = append(localKiB, f.getMachine().SizeBytes()>>10)
		}
		return localKiB
	}
	require.Equal(t, []int64{0, 2, 3, 0}, appendAndListLocalKiB(17, 2, 3))
	require.Equal(t, []int64{14, 3, 4, 0}, appendAndListLocalKiB(14, 1, 1))
	require.Equal(t, []int64{0, 3, 4, 5}, appendAndListLocalKiB(0, 0, 0, 5))
}

func TestOnlyTheDefaultLocalRetentionShrinksOnABusyNode(t *testing.T) {
	for _, retentionMillis := range []int64{0, metadata.DefaultLocalRetentionMillis} {
		t.Run(fmt.Sprint(retentionMillis), func(t *testing.T) {
			const maxRolledBytes = 60 << 10
			configure := func(config *core.Config) {
				configureNode(config)
				config.RemoteLimits.MaxRolledBytes = maxRolledBytes
			}
			f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configure})
			require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
			f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: retentionMillis})
			for range 50 {
				f.appendSegments(1)
				f.Simulator.RunFor(time.Second)
			}
			if retentionMillis == 0 {
				require.InEpsilon(t, maxRolledBytes, f.getMachine().SizeBytes(), 0.2)
			} else {
				require.Empty(t, f.listSegmentKeys())
			}
		})
	}
}

func TestSegmentMillisRollsASmallSegmentWithoutARetentionTime(t *testing.T) {
	f := newFixture(t, 3)
	require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, "small").Err)
	f.Simulator.RunFor(10 * time.Second)
	require.Empty(t, f.listSegmentKeys())
	_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, SegmentMillis: new(int64(5000))}})
	require.NoError(t, err)
	f.waitUntilUploaded()
}

func TestRefusedWritesAreReportedWhileReadsWork(t *testing.T) {
	f := newFixture(t, 3)
	f.appendSegments(1)
	f.waitUntilUploaded()
	writer := &objectstoretest.Faulty{Memory: f.memory, Faults: objectstoretest.Faults{Err: objectstore.ErrDenied}}
	f.redirectWrites(writer)
	f.appendSegments(1)
	f.WaitUntil("the leader reports its uploads", func() bool {
		return strings.Contains(f.WaitForLeader(f.groupID).RemoteAdmin.DescribeProblem(), "uploads of events/0 fail")
	})
	f.waitForWarning("refused the request")
	f.requireRecords(partition.Offsets{End: 20})
	writer.Faults.Err = nil
	f.waitUntilUploaded()
	f.waitForNoWarning()
}

func TestOutageDelaysNoAppendOrMoveAndIsReported(t *testing.T) {
	f := newFixture(t, 4)
	f.appendSegments(2)
	f.waitUntilUploaded()
	f.setFaults(objectstoretest.Faults{Err: fmt.Errorf("%w: connection refused", objectstore.ErrUnavailable)})
	f.appendSegments(2)
	require.True(t, f.waitForWarning("connection refused").IsHealthy)
	f.WaitForLeader(f.groupID).Rebuild()
	f.WaitUntilBalanced()

	leader := f.WaitForLeader(f.groupID)
	require.NotEmpty(t, f.readOnce(leader, forward.Query{Offset: 20, MaxBytes: 1}).Batches)
	for _, query := range []forward.Query{{MaxBytes: 1}, {TimestampMillis: new(int64(0))}} {
		require.True(t, errcode.IsRetryable(f.readOnce(leader, query).Err))
	}
	for _, node := range f.Nodes {
		require.NoError(t, f.readOnce(node, forward.Query{}).Err)
		forwardedCount := node.Router.GetStats().ForwardedReadCount
		for range 5 {
			require.ErrorContains(t, f.readOnce(node, forward.Query{TimestampMillis: new(int64(0))}).Err, "connection refused")
			local := f.readOnce(node, forward.Query{Offset: 20, MaxBytes: 1})
			if require.NoError(t, local.Err); local.Reader != nil { // a follower serves the confirmed read itself
				local.Batches, _ = local.Reader.Read(nil, 20, 21, 1, true)
			}
			require.NotEmpty(t, local.Batches)
		}
		require.LessOrEqual(t, node.Router.GetStats().ForwardedReadCount-forwardedCount, uint64(10), "only the leader is asked")
	}
	f.WaitUntil("the leader counts due bytes", func() bool { return leader.Remote.GetStats().DueBytes > 0 })

	f.setFaults(objectstoretest.Faults{})
	f.waitUntilUploaded()
	f.waitForNoWarning()
	f.requireRecords(partition.Offsets{End: 40})
}

func TestCorruptingStoreGetsNoSegmentCommitted(t *testing.T) {
	f := newFixture(t, 3)
	f.redirectWrites(&objectstoretest.Faulty{Memory: f.memory, Random: f.Random, Faults: objectstoretest.Faults{CorruptionProbability: 1}})
	f.appendSegments(1)
	f.WaitUntil("the first upload has ended", func() bool { return len(f.listSegmentKeys()) > 0 })
	f.Simulator.RunFor(500 * time.Millisecond)
	require.Zero(t, f.getMachine().GetLocalStartOffset())
	f.waitUntilUploaded() // Faulty corrupts no write to an existing key
	f.requireRecords(partition.Offsets{End: 10})
}

func TestNodeWithAnotherStoreCommitsNoUploadAndIsNamed(t *testing.T) {
	f := newFixture(t, 3)
	f.Simulator.RunFor(2 * time.Second)
	leader := f.WaitForLeader(f.groupID)
	f.backends[leader].Memory = &objectstoretest.Memory{}
	f.appendSegments(1)
	status := f.waitForWarning(leader.Config.Name + "; remote reads fail")
	require.Contains(t, status.Warnings[0], "has no object store-id")
	require.Empty(t, f.listSegmentKeys())
	require.Zero(t, f.getMachine().GetLocalStartOffset())

	err := f.setStore(remoteadmin.StoreChange{Location: location})
	require.ErrorIs(t, err, remoteadmin.ErrStoreUnusable)
	f.backends[leader].Memory = f.memory
	f.waitUntilUploaded()
	f.waitForNoWarning()
}

func TestLostObjectIsNeverSkippedAndStatusNamesTheTrim(t *testing.T) {
	for name, loseObject := range map[string]func(*fixture, string, []byte){
		"missing": func(f *fixture, key string, _ []byte) {
			require.NoError(f.t, f.memory.DeleteObjects(f.t.Context(), []string{key}))
		},
		"truncated": func(f *fixture, key string, content []byte) { f.memory.SetContent(key, content[:100]) },
		"flipped bit": func(f *fixture, key string, content []byte) {
			f.memory.SetContent(key, slices.Concat(content[:100], []byte{content[100] ^ 1}, content[101:]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.appendSegments(3)
			f.waitUntilUploaded()
			key := f.listSegmentKeys()[1]
			content, _ := f.memory.GetContent(key)
			requireLoss := func() {
				loseObject(f, key, content)
				f.Simulator.RunFor(time.Minute) // the cache forgets the object
				for _, query := range []forward.Query{{Offset: 10, MaxBytes: 1}, {TimestampMillis: new(int64(1010))}} {
					require.True(t, errcode.IsRetryable(f.readOnce(f.WaitForLeader(f.groupID), query).Err))
				}
				status := f.WaitForStatus("unhealthy", func(status controller.Status) bool { return !status.IsHealthy })
				require.Contains(t, status.Blockers[0], "churnlog topic trim events --partition 0 --before-offset 20 --yes")
			}
			requireLoss()
			f.memory.SetContent(key, content)
			f.WaitUntilHealthy()
			f.requireRecords(partition.Offsets{End: 30})

			requireLoss()
			f.trimBefore(20)
			f.WaitUntilHealthy()
			f.requireRecords(partition.Offsets{Start: 20, End: 30})
		})
	}
}

func TestAuditFindsAMissingObjectWithoutARead(t *testing.T) {
	configure := func(config *core.Config) {
		configureNode(config)
		config.RemoteLimits.AuditInterval = 20 * time.Second
	}
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configure})
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
	f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1})
	f.appendSegments(5)
	f.waitUntilUploaded()
	f.Simulator.RunFor(time.Minute)
	require.True(t, f.WaitUntilHealthy().IsHealthy)
	require.NoError(t, f.memory.DeleteObjects(t.Context(), f.listSegmentKeys()[1:4]))
	status := f.WaitForStatus("unhealthy", func(status controller.Status) bool { return !status.IsHealthy })
	require.Contains(t, status.Blockers[0], "--before-offset 40")
}

func TestLocationChangesOnlyToACompleteCopy(t *testing.T) {
	f := newFixture(t, 3)
	f.appendSegments(3)
	f.waitUntilUploaded()
	copied, change := &objectstoretest.Memory{}, remoteadmin.StoreChange{Location: objectstore.Location{URL: "file:///copy"}}
	for node, backend := range f.backends {
		node.OpenObjectStore = func(opened objectstore.Location) (objectstore.Backend, error) {
			return map[objectstore.Location]objectstore.Backend{location: backend, change.Location: copied}[opened], nil
		}
	}
	copyObjects := func(keys ...string) {
		for _, key := range keys {
			content, _ := f.memory.GetContent(key)
			copied.SetContent(key, content)
		}
	}
	require.ErrorContains(t, f.setStore(change), "--pause-uploads")
	require.NoError(t, f.alterTopic(metadata.RemoteChange{IsUploadPaused: new(true)}))
	require.ErrorContains(t, f.setStore(change), "has no object store-id")
	copyObjects(append(f.listSegmentKeys()[1:], "store-id")...)
	require.ErrorContains(t, f.setStore(change), f.listSegmentKeys()[0])
	copyObjects(f.listSegmentKeys()...)
	require.NoError(t, f.setStore(change))

	f.setFaults(objectstoretest.Faults{Err: objectstore.ErrDenied})
	require.NoError(t, f.alterTopic(metadata.RemoteChange{IsUploadPaused: new(false)}))
	f.appendSegments(1)
	f.waitUntilUploaded()
	f.requireRecords(partition.Offsets{End: 40})
	require.Equal(t, deletionDelay, f.GetView().Settings.RemoteStore.DeletionDelay)
	require.NotEqual(t, identity.Token{}, f.GetView().Settings.RemoteStore.ID)
}

// splitBackend sends its writes to another backend.
type splitBackend struct {
	objectstore.Backend
	writer objectstore.Backend
}

func (b splitBackend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	return b.writer.PutObject(ctx, key, body, sizeBytes)
}

// redirectWrites restarts the nodes. Their reads, such as that of the store's ID, are unaffected.
func (f *fixture) redirectWrites(writer objectstore.Backend) {
	for _, node := range f.Nodes {
		node.OpenObjectStore = func(objectstore.Location) (objectstore.Backend, error) {
			return splitBackend{f.backends[node], writer}, nil
		}
		node.Kill()
		node.Start()
		f.WaitUntilBalanced()
	}
}

// unmountedBackend uses another backend from the first write of a segment for a number of requests.
type unmountedBackend struct {
	objectstore.Backend
	mountPoint   objectstore.Backend
	requestCount *int
}

func (b unmountedBackend) selectBackend(isWriteOfSegment bool) objectstore.Backend {
	if *b.requestCount < 0 && isWriteOfSegment {
		*b.requestCount = -*b.requestCount
	}
	if *b.requestCount <= 0 {
		return b.Backend
	}
	*b.requestCount--
	return b.mountPoint
}

func (b unmountedBackend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	return b.selectBackend(strings.HasSuffix(key, ".segment")).PutObject(ctx, key, body, sizeBytes)
}

func (b unmountedBackend) GetObject(ctx context.Context, key string, position, maxBytes int64) (io.ReadCloser, error) {
	return b.selectBackend(false).GetObject(ctx, key, position, maxBytes)
}

func TestUploadToABrieflyWrongLocationIsNotCommitted(t *testing.T) {
	for requestCount := range 3 {
		t.Run(fmt.Sprint(requestCount+1, " requests"), func(t *testing.T) {
			f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configureNode})
			mountPoint := &objectstoretest.Memory{}
			for _, node := range f.Nodes {
				backend := unmountedBackend{f.memory, mountPoint, new(-requestCount - 1)}
				node.OpenObjectStore = func(objectstore.Location) (objectstore.Backend, error) { return backend, nil }
			}
			require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
			f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1})
			f.appendSegments(1)
			f.waitUntilUploaded()
			require.Len(t, mountPoint.ListKeys(""), 1)
			require.Len(t, f.listSegmentKeys(), 1)
		})
	}
}
