package remote_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func (f *fixture) delayUploadSteps(delay time.Duration) {
	for _, node := range f.Nodes {
		node.DelayQueues(delay, "remote-uploads")
	}
}

func TestUploadsAdvanceWhileEachLeadershipIsShorterThanAnUpload(t *testing.T) {
	f := newFixture(t, 3)
	f.delayUploadSteps(time.Second) // a segment takes eight steps
	f.appendSegments(8)
	for index := range 8 {
		f.Simulator.RunFor(2 * time.Second)
		next := f.Nodes[index%len(f.Nodes)]
		_, err := f.Submit(controller.Request{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: f.groupID, NodeID: next.Agent.GetNodeID(), IsPinned: true}})
		require.NoError(t, err)
		f.WaitUntil("the leader has changed", func() bool { return f.FindLeader(f.groupID) == next })
	}
	require.EqualValues(t, 80, f.getMachine().GetLocalStartOffset())
	f.requireRecords(partition.Offsets{End: 80})
}

func TestLeaderRefusesAnOutdatedCommitOfAFormerLeader(t *testing.T) {
	f := newFixture(t, 3)
	former := f.WaitForLeader(f.groupID)
	former.HandOverLeadership()
	var commit remote.Commit
	commit.Origin.ClusterID, commit.Origin.Location = f.GetView().ClusterID, location
	commit.Command = partition.EncodeRoll(f.Simulator.Now())
	sendCommit := func(sent remote.Commit) error {
		_, err := coretest.Await(former, func(done func(struct{}, error)) {
			former.RemoteAdmin.SendCommit(f.groupID, sent, func(err error) { done(struct{}{}, err) })
		})
		return err
	}
	require.NoError(t, sendCommit(commit))
	for name, change := range map[string]func(*remote.Commit){
		"generation": func(c *remote.Commit) { c.Origin.Generation++ },
		"location":   func(c *remote.Commit) { c.Origin.Location.URL += "2" },
		"cluster":    func(c *remote.Commit) { c.Origin.ClusterID[0]++ },
	} {
		changed := commit
		change(&changed)
		require.ErrorContains(t, sendCommit(changed), "has changed", name)
	}
	require.NoError(t, f.alterTopic(metadata.RemoteChange{IsUploadPaused: new(true)}))
	f.Simulator.RunFor(time.Second)
	require.ErrorContains(t, sendCommit(commit), "paused")
}

// Each node must run about eight uploads at a time, as one with 5,000 replicas and 100 MB/s must at 30 ms per request.
func TestTailOfManySlowPartitionsIsBoundedAtAHighStoreLatency(t *testing.T) {
	const partitionCount, batchBytes, maxActiveBytes, maxRolledBytes = 100, 2000, 500_000, 1_000_000
	configure := func(config *core.Config) {
		config.RemoteLimits = remote.Limits{MaxActiveBytes: maxActiveBytes, MaxRolledBytes: maxRolledBytes, RollBytes: 80_000}
	}
	f := newFixtureWithoutStore(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configure})
	require.NoError(t, f.setStore(remoteadmin.StoreChange{Location: location}))
	groupIDs := f.CreateTopic("events", partitionCount, metadata.TopicSettings{ReplicaCount: 3, Remote: metadata.RemoteSettings{IsEnabled: true}}).Groups
	f.WaitUntilBalanced()
	f.delayUploadSteps(300 * time.Millisecond)
	for range 50 {
		for _, groupID := range groupIDs {
			record := recordbatchtest.Record{Value: make([]byte, batchBytes-200+f.Random.IntN(200))}
			leader, proposal := f.WaitForLeader(groupID), f.NewAppend(groupID, recordbatchtest.Batch{Records: []recordbatchtest.Record{record}}.Encode())
			leader.Loop.Post(func() { leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {}) })
		}
		f.Simulator.RunFor(time.Second)
	}
	stats := f.Nodes[0].Remote.GetStats()
	require.Less(t, f.Nodes[0].Host.GetStats().StoredBytes, int64((maxActiveBytes+maxRolledBytes)*3/2))
	require.Greater(t, stats.UploadedBytes/stats.UploadCount, uint64(2*maxActiveBytes/partitionCount), "the mean size of an object")
}

func TestUploadsCauseFewCheckpointsWhileTheDiskHasSpace(t *testing.T) {
	for capacityBytes, expectedCounts := range map[int64][2]int64{100 << 30: {1, 10}, 1 << 30: {20, 45}} {
		t.Run(fmt.Sprint(capacityBytes), func(t *testing.T) {
			f := newFixture(t, 3)
			node := f.Nodes[0]
			node.FS.SetCapacity(capacityBytes)
			f.Simulator.RunFor(20 * time.Second)
			previousCount := node.Store.GetStats().CheckpointCount
			for range 40 {
				f.appendSegments(1)
				require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, strings.Repeat("x", 10<<10)).Err) // the WAL is not idle
				f.Simulator.RunFor(time.Second)
			}
			actualCount := node.Store.GetStats().CheckpointCount - previousCount
			require.True(t, expectedCounts[0] <= actualCount && actualCount <= expectedCounts[1], "%d checkpoints", actualCount)
			status, _ := node.Host.GetStatus(f.groupID)
			f.WaitUntil("the files are unlinked", func() bool {
				names, _ := node.FS.List(fmt.Sprintf("%s/replicas/%d", coretest.DataDirectory, status.ReplicaID))
				return len(names) == 0
			})
		})
	}
}
