package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/errcode"
)

func TestControlCharactersNeverReachTheTerminal(t *testing.T) {
	const text = "é\x1b[2J\u009b\r\u202e\U000e0001"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body any = admin.Cluster{ClusterID: "1", ControllerLeader: text, Blockers: []string{text}, Nodes: []admin.Node{{Zone: text}}}
		if request.URL.Path != "/v1/cluster" {
			writer.WriteHeader(http.StatusBadRequest)
			body = errcode.New("test", text)
		}
		_ = json.NewEncoder(writer).Encode(body)
	}))
	defer server.Close()
	shell := newTestShell(t, server.Listener.Addr().String())

	for _, arguments := range [][]string{{"status"}, {"status", "--json"}, {"topic", "list"}, {text}, {"status", "--" + text}} {
		outcome := shell.runArguments(t.Context(), arguments...)
		require.Contains(t, outcome.stdout+outcome.stderr, "é")
		require.NotRegexp(t, `[^\PC\n]`, outcome.stdout+outcome.stderr)
	}
	require.Equal(t, text, requireDocument[admin.Cluster](shell, "status").ControllerLeader)
}
