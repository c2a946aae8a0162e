package cluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestPartitionRecoversFromAnOrderlyRebootWithoutAnyOneNode(t *testing.T) {
	const zoneCount = 3
	for _, test := range []struct{ nodeCount, controllerVoterCount int }{{4, 3}, {5, 5}} {
		for absentIndex := range test.nodeCount {
			t.Run(fmt.Sprintf("nodes=%d,absent=%d", test.nodeCount, absentIndex), func(t *testing.T) {
				nodeIndex := 0
				c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: test.nodeCount, Configure: func(config *core.Config) {
					config.Zone = fmt.Sprint("zone-", nodeIndex%zoneCount)
					nodeIndex++
				}})
				groupID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: test.nodeCount}).Groups[0]
				c.WaitUntilBalanced()
				require.Len(t, listVoters(c, identity.ControllerGroupID), test.controllerVoterCount)
				require.NoError(t, c.WaitForLeader(groupID).Append(groupID, "before").Err)

				for _, node := range c.Nodes {
					node.Store.RecordShutdownOnClose()
					require.NoError(t, node.Store.Close())
					node.PowerOff()
				}
				for index, node := range c.Nodes {
					if index != absentIndex {
						node.Start()
					}
				}
				leader := c.WaitForLeader(groupID)
				c.WaitUntil("the leader has recovered", func() bool {
					status, _ := leader.Host.GetStatus(groupID)
					return !status.IsRecovering
				})
				require.NoError(t, leader.Append(groupID, "after").Err)
				require.Len(t, leader.ReadRecords(groupID), 2)
			})
		}
	}
}
