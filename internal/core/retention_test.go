package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestRemovedRetentionLimitDeletesNoLaterRecord(t *testing.T) {
	for name, settings := range map[string]metadata.TopicSettings{
		"time": {ReplicaCount: 1, RetentionTime: 5 * time.Second},
		"size": {ReplicaCount: 1, RetentionBytes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
			topic := cluster.CreateTopic("events", 1, settings)
			cluster.Simulator.RunFor(controller.ReportInterval)
			groupID := topic.Groups[0]
			leader := cluster.WaitForLeader(groupID)
			leader.CutOffExceptFrom()
			_, err := cluster.Submit(controller.Request{
				AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(time.Duration(0)), RetentionBytes: new(int64(0))},
			})
			require.NoError(t, err)
			const recordCount = 8
			for range recordCount {
				require.NoError(t, leader.Append(groupID, strings.Repeat("v", 100<<10)).Err)
			}
			for _, change := range []func(){func() {}, func() { leader.Kill(); leader.Start() }, cluster.Fabric.Heal} {
				change()
				cluster.Simulator.RunFor(10 * time.Second)
				require.Equal(t, recordCount, len(leader.ReadRecords(groupID)))
			}
		})
	}
}

func TestRetentionPausesWithoutControllerAndStatusSaysSo(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	groupID := cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1, RetentionTime: time.Minute}).Groups[0]
	cluster.Simulator.RunFor(controller.ReportInterval)
	leader := cluster.WaitForLeader(groupID)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *coretest.Node) bool { return node == leader })
	for _, node := range others {
		node.Kill()
	}
	require.NoError(t, leader.Append(groupID, "expired").Err)
	cluster.Simulator.RunFor(70 * time.Second)
	require.NoError(t, leader.Append(groupID, "retained").Err)
	appendTime := cluster.Simulator.Now()
	require.Len(t, leader.ReadRecords(groupID), 2)
	status, err := coretest.Await(leader, leader.Agent.GetClusterStatus)
	require.NoError(t, err)
	require.Contains(t, status.Warnings, controller.RetentionPausedWarning)

	for _, node := range others {
		node.Start()
	}
	cluster.WaitForLeader(identity.ControllerGroupID)
	cluster.Simulator.RunFor(3 * time.Second)
	require.Len(t, leader.ReadRecords(groupID), 1, "records must age during the pause")
	require.Empty(t, cluster.WaitUntilHealthy().Warnings)
	cluster.WaitUntil("the second record expires", func() bool { return len(leader.ReadRecords(groupID)) == 0 })
	require.Greater(t, cluster.Simulator.Now().Sub(appendTime), 59*time.Second)
}

func TestRecordIsRetainedFromItsCommitAfterADiskStall(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
	const retentionTime = 6 * time.Second
	groupID := cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1, RetentionTime: retentionTime}).Groups[0]
	cluster.Simulator.RunFor(controller.ReportInterval)
	node := cluster.Nodes[0]
	node.StallQueues(8*time.Second, "wal-writer")
	startTime := cluster.Simulator.Now()
	require.NoError(t, node.Append(groupID, "value").Err)
	require.Greater(t, cluster.Simulator.Now().Sub(startTime), retentionTime)
	age := cluster.WaitUntil("the record expires", func() bool { return len(node.ReadRecords(groupID)) == 0 })
	require.GreaterOrEqual(t, age, retentionTime)
}

const outageRetentionTime = 20 * time.Second

// newRetainedPartition returns a partition of three replicas, its leader and its followers.
func newRetainedPartition(t *testing.T) (*coretest.Cluster, identity.GroupID, *coretest.Node, []*coretest.Node) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	groupID := cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3, RetentionTime: outageRetentionTime}).Groups[0]
	cluster.WaitUntilBalanced()
	leader := cluster.WaitForLeader(groupID)
	return cluster, groupID, leader, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *coretest.Node) bool { return node == leader })
}

func waitForStoredRecords(cluster *coretest.Cluster, node *coretest.Node, groupID identity.GroupID, recordCount int) time.Duration {
	return cluster.WaitUntil(fmt.Sprintf("%s has %d records", node.HostName, recordCount), func() bool {
		_, exists := node.Host.GetStatus(groupID)
		return exists && len(node.ReadRecords(groupID)) == recordCount
	})
}

func TestRecordIsRetainedFromItsCommitAfterAnOutage(t *testing.T) {
	for name, isLeaderReplaced := range map[string]bool{"by the leader": false, "by its successor": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, groupID, leader, followers := newRetainedPartition(t)
			leader.CutOffExceptFrom()
			leader.Host.Propose([]*replica.Proposal{cluster.NewAppend(groupID, recordbatchtest.EncodeValues("value"))}, time.Second, func() {})
			cluster.Simulator.RunFor(100 * time.Millisecond)
			for _, node := range cluster.Nodes {
				node.Kill()
			}
			cluster.Fabric.Heal()
			cluster.Simulator.RunFor(2 * outageRetentionTime)
			leader.Start()
			followers[0].Start()
			waitForStoredRecords(cluster, followers[0], groupID, 1)
			if isLeaderReplaced {
				leader.Kill()
				followers[1].Start()
			}
			age := waitForStoredRecords(cluster, followers[0], groupID, 0)
			require.GreaterOrEqual(t, age, outageRetentionTime-time.Second)
		})
	}
}

func TestRestartsDoNotExtendRetention(t *testing.T) {
	t.Parallel()
	cluster, groupID, leader, followers := newRetainedPartition(t)
	returning := followers[0]
	returning.Kill()
	require.NoError(t, leader.Append(groupID, "value").Err)
	appendTime := cluster.Simulator.Now()
	cluster.Simulator.RunFor(outageRetentionTime / 2)
	returning.Start()
	waitForStoredRecords(cluster, returning, groupID, 1)
	leader.Kill()
	followers[1].Kill()
	followers[1].Start()
	waitForStoredRecords(cluster, returning, groupID, 0)
	require.Less(t, cluster.Simulator.Now().Sub(appendTime), outageRetentionTime*5/4)
}

func TestPauseDoesNotExtendRetention(t *testing.T) {
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
	groupID := cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1, RetentionTime: outageRetentionTime}).Groups[0]
	cluster.Simulator.RunFor(controller.ReportInterval)
	node := cluster.Nodes[0]
	require.NoError(t, node.Append(groupID, "value").Err)
	node.StallQueues(outageRetentionTime*3/4, "loop")
	require.Less(t, waitForStoredRecords(cluster, node, groupID, 0), outageRetentionTime*5/4)
}
