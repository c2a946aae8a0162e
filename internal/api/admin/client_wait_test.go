package admin_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestNodeWaitsNeedPositiveEvidence(t *testing.T) {
	const reported = `"live":true,"disk_total_bytes":1`
	for name, test := range map[string]struct {
		nodeFields         string
		isLive, isCaughtUp bool
	}{
		"not reached yet":       {nodeFields: reported + `,"confirmed":false`},
		"before the first move": {nodeFields: reported + `,"confirmed":true,"awaiting_replicas":true`, isLive: true},
		"filled":                {nodeFields: reported + `,"confirmed":true`, isLive: true, isCaughtUp: true},
		"estimate":              {nodeFields: reported},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/v1/cluster" {
					_, _ = io.WriteString(response, "{}")
					return
				}
				fmt.Fprintf(response, `{"cluster_id":"1","controller_leader":"host-0","nodes":[{"name":"host-1","node_id":2,"admin_address":%q,%s}]}`,
					request.Host, test.nodeFields)
			}))
			defer server.Close()
			succeedsAtOnce := func(wait func(*admin.Client, context.Context, admin.NodeSelector) (admin.NodeResult, error)) bool {
				ctx, cancel := context.WithCancel(nodetest.NewContext(t))
				defer cancel()
				client := admin.NewClient(admin.ClientConfig{Addresses: []string{server.Listener.Addr().String()}, OnProgress: func(admin.Progress) { cancel() }})
				defer client.Close()
				_, err := wait(client, ctx, admin.NodeSelector{Name: "host-1"})
				return err == nil
			}
			require.Equal(t, test.isLive, succeedsAtOnce((*admin.Client).WaitUntilLive))
			require.Equal(t, test.isCaughtUp, succeedsAtOnce((*admin.Client).WaitUntilCaughtUp))
		})
	}
}
