package remote_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	valueBytes    = 500
	deletionDelay = 48 * time.Second
	// collectionInterval is the time between two garbage collections.
	collectionInterval = deletionDelay / 24
)

var (
	location   = objectstore.Location{URL: "file:///store"}
	testLimits = remote.Limits{RollBytes: 2 << 10, RollAge: time.Second, ChunkBytes: 1 << 10, CacheBytes: 16 << 10}
)

// fixture is a cluster with a store and one partition. The value and the timestamp of a record follow from its offset.
type fixture struct {
	*coretest.Cluster
	t        *testing.T
	memory   *objectstoretest.Memory
	backends map[*coretest.Node]*objectstoretest.Faulty
	topic    metadata.Topic
	groupID  identity.GroupID
}

func configureNode(config *core.Config) {
	config.RemoteLimits, config.DeadNodeTimeout = testLimits, 10*time.Second
}

func newFixtureWithoutStore(t *testing.T, config coretest.Config) *fixture {
	t.Parallel()
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, config), memory: &objectstoretest.Memory{PageSize: 3}}
	f.connectNodes()
	return f
}

func newFixture(t *testing.T, nodeCount int) *fixture {
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: nodeCount, Configure: configureNode})
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location, DeletionDelay: new(deletionDelay)}))
	f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1})
	return f
}

func (f *fixture) connectNodes() {
	f.backends = map[*coretest.Node]*objectstoretest.Faulty{}
	for _, node := range f.Nodes {
		f.backends[node] = &objectstoretest.Faulty{Memory: f.memory, Random: f.Random, Schedule: f.Simulator.Schedule}
		node.OpenObjectStore = f.backends[node].Open
	}
}

func (f *fixture) setFaults(faults objectstoretest.Faults) {
	for _, backend := range f.backends {
		backend.Faults = faults
	}
}

func (f *fixture) setStore(change remoteadmin.StoreChange) error {
	_, err := coretest.Retry(f.Cluster, func(node *coretest.Node) (*metadata.View, error) {
		return coretest.Await(node, func(done func(*metadata.View, error)) { node.RemoteAdmin.SetStore(change, done) })
	})
	return err
}

func (f *fixture) createTopic(settings metadata.RemoteSettings) {
	f.topic = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3, Remote: settings})
	f.groupID = f.topic.Groups[0]
	f.WaitUntilBalanced()
}

func (f *fixture) alterTopic(change metadata.RemoteChange) error {
	_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, Remote: change}})
	return err
}

func (f *fixture) getMachine() *partition.Machine {
	status, _ := f.WaitForLeader(f.groupID).Host.GetStatus(f.groupID)
	return status.Machine.(*partition.Machine)
}

func formatValue(offset int64) string { return fmt.Sprintf("%0*d", valueBytes, offset) }

func (f *fixture) propose(command []byte) {
	f.t.Helper()
	f.WaitUntil("a command commits", func() bool {
		leader, proposal := f.WaitForLeader(f.groupID), &replica.Proposal{GroupID: f.groupID, Command: command}
		_, _ = coretest.Await(leader, func(done func(struct{}, error)) {
			leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() { done(struct{}{}, nil) })
		})
		require.NoError(f.t, proposal.Result.Err)
		return proposal.Err == nil
	})
}

// appendSegments appends 10 records per segment, and returns when the last one has rolled.
func (f *fixture) appendSegments(count int) {
	f.t.Helper()
	for range count {
		var records []recordbatchtest.Record
		for endOffset := f.getMachine().GetOffsets().End; len(records) < 10; endOffset++ {
			records = append(records, recordbatchtest.Record{Value: []byte(formatValue(endOffset)), TimestampMillis: 1000 + endOffset})
		}
		for batchRecords := range slices.Chunk(records, 2) {
			f.propose(partition.EncodeAppend(recordbatchtest.Batch{Records: batchRecords}.Encode(), f.Simulator.Now()))
		}
		f.propose(partition.EncodeRoll(f.Simulator.Now()))
	}
}

func (f *fixture) trimBefore(offset int64) {
	f.propose(partition.EncodeTrim(offset, f.Simulator.Now()))
}

func (f *fixture) waitUntilUploaded() {
	f.t.Helper()
	f.WaitUntil("all segments are remote", func() bool { return f.getMachine().SizeBytes() == 0 })
}

func (f *fixture) listSegmentKeys() []string {
	return slices.DeleteFunc(f.memory.ListKeys(""), func(key string) bool { return !strings.HasSuffix(key, ".segment") })
}

func (f *fixture) readOnce(node *coretest.Node, query forward.Query) forward.Read {
	query.GroupID = f.groupID
	reads := []forward.Read{{Query: query}}
	_, _ = coretest.Await(node, func(done func(struct{}, error)) { node.Router.Read(reads, func() { done(struct{}{}, nil) }) })
	return reads[0]
}

func (f *fixture) readWithRetries(query forward.Query) forward.Read {
	read, err := coretest.Retry(f.Cluster, func(*coretest.Node) (forward.Read, error) {
		read := f.readOnce(f.WaitForLeader(f.groupID), query)
		return read, read.Err
	})
	require.NoError(f.t, err)
	return read
}

// requireRecords reads all records by offset and some by time.
func (f *fixture) requireRecords(expected partition.Offsets) {
	f.t.Helper()
	require.Equal(f.t, expected, f.readWithRetries(forward.Query{}).Offsets)
	for offset := expected.Start; offset < expected.End; {
		records, err := recordbatchtest.Decode(f.readWithRetries(forward.Query{Offset: offset, MaxBytes: 3 << 10}).Batches)
		require.NoError(f.t, err)
		for _, record := range records {
			require.Equal(f.t, formatValue(record.Offset), string(record.Value))
			require.LessOrEqual(f.t, record.Offset, offset)
			offset = record.Offset + 1
		}
	}
	for offset := expected.Start; offset < expected.End; offset += 7 {
		require.Equal(f.t, offset, f.readWithRetries(forward.Query{TimestampMillis: new(1000 + offset)}).FoundOffset)
	}
	require.EqualValues(f.t, -1, f.readWithRetries(forward.Query{TimestampMillis: new(int64(math.MaxInt64))}).FoundOffset)
}

func (f *fixture) waitForWarning(text string) controller.Status {
	f.t.Helper()
	return f.WaitForStatus("warning of "+text, func(status controller.Status) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), text)
	})
}

func (f *fixture) waitForNoWarning() {
	f.t.Helper()
	f.WaitForStatus("free of warnings", func(status controller.Status) bool { return status.IsHealthy && len(status.Warnings) == 0 })
}
