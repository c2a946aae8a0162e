package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestOverviewReportsOnlyAnOutageThatOutlastsARedial(t *testing.T) {
	for outageTime, expectedLeader := range map[time.Duration]string{0: "host-1", 500 * time.Millisecond: "host-1", time.Hour: ""} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			cluster, err := getConfirmedCluster(t.Context(), func(ctx context.Context) (Cluster, error) {
				if time.Since(startTime) < outageTime {
					return Cluster{}, ctx.Err()
				}
				return Cluster{ControllerLeader: "host-1"}, nil
			})
			require.NoError(t, err)
			require.Equal(t, expectedLeader, cluster.ControllerLeader, "outage of %s", outageTime)
			require.LessOrEqual(t, time.Since(startTime), min(2*outageTime, time.Second))
		})
	}
}

func TestTopicsShowOnlyANodeThatStaysDownAfterARedial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var downUntil time.Time
		collect := confirmDownNodes(func(context.Context) (DashboardTopics, error) {
			return DashboardTopics{Nodes: map[identity.NodeID]DashboardNode{2: {IsLive: !time.Now().Before(downUntil)}}}, nil
		})
		for _, step := range []struct {
			outageTime, expectedDelay time.Duration
			isLive                    bool
		}{{0, 0, true}, {300 * time.Millisecond, 400 * time.Millisecond, true}, {time.Hour, time.Second, false}, {time.Hour, 0, false}} {
			startTime := time.Now()
			downUntil = startTime.Add(step.outageTime)
			content, err := collect(t.Context())
			require.NoError(t, err)
			require.Equal(t, step.isLive, content.Nodes[2].IsLive, "outage of %s", step.outageTime)
			require.Equal(t, step.expectedDelay, time.Since(startTime))
		}
	})
}
