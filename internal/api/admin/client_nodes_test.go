package admin_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestNodeChangesNeedNoWholeStatus(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 2)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: nodes[0].AdminListenAddress})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RequestURI() == "/v1/cluster" {
			http.Error(writer, `{"code":"test","message":"the client asked for a whole status"}`, http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	client, selector := nodetest.NewClient(t, server.Listener.Addr().String()), admin.NodeSelector{Name: "host-1"}

	result, err := client.WaitUntilLive(ctx, selector)
	require.NoError(t, err)
	_, err = client.DrainNode(ctx, selector)
	require.NoError(t, err)
	require.NoError(t, client.WaitUntilPredecessorsAreRemoved(ctx, result.NodeSelector))
	require.NoError(t, nodes[0].NewClient().WaitUntilDrained(ctx, result.NodeID))
	require.NoError(t, client.WaitUntilDrained(ctx, result.NodeID))
	_, err = client.RemoveNode(ctx, result.NodeSelector)
	require.NoError(t, err)
	require.NoError(t, nodes[0].NewClient().WaitUntilRemoved(ctx, result.NodeID)) // a wait without progress asks for its blockers
	require.NoError(t, client.WaitUntilRemoved(ctx, result.NodeID))
}
