package admin_test

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

func TestProbeOfTheKubernetesManifestFailsUntilTheVotersHaveRecovered(t *testing.T) {
	t.Parallel()
	manifest, err := os.ReadFile("../../../deploy/kubernetes/churnlog.yaml")
	require.NoError(t, err)
	probe := admin.Request{Method: http.MethodGet, Path: string(regexp.MustCompile(`readinessProbe:\s+httpGet: \{ path: (\S+),`).FindSubmatch(manifest)[1])}
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 3)
	for _, n := range nodes {
		n.Stop()
		require.NoError(t, os.RemoveAll(n.RuntimeDirectory))
	}

	client, address := nodetest.StartNode(t, nodes[0].Config).NewClient(), nodes[0].AdminListenAddress
	require.NoError(t, client.WaitUntilReady(ctx, address))
	require.ErrorContains(t, client.CallNode(ctx, address, probe, &struct{}{}), "recovering")

	nodetest.StartNode(t, nodes[1].Config)
	nodetest.StartNode(t, nodes[2].Config)
	require.NoError(t, poll.WaitUntil(ctx, func() (err error) {
		for _, n := range nodes {
			err = errors.Join(err, client.CallNode(ctx, n.AdminListenAddress, probe, &struct{}{}))
		}
		return err
	}))
}
