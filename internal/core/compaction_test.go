package core_test

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// cleaningTime covers a roll, a pass, the expiry of its tombstones and their removal.
const cleaningTime = 15 * time.Second

func (f *spaceFixture) enableCompaction(alteration metadata.AlterTopic) {
	alteration.ID = f.topicID
	alteration.Compaction = metadata.CompactionChange{
		Policy: new(metadata.CleanupCompact), DeleteRetentionMillis: new(metadata.NewOverride[int64](2000)), MaxLagMillis: new(int64(2000)),
	}
	_, err := f.Submit(controller.Request{AlterTopic: &alteration})
	require.NoError(f.t, err)
}

// appendKey appends a tombstone if value is empty.
func (f *spaceFixture) appendKey(key, value string) {
	record := recordbatchtest.Record{Key: []byte(key)}
	if value != "" {
		record.Value = []byte(value)
	}
	proposal, leader := f.NewAppend(f.groupID, recordbatchtest.Batch{Records: []recordbatchtest.Record{record}}.Encode()), f.WaitForLeader(f.groupID)
	_, err := coretest.Await(leader, func(done func(struct{}, error)) {
		leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() { done(struct{}{}, proposal.Err) })
	})
	require.NoError(f.t, err)
}

// consumeKeys reads the whole partition through node, as a consumer that ignores leader hints does.
func (f *spaceFixture) consumeKeys(node *coretest.Node) (keys []string) {
	read, err := coretest.Await(node, func(done func(forward.Read, error)) {
		reads := []forward.Read{{Query: forward.Query{GroupID: f.groupID, MaxBytes: 1 << 20}}}
		node.Router.Read(reads, func() { done(reads[0], reads[0].Err) })
	})
	if require.NoError(f.t, err); read.Reader != nil {
		read.Batches, err = read.Reader.Read(nil, 0, math.MaxInt64, math.MaxInt, true)
		require.NoError(f.t, err)
	}
	records, err := recordbatchtest.Decode(read.Batches)
	require.NoError(f.t, err)
	for _, record := range records {
		keys = append(keys, string(record.Key))
	}
	return keys
}

// readReplicaFiles returns the content of each file in the directory of a node's replica.
func (f *spaceFixture) readReplicaFiles(node *coretest.Node) map[string]string {
	status, _ := node.Host.GetStatus(f.groupID)
	directory := coretest.DataDirectory + "/replicas/" + strconv.FormatUint(uint64(status.ReplicaID), 10)
	names, err := node.FS.List(directory)
	require.NoError(f.t, err)
	contents := map[string]string{}
	for _, name := range names {
		content, err := vfs.ReadFile(node.FS, directory+"/"+name)
		require.NoError(f.t, err)
		contents[name] = string(content)
	}
	return contents
}

func TestDeletedKeyStaysDeletedAfterAReplicaWasAway(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.enableCompaction(metadata.AlterTopic{})
		f.appendKey("deleted", "value")
		f.appendKey("kept", "value")
		f.Simulator.RunFor(cleaningTime)
		away := f.members[1]
		away.PowerOff()
		f.appendKey("deleted", "")
		f.appendKey("last", "value")
		f.Simulator.RunFor(4 * cleaningTime)
		require.Equal(t, []string{"kept", "last"}, f.consumeKeys(f.members[0]))

		away.Start()
		f.WaitUntilBalanced()
		f.Simulator.RunFor(cleaningTime)
		require.Equal(t, []string{"kept", "last"}, f.consumeKeys(away))
		require.Equal(t, f.readReplicaFiles(f.members[0]), f.readReplicaFiles(away))
	})
}

func TestFollowerThatLacksACompactionServesNoRemovedRecord(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.enableCompaction(metadata.AlterTopic{})
		f.appendKey("deleted", "value")
		f.appendKey("kept", "value")
		behind := f.members[1]
		f.fillDisks(0.99, behind) // it receives no further command, and still forwards reads
		f.appendKey("deleted", "")
		f.appendKey("last", "value")
		f.Simulator.RunFor(cleaningTime)
		status, _ := behind.Host.GetStatus(f.groupID)
		require.EqualValues(t, 2, partition.GetReader(status.Machine).GetOffsets().End)
		require.Equal(t, []string{"kept", "last"}, f.consumeKeys(behind))
	})
}

func TestCompactionFreesFullDisksAndIgnoresRetention(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.appendKey("old", "value")
		for range 100 {
			f.appendKey("hot", strings.Repeat("v", valueBytes))
		}
		f.Simulator.RunFor(time.Minute) // the WAL shrinks
		f.fillDisks(0.96, f.members...)
		status, _ := f.members[0].Host.GetStatus(f.groupID)
		require.True(t, status.IsOutOfSpace)
		f.enableCompaction(metadata.AlterTopic{RetentionTime: new(time.Second), RetentionBytes: new(int64(1))})
		f.Simulator.RunFor(cleaningTime)
		require.Equal(t, []string{"old", "hot"}, f.consumeKeys(f.members[0]))
		f.appendKey("new", "value")
	})
}

// Placement would otherwise move the leader of a busy pass, which ends that pass.
func TestRewritesCountAsNeitherLoadNorAppends(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		for index := range 100 {
			f.appendKey(strconv.Itoa(index%99), strings.Repeat("v", valueBytes))
		}
		f.Simulator.RunFor(time.Minute)
		leader, follower := f.members[0], f.members[1]
		before, _ := follower.Host.GetStatus(f.groupID)
		appendCount := leader.Host.GetStats().AppendCount
		f.enableCompaction(metadata.AlterTopic{})
		f.Simulator.RunFor(cleaningTime)
		after, _ := follower.Host.GetStatus(f.groupID)
		require.Greater(t, leader.Compaction.GetStats().WrittenBytes, uint64(40*valueBytes))
		require.Less(t, after.AppliedBytes-before.AppliedBytes, int64(valueBytes))
		require.LessOrEqual(t, leader.Host.GetStats().AppendCount-appendCount, uint64(1), "only the roll may count")
	})
}

func TestExhaustedDisksPauseCompactionOnlyWithoutRoomForARewrite(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.appendKey("hot", "old")
		f.appendKey("hot", "new")
		f.Simulator.RunFor(time.Minute) // the WAL shrinks
		f.fillDisks(0.992, f.members[1:]...)
		f.enableCompaction(metadata.AlterTopic{})
		f.Simulator.RunFor(cleaningTime)
		require.Equal(t, []string{"hot", "hot"}, f.consumeKeys(f.members[0]))
		f.fillDisks(0.985, f.members...)
		f.Simulator.RunFor(cleaningTime)
		require.True(t, f.members[1].Store.IsExhausted())
		require.Equal(t, []string{"hot"}, f.consumeKeys(f.members[0]))
	})
}
