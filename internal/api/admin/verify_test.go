package admin_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestVerifyRoute(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	requireJSON(t, n, http.StatusBadRequest, "POST /v1/verify", `{"retry_timeout_ms": -1}`)
	_, body := sendRequest(t, n, "POST /v1/verify", `{"topic": "absent"}`)
	require.Contains(t, string(body), `{"code":"topic_not_found"`)
	_, body = sendRequest(t, n, "POST /v1/verify", `{}`)
	require.Contains(t, string(body), `{"report":{"passed":true,"group_count":1,"verified_replica_count":1,"read_bytes":0,"findings":[]}}`)
}

func TestVerifyChangesTheNodeAfterAnIncompleteResponse(t *testing.T) {
	t.Parallel()
	const progressLine = `{"progress": {"group_count": 9, "finished_group_count": 4}}`
	var addresses []string
	for _, body := range []string{
		progressLine,
		progressLine + `{"code": "unavailable", "message": "canceled", "retryable": true}`,
		`{}`,
		progressLine + `{"report": {"group_count": 9}}`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, body) }))
		defer server.Close()
		addresses = append(addresses, server.Listener.Addr().String())
	}
	var lastProgress admin.Progress
	client := admin.NewClient(admin.ClientConfig{Addresses: addresses, OnProgress: func(progress admin.Progress) { lastProgress = progress }})
	defer client.Close()
	report, err := client.Verify(nodetest.NewContext(t), admin.VerifyRequest{})
	require.NoError(t, err)
	require.Equal(t, 9, report.GroupCount)
	require.Equal(t, 4, lastProgress.CompletedCount)
}
