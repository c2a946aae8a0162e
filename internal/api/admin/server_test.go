package admin_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"go.uber.org/goleak"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type jsonObject = map[string]any

// sendRequest sends route, such as "GET /v1/cluster", with headers such as "Host: name".
func sendRequest(t *testing.T, n *nodetest.Node, route, body string, headers ...string) (status int, responseBody []byte) {
	t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(nodetest.NewContext(t), method, "http://"+n.AdminListenAddress+path, strings.NewReader(body))
	require.NoError(t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, responseBody
}

func requireJSON(t *testing.T, n *nodetest.Node, expectedStatus int, route, body string, headers ...string) jsonObject {
	t.Helper()
	actualStatus, responseBody := sendRequest(t, n, route, body, headers...)
	require.Equal(t, expectedStatus, actualStatus, "%s: %s", route, responseBody)
	var document jsonObject
	require.NoError(t, json.Unmarshal(responseBody, &document))
	return document
}

func requireFields(t *testing.T, document any, expectedNames string) {
	t.Helper()
	require.Subset(t, slices.Collect(maps.Keys(document.(jsonObject))), strings.Fields(expectedNames))
}

func TestEmptyNodeIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	ctx, n := nodetest.NewContext(t), nodetest.StartNode(t, nodetest.NewConfig(t, "host-0"))
	client := n.NewClient()
	require.NoError(t, client.Call(ctx, admin.Request{Method: http.MethodGet, Path: "/healthz"}, &jsonObject{}))

	require.Equal(t, true, requireJSON(t, n, http.StatusServiceUnavailable, "GET /readyz", "")["retryable"])
	require.Equal(t, "no_cluster", requireJSON(t, n, http.StatusServiceUnavailable, "GET /v1/cluster", "")["code"])
	require.Equal(t, []any{}, requireJSON(t, n, http.StatusOK, "GET /v1/local/replicas", "")["replicas"])
	for _, route := range []string{"GET /", "GET /metrics", "GET /debug/pprof/", "GET /debug/pprof/heap", "HEAD /healthz"} {
		status, _ := sendRequest(t, n, route, "")
		require.Equal(t, http.StatusOK, status, route)
	}

	require.Len(t, requireJSON(t, n, http.StatusOK, "POST /v1/cluster/init", "")["cluster_id"], 32)
	require.NoError(t, client.WaitUntilReady(ctx, n.AdminListenAddress))
}

func TestDocumentsHaveTheDocumentedFields(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]

	cluster := requireJSON(t, n, http.StatusOK, "GET /v1/cluster", "")
	requireFields(t, cluster, `cluster_id available healthy balanced controller_leader blockers nodes
		group_count leaderless_group_count under_replicated_group_count reconfiguring_group_count`)
	require.NotNil(t, cluster["blockers"])
	for _, document := range []jsonObject{cluster, requireJSON(t, n, http.StatusOK, "GET /v1/nodes", "")} {
		requireFields(t, document["nodes"].([]any)[0],
			"name node_id broker_id zone state live replica_count leader_count kafka_address peer_address admin_address")
	}

	local := requireJSON(t, n, http.StatusOK, "GET /v1/local/replicas", "")
	requireFields(t, local, "name node_id peer_count cluster_metadata_bytes stale_message_count replicas")
	replica := local["replicas"].([]any)[0].(jsonObject)
	requireFields(t, replica, "topic partition replica_id role term last_index log_start_offset high_watermark log_bytes metadata_bytes members")
	requireFields(t, replica["members"].([]any)[0], "replica_id node_id name voter")

	require.Equal(t, []any{}, requireJSON(t, n, http.StatusOK, "GET /v1/topics", "")["topics"])
	requireJSON(t, n, http.StatusOK, "POST /v1/topics", "\ufeff{\"name\": \"events\",\r\n \"partition_count\": 1}\r\n")
	topic := requireJSON(t, n, http.StatusOK, "GET /v1/topics/events", "")
	requireFields(t, topic, "name topic_id state partition_count replica_count retention_ms retention_bytes max_batch_bytes")
	requireFields(t, topic["partitions"].([]any)[0], "partition group_id leader leader_node_id term members")
}

func TestInvalidRequestsGetErrorBodies(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	_, err := n.NewClient().CreateTopic(nodetest.NewContext(t), admin.CreateTopicRequest{Name: "events", PartitionCount: 1})
	require.NoError(t, err)
	for _, test := range []struct {
		route, body    string
		expectedStatus int
		expectedCode   string
	}{
		{"GET /v1/absent", "", 404, "route_not_found"},
		{"PUT /v1/topics", "", 405, "method_not_allowed"},
		{"GET /v1/nodes/remove", "", 405, "method_not_allowed"},
		{"POST /v1/cluster/init", "", 409, "already_initialized"},
		{"POST /v1/topics", "", 400, "invalid_argument"},
		{"POST /v1/topics", `{"name": "a", "partitions": 1}`, 400, "invalid_argument"},
		{"POST /v1/topics", `{"name": "a", "partition_count": 1} {}`, 400, "invalid_argument"},
		{"POST /v1/topics", `{"name": "a", "partition_count": 1, "topic_id": "12"}`, 400, "invalid_argument"},
		{"POST /v1/topics", strings.Repeat("[", 1<<20), 400, "invalid_argument"},
		{"POST /v1/topics", strings.Repeat(" ", 1<<20+1), 413, "request_too_large"},
		{"POST /v1/topics", `{"name": "a/b", "partition_count": 1}`, 400, "invalid_topic_name"},
		{"POST /v1/topics", `{"name": "a", "partition_count": 1000000000}`, 400, "invalid_partition_count"},
		{"POST /v1/topics", `{"name": "a", "partition_count": 1, "replica_count": 2}`, 400, "invalid_replica_count"},
		{"POST /v1/topics", `{"name": "events", "partition_count": 1}`, 409, "topic_exists"},
		{"PATCH /v1/topics/events", `{"retention_ms": 18446744073710}`, 400, "invalid_topic_settings"}, // wraps to 448 µs
		{"PATCH /v1/topics/absent", `{}`, 404, "topic_not_found"},
		{"PATCH /v1/topics/events", `{"partition_count": 0}`, 400, "invalid_partition_count"},
		{"PATCH /v1/topics/__controller", `{"partition_count": 2}`, 400, "invalid_topic_name"},
		{"POST /v1/topics/events/trim", `{"before_offset": 0}`, 400, "invalid_argument"},
		{"POST /v1/topics/events/trim", `{"partition": 1, "before_offset": 0}`, 400, "invalid_argument"},
		{"POST /v1/topics/events/trim", `{"partition": 0, "before_offset": -1}`, 400, "invalid_argument"},
		{"POST /v1/topics/events/trim", `{"partition": 0, "before_offset": 1}`, 400, "offset_out_of_range"},
		{"POST /v1/topics/__controller/trim", `{"partition": 0, "before_offset": 0}`, 400, "invalid_topic_name"},
		{"DELETE /v1/topics/__controller", "", 400, "invalid_topic_name"},
		{"DELETE /v1/topics/events?topic_id=", "", 400, "invalid_argument"},
		{"DELETE /v1/topics/events?topic_id=" + strings.Repeat("1", 32) + ";attempt=2", "", 400, "invalid_argument"},
		{"DELETE /v1/topics/events?topic-id=" + strings.Repeat("1", 32), "", 400, "invalid_argument"},
		{"DELETE /v1/users/absent?version=", "", 400, "invalid_argument"},
		{"DELETE /v1/topics/events?topic_id=" + strings.Repeat("1", 32), "", 404, "topic_not_found"},
		{"POST /v1/nodes/drain", `{}`, 400, "invalid_argument"},
		{"POST /v1/nodes/drain", `{"name": "absent"}`, 404, "node_not_found"},
		{"POST /v1/nodes/remove", `{"name": "host-0", "node_id": 2}`, 404, "node_not_found"},
		{"POST /v1/nodes/remove", `{"name": "other", "node_id": 1}`, 400, "invalid_argument"},
		{"POST /v1/nodes/remove", `{"name": "host-0"}`, 409, "last_node"},
	} {
		actual := requireJSON(t, n, test.expectedStatus, test.route, test.body)
		require.NotEmpty(t, actual["message"])
		require.Equal(t, jsonObject{"code": test.expectedCode, "message": actual["message"], "retryable": false}, actual)
	}
}

func TestForeignWebPageCannotTriggerChange(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	const body = `{"name": "events", "partition_count": 1}`
	for _, headers := range [][]string{
		{"Origin: http://page.example", "Sec-Fetch-Site: cross-site"},
		{"Origin: http://127.0.0.1:1", "Sec-Fetch-Site: same-site"},
		{"Origin: http://page.example"},
		{"Origin: null"},
		{"Origin: http://rebound.example", "Host: rebound.example"},
	} {
		require.Equal(t, "forbidden_origin", requireJSON(t, n, http.StatusForbidden, "POST /v1/topics", body, headers...)["code"])
	}
	requireJSON(t, n, http.StatusOK, "POST /v1/topics", body, "Origin: http://"+n.AdminListenAddress, "Sec-Fetch-Site: same-origin")
}

func TestLocalReplicasNeedNoQuorum(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 2)
	client := nodes[0].NewClient()
	topic, err := client.CreateTopic(ctx, admin.CreateTopicRequest{
		Name: "events", PartitionCount: 1, TopicSettings: admin.TopicSettings{ReplicaCount: new(1)},
	})
	require.NoError(t, err)
	if topic.Partitions[0].Leader != nodes[0].Name {
		slices.Reverse(nodes)
	}
	producer, err := kgo.NewClient(kgo.SeedBrokers(nodes[0].KafkaListenAddress), kgo.DefaultProduceTopic("events"))
	require.NoError(t, err)
	defer producer.Close()
	require.NoError(t, producer.ProduceSync(ctx, kgo.StringRecord("a"), kgo.StringRecord("b")).FirstErr())
	nodes[1].Stop()

	local, err := client.GetLocalReplicas(ctx, nodes[0].AdminListenAddress)
	require.NoError(t, err)
	require.Equal(t, nodes[0].Name, local.Name)
	require.Positive(t, local.ClusterMetadataBytes)
	replica := local.Replicas[len(local.Replicas)-1]
	require.Equal(t, "events", replica.Topic)
	require.Equal(t, "leader", replica.Role)
	require.EqualValues(t, 2, replica.HighWatermark)
	require.Positive(t, replica.LogBytes)
	require.Positive(t, replica.MetadataBytes)
	require.Equal(t, topic.Partitions[0].Members, replica.Members)
}
