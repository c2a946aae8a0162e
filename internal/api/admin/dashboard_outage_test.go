package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
