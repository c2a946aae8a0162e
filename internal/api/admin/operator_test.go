package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestOperatorRoutesNameTheCauseOfEachRefusal(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	for _, refusal := range []struct {
		route, body     string
		expectedStatus  int
		expectedMessage string
	}{
		{"GET /v1/nodes/check-stop", "", http.StatusBadRequest, "name or ID is required"},
		{"GET /v1/nodes/check-stop?name=host-0&names=b", "", http.StatusBadRequest, `unknown parameter "names"`},
		{"GET /v1/nodes/check-stop?name=a&name=b&node_id=1", "", http.StatusBadRequest, "expected 2 node IDs"},
		{"GET /v1/nodes/check-stop?name=a&node_id=1", "", http.StatusBadRequest, `belongs to "host-0"`},
		{"GET /v1/nodes/check-stop?node_id=-1", "", http.StatusBadRequest, "not a positive integer"},
		{"GET /v1/nodes/drain-preview?node_id=2", "", http.StatusNotFound, "node not found"},
		{"GET /v1/nodes/drain-preview?name=host-0", "", http.StatusConflict, "no other node is active"},
		{"POST /v1/nodes/maintenance", `{"name": "host-0"}`, http.StatusConflict, "__controller/0"},
		{"POST /v1/nodes/maintenance", `{"name": "host-0", "ttl_ms": 0}`, http.StatusBadRequest, "ttl_ms is 0"},
		{"PATCH /v1/config", `{"disk_limit_percent": 100}`, http.StatusBadRequest, "expected 1% to 97%"},
		{"POST /v1/topics/__controller/transfer-leader", `{"name": "host-0"}`, http.StatusBadRequest, "partition is required"},
	} {
		require.Contains(t, requireJSON(t, n, refusal.expectedStatus, refusal.route, refusal.body)["message"], refusal.expectedMessage)
	}
}
