package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRebootedControllerGroupWaitsForASilentJoinAddressUntilItIsTrusted(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount})}
		f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: nodeCount})
		f.cutPower()
		for _, node := range f.Nodes {
			node.Config.JoinAddresses = append(node.Config.JoinAddresses, "dead:9093")
			node.Start()
		}
		f.Simulator.RunFor(time.Minute)
		require.Nil(t, f.FindLeader(identity.ControllerGroupID))
		for _, node := range f.Nodes {
			status, err := coretest.Await(node, node.Agent.GetClusterStatus)
			require.NoError(t, err)
			require.Regexp(t, `(?m)trust-disk.*: dead:9093$`, strings.Join(status.Blockers, "\n"))
		}

		plan := f.planTrust()
		require.Len(t, plan.Groups, 1)
		require.Equal(t, []string{"dead:9093"}, plan.Groups[0].SilentPeers)
		require.NoError(t, f.applyTrust(plan))
		f.WaitUntilBalanced()
	}
}
