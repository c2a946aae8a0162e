package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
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
