package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/version"
)

func TestFinalizeIsRefusedWhileEveryNodeRunsAnEarlierRelease(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, http.MethodGet, request.Method, "the command finalized the earlier release")
		assert.NoError(t, json.NewEncoder(writer).Encode(admin.Upgrade{ClusterVersion: version.V1, HighestVersion: version.Supported.Max - 1}))
	}))
	defer server.Close()
	outcome := newTestShell(t, server.Listener.Addr().String()).requireExit(exitFailure, "upgrade finalize")
	require.Contains(t, outcome.stderr, "no node runs this release")
}
