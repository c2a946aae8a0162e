package node_test

import (
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"go.uber.org/goleak"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/node"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func createTopic(t *testing.T, n *nodetest.Node, partitionCount int) admin.Topic {
	topic, err := n.NewClient().CreateTopic(nodetest.NewContext(t), admin.CreateTopicRequest{Name: "events", PartitionCount: partitionCount})
	require.NoError(t, err)
	return topic
}

// appendRecord returns the offset of the record.
func appendRecord(t *testing.T, n *nodetest.Node) int64 {
	producer, err := kgo.NewClient(kgo.SeedBrokers(n.KafkaListenAddress))
	require.NoError(t, err)
	defer producer.Close()
	record, err := producer.ProduceSync(nodetest.NewContext(t), &kgo.Record{Topic: "events", Value: []byte("value")}).First()
	require.NoError(t, err)
	return record.Offset
}

func TestCanceledNodeExitsCleanlyAndResumes(t *testing.T) {
	first := nodetest.StartCluster(t, 1)[0]
	createTopic(t, first, 1)
	require.EqualValues(t, 0, appendRecord(t, first))
	first.Stop()

	second := nodetest.StartNode(t, first.Config)
	require.NoError(t, second.NewClient().WaitUntilReady(nodetest.NewContext(t), second.AdminListenAddress))
	require.EqualValues(t, 1, appendRecord(t, second))
}

func TestCanceledNodeHandsOverLeadership(t *testing.T) {
	ctx, survivor := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	config := nodetest.NewConfig(t, "host-1")
	config.JoinAddresses, config.ShutdownTimeout = []string{survivor.PeerListenAddress}, nodetest.Timeout
	departing, client := nodetest.StartNode(t, config), survivor.NewClient()
	require.NoError(t, client.WaitUntilReady(ctx, departing.AdminListenAddress))
	createTopic(t, survivor, 8)
	_, err := client.WaitForCondition(ctx, admin.Balanced)
	require.NoError(t, err)
	before, err := client.GetLocalReplicas(ctx, departing.AdminListenAddress)
	require.NoError(t, err)

	departing.Stop()

	// One of two voters wins no pre-vote, so only a handover can have raised a term.
	after, err := client.GetLocalReplicas(ctx, survivor.AdminListenAddress)
	require.NoError(t, err)
	leaderCount := 0
	for index, replica := range before.Replicas {
		if replica.Role == "leader" {
			leaderCount++
			require.Equal(t, replica.GroupID, after.Replicas[index].GroupID)
			require.Greater(t, after.Replicas[index].Term, replica.Term)
		}
	}
	require.Positive(t, leaderCount)
}

func TestRemovedNodeExitsCleanlyAlsoAfterRestart(t *testing.T) {
	nodes := nodetest.StartCluster(t, 2)
	_, err := nodes[0].NewClient().RemoveNode(nodetest.NewContext(t), admin.NodeSelector{Name: nodes[1].Name})
	require.NoError(t, err)
	require.NoError(t, nodes[1].WaitForExit())
	require.NoError(t, nodetest.StartNode(t, nodes[1].Config).WaitForExit())
}

func TestOccupiedPortFailsAndReleasesAllResources(t *testing.T) {
	config := nodetest.NewConfig(t, "host-0")
	for _, address := range []string{config.AdminListenAddress, config.KafkaListenAddress, config.PeerListenAddress} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		err = node.Run(nodetest.NewContext(t), config)
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		require.ErrorContains(t, err, address)
		require.NoError(t, listener.Close())
	}
}

// waitForMetrics returns the first page that has a line for each of patterns. A node counts a request after it has sent the response.
func waitForMetrics(t *testing.T, n *nodetest.Node, patterns ...string) (page string) {
	t.Helper()
	require.NoError(t, poll.WaitUntil(nodetest.NewContext(t), func() error {
		response, err := http.Get("http://" + n.AdminListenAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		page = string(body)
		for _, pattern := range patterns {
			if !regexp.MustCompile("(?m)^" + pattern).MatchString(page) {
				return fmt.Errorf("no line matches %s in:\n%s", pattern, page)
			}
		}
		return nil
	}))
	return page
}

func TestMetricsAreWellFormedAndCountWork(t *testing.T) {
	n := nodetest.StartCluster(t, 1)[0]
	createTopic(t, n, 2)
	appendRecord(t, n)

	page := waitForMetrics(t, n,
		`go_goroutines [1-9]`,
		`process_cpu_seconds_total `,
		`churnlog_replicas 3$`,
		`churnlog_leaders 3$`,
		`churnlog_controller_leader 1$`,
		`churnlog_wal_syncs_total [1-9]`,
		`churnlog_kafka_requests_total\{api="Produce"\} [1-9]`,
		`churnlog_user_bytes_total\{api="produce",user=""\} [1-9]`,
	)
	problems, err := promlint.New(strings.NewReader(page)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	requireDocumentedMetrics(t, page)
}

func TestTimingsHaveTheStagesAndThePartitionOfASlowAppend(t *testing.T) {
	n := nodetest.StartCluster(t, 1)[0]
	createTopic(t, n, 1)
	appendRecord(t, n)

	var timings admin.Timings
	require.Eventually(t, func() bool {
		var err error
		timings, err = n.NewClient().GetLocalTimings(t.Context(), n.AdminListenAddress, 0)
		return err == nil && slices.ContainsFunc(timings.SlowRequests, func(request admin.SlowRequest) bool { return !request.HasError })
	}, time.Minute, 20*time.Millisecond)
	request := timings.SlowRequests[slices.IndexFunc(timings.SlowRequests, func(request admin.SlowRequest) bool { return !request.HasError })]
	require.Equal(t, "events", request.Topic)
	require.Positive(t, request.Seconds[stage.WALSync])
	require.Positive(t, timings.Requests[stage.Produce].GetHistogram().CountAll())
	require.Positive(t, timings.Counters[admin.WALSyncCount])
	require.Positive(t, timings.StoredBytes)
	require.Equal(t, "active", timings.State)

	later, err := n.NewClient().GetLocalTimings(t.Context(), n.AdminListenAddress, math.MaxUint64)
	require.NoError(t, err)
	require.Empty(t, later.SlowRequests)
}

// requireDocumentedMetrics compares the names and types on page with the tables of the manual.
func requireDocumentedMetrics(t *testing.T, page string) {
	listMetrics := func(pattern, text string) (metrics []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			metrics = append(metrics, match[1]+" "+match[2])
		}
		return metrics
	}
	manual, err := os.ReadFile("../../docs/metrics.md")
	require.NoError(t, err)
	documented := listMetrics("(?m)^\\| `(churnlog_\\w+)[^|]*\\| (\\w+) \\|", string(manual))
	// These have series only while a node is down or unhealthy. See TestMemberMetricsNameUnreachableAndUnhealthyNodes.
	exported := append(listMetrics(`(?m)^# TYPE (churnlog_\w+) (\w+)$`, page), "churnlog_cluster_unreachable_replicas gauge", "churnlog_cluster_node_problem gauge")
	exported = append(exported, "churnlog_consumer_group_lag_records gauge") // see TestMetricsNameTopicsUsersAndLaggingGroups
	require.ElementsMatch(t, exported, documented, "list A has the exported metrics, and list B the rows of docs/metrics.md")
}
