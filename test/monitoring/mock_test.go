package monitoring

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/api/dashboard"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
)

const (
	mockNodeCount      = 1000
	mockTopicCount     = 25
	mockPartitionCount = 400 // per topic
)

// mockCluster generates the documents of a large cluster. Every 300th node is unreachable.
type mockCluster struct{ view *metadata.View }

// startMock returns the URL of the dashboard of a mockCluster.
func startMock(t *testing.T) string {
	server := httptest.NewServer(newMockHandler(t, newMockCluster(t)))
	t.Cleanup(server.Close)
	return server.URL
}

func newMockHandler(t testing.TB, m mockCluster) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", dashboard.ServePage)
	mux.HandleFunc("GET /assets/{name}", dashboard.ServeAsset)
	mux.Handle("GET /dashboard/overview", serveMockDocument(t, m.buildOverview))
	mux.Handle("GET /dashboard/top", serveMockDocument(t, func() admin.DashboardTop { return admin.NewDashboardTop(buildTop) }))
	mux.Handle("GET /dashboard/moves", serveMockDocument(t, buildMoves))
	mux.Handle("GET /dashboard/topics", serveMockDocument(t, func() admin.DashboardTopics { return admin.NewDashboardTopics(m.view, m) }))
	mux.Handle("GET /dashboard/storage", serveMockDocument(t, buildStorage))
	mux.Handle("GET /dashboard/consumers", serveMockDocument(t, buildConsumers))
	return mux
}

// serveMockDocument uses the refresh interval of a small cluster, so that tests see refreshes.
func serveMockDocument[Content any](t testing.TB, build func() Content) http.HandlerFunc {
	document := dashboard.Document[Content]{
		Now:        time.Now,
		CountNodes: func() int { return 1 },
		Collect:    func(context.Context) (Content, error) { return build(), nil },
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		assert.NoError(t, document.WriteResponse(writer, request))
	}
}

func newMockCluster(t testing.TB) mockCluster {
	random := rand.New(rand.NewPCG(1, 1))
	newJoin := func(number int) *metadata.Join {
		return &metadata.Join{Token: identity.NewToken(random), Name: formatHost(number), Zone: fmt.Sprintf("zone-%c", 'a'+number%3)}
	}
	view, err := metadata.NewInitialView(identity.ClusterID(identity.NewToken(random)), *newJoin(1))
	require.NoError(t, err)
	applyOperations := func(operations ...metadata.Operation) {
		view, _, err = view.ApplyCommand(view.NewCommand(operations...))
		require.NoError(t, err)
	}
	for number := 2; number <= mockNodeCount; number++ {
		applyOperations(metadata.Operation{Join: newJoin(number)})
	}
	for topicIndex := range mockTopicCount {
		topic := metadata.CreateTopic{
			ID: identity.NewToken(random), Name: fmt.Sprintf("topic-%d", topicIndex),
			Settings: view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 5, RetentionTime: 7 * 24 * time.Hour}),
		}
		for partition := range mockPartitionCount {
			base := identity.NodeID(5 * partition % mockNodeCount)
			topic.Placements = append(topic.Placements, []identity.NodeID{base + 1, base + 2, base + 3, base + 4, base + 5})
		}
		applyOperations(metadata.Operation{CreateTopic: &topic})
	}
	for group := range view.Groups() {
		applyOperations(metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: group.ID}})
	}
	return mockCluster{view}
}

func formatHost(number int) string { return fmt.Sprintf("host-%d", number) }

func (mockCluster) GetAddresses(identity.NodeID) network.Addresses { return network.Addresses{} }

func (mockCluster) HasControllerContact() bool { return true }

func (mockCluster) CountLeaders(identity.NodeID) int { return 0 }

func (mockCluster) HasAnnouncedPresence(identity.NodeID) bool { return true }

func (mockCluster) IsDeparting(identity.NodeID) bool { return false }

func (mockCluster) IsLive(nodeID identity.NodeID) bool { return nodeID%300 != 0 }

func (m mockCluster) GetLeader(groupID identity.GroupID) replica.Leader {
	group, _ := m.view.GetGroup(groupID)
	return replica.Leader{NodeID: group.PreferredLeader, Term: 3}
}

func (m mockCluster) buildOverview() admin.DashboardOverview {
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now().Truncate(telemetry.Interval)
	overview := admin.DashboardOverview{ServedBy: "host-1", IntervalMillis: telemetry.Interval.Milliseconds(), Cluster: admin.Cluster{
		ClusterID: m.view.ClusterID.String(), IsAvailable: true, Writes: admin.Writes{IsWorking: true}, ControllerLeader: "host-2",
		GroupCount: m.view.CountGroups(), UnderReplicatedGroupCount: 150, ReconfiguringGroupCount: 1000,
		Blockers: []string{"unreachable nodes that hold replicas: host-300 (ID 300), host-600 (ID 600), host-900 (ID 900)", markupName},
	}}
	for node := range m.view.Nodes() {
		overview.Cluster.Nodes = append(overview.Cluster.Nodes, admin.Node{
			Name: node.Name, NodeID: node.ID, Zone: node.Zone, State: admin.NodeActive, IsLive: m.IsLive(node.ID),
			ReplicaCount: m.view.CountReplicas(node.ID), LeaderCount: 10, DiskUsedBytes: int64(node.ID) << 30, DiskTotalBytes: 1 << 40,
		})
		rate := 1000 * random.Float64()
		overview.Loads = append(overview.Loads, telemetry.NodeLoad{NodeID: node.ID, RequestsPerSecond: rate, BytesPerSecond: 1024 * rate, P99Micros: 4000})
	}
	overview.Cluster.Nodes[299].State = admin.NodeMaintenance
	for age := 900; age > 0; age-- {
		unixMillis := now.Add(-time.Duration(age) * telemetry.Interval).UnixMilli()
		overview.Points = append(overview.Points, telemetry.Point{
			UnixMillis: unixMillis, RequestCount: 1_200_000, Bytes: 1_200_000 << 10, SlowestNode: formatHost(age),
			P50Micros: 2000 + random.Int32N(300), P99Micros: 6000 + random.Int32N(2000), P999Micros: 15_000 + random.Int32N(9000), MaxMicros: 40_000 + random.Int32N(90_000),
		})
		if age%3 == 2 {
			overview.Events = append(overview.Events, telemetry.Event{UnixMillis: unixMillis, Kind: "joined", NodeID: identity.NodeID(age), Name: formatHost(age)})
		}
	}
	return overview
}

// buildTop has rates that depend on duration.
func buildTop(duration time.Duration, _ time.Time) telemetry.Top {
	now, totalRate := time.Now(), duration.Seconds()*(1<<20)
	slow := telemetry.Stages{LatencySeconds: 0.093, LongestStage: "wal_sync", Seconds: &stage.Seconds{stage.Admission: 0.008, stage.WALSync: 0.08, stage.Replication: 0.005}}
	top := telemetry.Top{
		StartUnixMillis: now.Add(-duration).UnixMilli(), EndUnixMillis: now.UnixMilli(), AppendCount: 1_000_000, SlowAppend: slow,
		Total:         telemetry.Traffic{AppendedBytesPerSecond: totalRate, FetchedBytesPerSecond: 3 * totalRate},
		TypicalAppend: telemetry.Stages{LatencySeconds: 0.002, LongestStage: "replication", Seconds: &stage.Seconds{stage.WALSync: 0.0005, stage.Replication: 0.0015}},
	}
	for index := range telemetry.MaxRowCount {
		share := 1 / float64(4*(index+1))
		newRow := func(name string, partition *int32) telemetry.Traffic {
			return telemetry.Traffic{Name: name, Partition: partition, AppendedBytesPerSecond: share * totalRate, FetchedBytesPerSecond: 3 * share * totalRate}
		}
		top.Topics, top.Nodes = append(top.Topics, newRow(fmt.Sprint("topic-", index), nil)), append(top.Nodes, newRow(formatHost(index+1), nil))
		top.Partitions = append(top.Partitions, newRow(strings.Repeat("topic-", 1+index%2*40)+"0", new(int32(index))))
		top.Users = append(top.Users, newRow(markupName, nil))
		top.Throttled = append(top.Throttled, telemetry.Throttled{User: markupName, Cause: "quota", ClientID: markupName, WaitingConnections: 10 * share})
		if index < 5 {
			top.SlowNodes = append(top.SlowNodes, telemetry.SlowNode{Name: formatHost(7 + index), Share: share, Stages: slow})
		}
	}
	return top
}

func buildMoves() (list admin.MoveList) {
	for index := range 1000 {
		progress := admin.CopyProgress{TotalBytes: 1000 << 20, RemainingBytes: int64(index) << 20, BytesPerSecond: 1 << 20, RemainingMillis: new(int64(index) * 1000)}
		list.Moves = append(list.Moves, admin.Move{
			Topic: "topic-0", Partition: int32(index), Reason: "evacuate", State: "copying", CopyProgress: progress,
			Source: "host-7", SourceNodeID: 7, Target: formatHost(index + 1), TargetNodeID: identity.NodeID(index + 1),
		})
		list.RemainingBytes += progress.RemainingBytes
	}
	list.Moves[500] = admin.Move{Topic: "topic-1", Reason: "repair", State: "blocked", BlockedReason: markupName}
	return list
}

func buildStorage() (content admin.RemoteStorage) {
	content.URL = "s3://bucket/" + strings.Repeat("prefix", 20)
	for index := range 1000 {
		content.Nodes = append(content.Nodes, admin.RemoteNodeStatus{Name: fmt.Sprint("host-", index), Problem: markupName})
	}
	content.LostObjects = []admin.LostObject{{Topic: "topic-1", Cause: strings.Repeat("0", 200)}}
	return content
}

func buildConsumers() (content admin.DashboardConsumers) {
	for index := range 1000 {
		summary := admin.ConsumerGroupSummary{Name: fmt.Sprintf("group-%d", index), Type: "classic", State: "Stable", Generation: 4, Protocol: "range", MemberCount: 12}
		if index >= 100 {
			content.Unmeasured = append(content.Unmeasured, summary)
			continue
		}
		group := admin.ConsumerGroup{ConsumerGroupSummary: summary, Lag: int64(50 * index)}
		for partition := range int32(50) {
			group.Partitions = append(group.Partitions, admin.ConsumerGroupPartition{
				Topic: "topic-0", Partition: partition, MemberID: markupName,
				CommittedOffset: new(int64(1e9)), HighWatermark: new(int64(1e9 + index)), Lag: new(int64(index)),
			})
		}
		content.Measured = append(content.Measured, group)
	}
	content.Measured[99].Partitions[0].Lag = nil
	return content
}

// BenchmarkRefresh measures a node's work for one refresh, without its calls to other nodes.
func BenchmarkRefresh(b *testing.B) {
	cluster := newMockCluster(b)
	for _, name := range []string{"overview", "top", "moves", "topics", "consumers"} {
		b.Run(name, func(b *testing.B) {
			request := httptest.NewRequest(http.MethodGet, "/dashboard/"+name, nil)
			request.Header.Set("Accept-Encoding", "gzip")
			for b.Loop() {
				response := httptest.NewRecorder()
				newMockHandler(b, cluster).ServeHTTP(response, request)
				b.ReportMetric(float64(response.Body.Len()), "response-bytes")
			}
		})
	}
}
