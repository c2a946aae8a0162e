package admin_test

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// sampleRequests has each route that parses a body or a query.
var sampleRequests = []struct{ route, query, body string }{
	{"POST /v1/topics", "", `{"name": "a", "topic_id": "0123456789abcdef0123456789abcdef", "partition_count": 2, "replica_count": 1}`},
	{"PATCH /v1/topics/events", "", `{"partition_count": 2, "retention_ms": 9223372036854, "retention_bytes": 1, "max_batch_bytes": 1000}`},
	{"DELETE /v1/topics/events", "topic_id=0123456789abcdef0123456789abcdef", ""},
	{"POST /v1/topics/events/trim", "", "\ufeff" + `{"partition": 0, "before_offset": 1}`},
	{"POST /v1/nodes/drain", "", `{"name": "host-1"}`},
	{"POST /v1/nodes/undrain", "", `{"node_id": 1}`},
	{"POST /v1/nodes/remove", "", `{"name": null, "node_id": 1}`},
	{"POST /v1/users", "", `{"name": "a", "role": "read", "password": "password"}`},
	{"POST /v1/verify", "", `{"topic": "events", "retry_timeout_ms": 1000}`},
	{"POST /v1/recover/trust-disk", "", `{"dry_run": false}`},
}

// steppingLoop lets a handler block on a simulated node: each task finishes its work before Post returns.
type steppingLoop struct {
	sched.Queue
	cluster *coretest.Cluster
}

func (l steppingLoop) Post(task func()) {
	l.Queue.Post(task)
	l.cluster.Simulator.RunFor(5 * time.Second)
}

// FuzzRequest checks that a healthy node executes or refuses any body and query, and that a refusal changes nothing.
func FuzzRequest(f *testing.F) {
	// Creating the largest valid topic takes longer than the fuzzer allows.
	const maxCreatedPartitionCount = 32
	authenticator := auth.NewAuthenticator(authtest.OpenKeyring(f, authtest.GenerateSecretFile(f)), authtest.NewDirectory(f))
	for index, sample := range sampleRequests {
		f.Add(uint8(index), sample.query, sample.body)
	}
	f.Fuzz(func(t *testing.T, routeIndex uint8, query, body string) {
		var creation admin.CreateTopicRequest
		_ = json.Unmarshal([]byte(strings.TrimSpace(strings.TrimPrefix(body, "\ufeff"))), &creation) // other bodies leave the count at 0
		if creation.PartitionCount > maxCreatedPartitionCount && creation.PartitionCount <= metadata.MaxPartitionCount {
			return
		}
		cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
		node, topic := cluster.Nodes[0], cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1})
		require.NoError(t, node.Append(topic.Groups[0], "value").Err)
		initialVersion := node.Agent.GetView().Version
		server := admin.NewServer(admin.Config{
			Loop: steppingLoop{node.Loop, cluster}, Core: node.Core, Authenticator: authenticator,
			Metrics: http.NotFoundHandler(), Logger: slog.New(slog.DiscardHandler),
		})

		method, path, _ := strings.Cut(sampleRequests[int(routeIndex)%len(sampleRequests)].route, " ")
		request, response := httptest.NewRequest(method, "https://host-1"+path, strings.NewReader(body)), httptest.NewRecorder()
		request.URL.RawQuery = query
		request.SetBasicAuth("admin", authtest.Password)
		socket, _ := net.Pipe()
		server.Handler.ServeHTTP(response, request.WithContext(server.ConnContext(t.Context(), socket)))

		var refusal errcode.Error
		require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
		require.Less(t, response.Code, http.StatusInternalServerError, refusal.Message)
		if response.Code != http.StatusOK {
			require.NotEqual(t, http.StatusUnauthorized, response.Code)
			require.NotEmpty(t, refusal.Code)
			require.Equal(t, initialVersion, node.Agent.GetView().Version)
			require.Len(t, node.ReadRecords(topic.Groups[0]), 1)
		}
	})
}
