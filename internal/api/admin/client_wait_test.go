package admin_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestNodeWaitsNeedPositiveEvidence(t *testing.T) {
	const reported = `"live":true,"disk_total_bytes":1`
	for name, test := range map[string]struct {
		nodeFields                         string
		areVotersReady, isLive, isCaughtUp bool
	}{
		"not reached yet":                      {nodeFields: reported + `,"confirmed":false`},
		"before the first move":                {nodeFields: reported + `,"confirmed":true,"awaiting_replicas":true`, isLive: true},
		"filled":                               {nodeFields: reported + `,"confirmed":true`, isLive: true, isCaughtUp: true},
		"earlier release, not reached yet":     {nodeFields: `"live":true`},
		"earlier release, lagging":             {nodeFields: reported, isLive: true},
		"earlier release, confirmed by itself": {nodeFields: reported, areVotersReady: true, isLive: true, isCaughtUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				switch {
				case request.URL.Path == "/v1/cluster":
					fmt.Fprintf(response, `{"cluster_id":"1","controller_leader":"host-0","nodes":[{"name":"host-1","node_id":2,"admin_address":%q,%s}]}`,
						request.Host, test.nodeFields)
				case request.URL.Path == "/readyz/voters" && !test.areVotersReady:
					response.WriteHeader(http.StatusServiceUnavailable)
				default:
					_, _ = io.WriteString(response, "{}")
				}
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

func TestCaughtUpWaitComparesAFirstReleaseNodeWithItsLeaders(t *testing.T) {
	const follower = `{"group_id":7,"role":"follower"}`
	for name, test := range map[string]struct {
		replica    string
		matchIndex int64
		// expectedPollCount is 0 if the wait must not end.
		expectedPollCount int64
	}{
		"caught up":           {replica: follower, matchIndex: 10, expectedPollCount: 1},
		"leader":              {replica: `{"group_id":8,"role":"leader"}`, expectedPollCount: 1},
		"one entry in flight": {replica: follower, matchIndex: 9, expectedPollCount: 2},
		"lagging":             {replica: follower, matchIndex: 1},
		"recovering":          {replica: `{"group_id":7,"role":"recovering"}`, matchIndex: 10},
		"without a leader":    {replica: `{"group_id":8,"role":"follower"}`, matchIndex: 10},
		"replica not opened":  {matchIndex: 10},
	} {
		t.Run(name, func(t *testing.T) {
			var retryCount atomic.Int64 // the leader appends one entry per retry
			leader := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(response, `{"node_id":1,"replicas":[{"group_id":7,"role":"leader","last_index":%d,"followers":[{"node_id":2,"match_index":%d},{"node_id":3}]}]}`,
					10+retryCount.Load(), test.matchIndex+retryCount.Load())
			}))
			defer leader.Close()
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				switch request.URL.Path {
				case "/v1/cluster":
					fmt.Fprintf(response, `{"cluster_id":"1","controller_leader":"host-0","nodes":[{"name":"host-0","node_id":1,"admin_address":%q,"live":true},
						{"name":"host-1","node_id":2,"admin_address":%q,"live":true,"disk_total_bytes":1,"replica_count":1},{"name":"host-2","node_id":3}]}`,
						leader.Listener.Addr(), request.Host)
				case "/readyz/voters":
					http.Error(response, `{"code":"route_not_found","message":"route not found"}`, http.StatusNotFound)
				case "/v1/local/replicas":
					fmt.Fprintf(response, `{"node_id":2,"replicas":[%s]}`, test.replica)
				default:
					_, _ = io.WriteString(response, "{}")
				}
			}))
			defer server.Close()
			ctx, cancel := context.WithCancel(nodetest.NewContext(t))
			defer cancel()
			client := admin.NewClient(admin.ClientConfig{Addresses: []string{server.Listener.Addr().String()}, OnProgress: func(admin.Progress) {
				if retryCount.Add(1) == 2 {
					cancel()
				}
			}})
			defer client.Close()
			_, err := client.WaitUntilCaughtUp(ctx, admin.NodeSelector{Name: "host-1"})
			if test.expectedPollCount == 0 {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expectedPollCount, retryCount.Load()+1)
		})
	}
}
