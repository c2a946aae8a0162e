package admin_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// simulatedServer serves a simulated cluster with the topic "events" and the consumer group "billing".
type simulatedServer struct {
	steppingLoop
	t           *testing.T
	node        *coretest.Node
	partitionID identity.GroupID
	users       *authtest.Directory
	server      *http.Server
	log         bytes.Buffer
	socket      net.Conn
	// beforeTask runs before each wait of a handler for the node.
	beforeTask func()
}

func newSimulatedServer(t *testing.T) *simulatedServer {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4})
	node, topic := cluster.Nodes[0], cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3})
	s := &simulatedServer{
		steppingLoop: steppingLoop{node.Loop, cluster}, t: t, node: node, partitionID: topic.Groups[0],
		users: authtest.NewDirectory(t), beforeTask: func() {},
	}
	_, err := cluster.Submit(controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: 1}})
	require.NoError(t, err)
	_, err = cluster.Submit(controller.Request{CreateUser: &metadata.CreateUser{Name: "old", Role: account.RoleRead}})
	require.NoError(t, err)
	cluster.WaitUntilBalanced()
	require.NoError(t, cluster.WaitForLeader(s.partitionID).Append(s.partitionID, "value").Err)
	_, err = s.callCoordinator(coordinator.Request{
		Sender:        coordinator.Sender{Generation: coordinator.NoGeneration},
		CommitOffsets: &coordinator.CommitOffsets{Offsets: []coordinator.Offset{{PartitionID: s.partitionID}}},
	})
	require.NoError(t, err)
	s.server = admin.NewServer(admin.Config{
		Loop: s, Core: node.Core, Metrics: http.NotFoundHandler(), Logger: slog.New(slog.NewTextHandler(&s.log, nil)),
		Authenticator: auth.NewAuthenticator(authtest.OpenKeyring(t, authtest.GenerateSecretFile(t)), s.users),
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	s.socket, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { s.socket.Close() })
	return s
}

func (s *simulatedServer) Post(task func()) {
	s.beforeTask()
	s.steppingLoop.Post(task)
}

func (s *simulatedServer) callCoordinator(request coordinator.Request) (coordinator.Response, error) {
	request.Group = "billing"
	return coretest.Await(s.node, func(done func(coordinator.Response, error)) { s.node.Groups.Execute(request, done) })
}

func (s *simulatedServer) serveRequest(route string, body io.Reader) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	request, response := httptest.NewRequest(method, "https://host-1"+path, body), httptest.NewRecorder()
	request.SetBasicAuth("admin", authtest.Password)
	s.server.Handler.ServeHTTP(response, request.WithContext(s.server.ConnContext(s.t.Context(), s.socket)))
	return response
}

// replaceUser revokes the principal of the requests in progress.
func (s *simulatedServer) replaceUser() {
	s.users.PutUser("admin", account.RoleAdmin, authtest.Password)
	require.NoError(s.t, s.users.SyncUsers(s.t.Context()))
}

func (s *simulatedServer) describeState() []any {
	fetched, err := s.callCoordinator(coordinator.Request{FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}})
	require.NoError(s.t, err)
	return []any{s.cluster.GetView().Version, len(fetched.Offsets), len(s.cluster.WaitForLeader(s.partitionID).ReadRecords(s.partitionID))}
}

type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestEveryChangeIsAuthorizedAfterItsBodyAndAuditedBeforeItsWork(t *testing.T) {
	t.Parallel()
	s := newSimulatedServer(t)
	for route := range admin.ListRouteRoles() {
		if strings.HasPrefix(route, "GET ") {
			continue
		}
		s.beforeTask = func() { t.Errorf("%s ran for a deleted user", route) }
		require.Equal(t, http.StatusUnauthorized, s.serveRequest(route, io.MultiReader(callbackReader(s.replaceUser), strings.NewReader("{}"))).Code, route)

		s.log.Reset()
		s.beforeTask = func() { require.Regexp(t, `audit=true.* client_address=.* client_user=admin`, s.log.String(), route) }
		s.serveRequest(route, strings.NewReader("{}"))
		s.beforeTask()
	}
}

func TestChangeHasNoEffectIfItsClientLeavesBeforeItsLastStep(t *testing.T) {
	t.Parallel()
	for route, body := range map[string]string{
		"POST /v1/users":                     `{"name": "new", "role": "admin", "password": "password"}`,
		"DELETE /v1/users/old":               "",
		"POST /v1/nodes/drain":               `{"name": "host-2"}`,
		"POST /v1/nodes/remove":              `{"name": "host-2"}`,
		"POST /v1/nodes/maintenance":         `{"name": "host-2"}`,
		"POST /v1/topics":                    `{"name": "new", "partition_count": 1}`,
		"PATCH /v1/topics/events":            `{"retention_ms": 3600000}`,
		"POST /v1/topics/events/trim":        `{"partition": 0, "before_offset": 1}`,
		"PATCH /v1/config":                   `{"rebalancing": false}`,
		"DELETE /v1/consumer-groups/billing": "",
	} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			control, taskCount := newSimulatedServer(t), 0
			initialState := control.describeState()
			control.beforeTask = func() { taskCount++ }
			response := control.serveRequest(route, strings.NewReader(body))
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			require.NotEqual(t, initialState, control.describeState())

			s := newSimulatedServer(t)
			for _, abandon := range []func(){s.replaceUser, func() { s.socket.Close() }} {
				remainingCount := taskCount
				s.beforeTask = func() {
					if remainingCount--; remainingCount == 0 {
						abandon()
					}
				}
				require.NotEqual(t, http.StatusOK, s.serveRequest(route, strings.NewReader(body)).Code)
				require.Equal(t, initialState, s.describeState())
			}
		})
	}
}

func TestConsumerGroupHasNoRowsForAbsentPartitions(t *testing.T) {
	t.Parallel()
	s, sender := newSimulatedServer(t), coordinator.Sender{MemberID: "a", Generation: 1}
	_, err := s.callCoordinator(coordinator.Request{Sender: sender, Join: &coordinator.Join{
		IsNew: true, ProtocolType: coordinator.ConsumerProtocolType,
		Member: coordinator.MemberSettings{
			SessionTimeout: coordinator.MaxSessionTimeout, RebalanceTimeout: coordinator.MaxSessionTimeout, Protocols: []coordinator.Protocol{{Name: "range"}},
		},
	}})
	require.NoError(t, err)
	assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{
		{Topic: "absent", Partitions: []int32{0}}, {Topic: "events", Partitions: []int32{-1, 0, 1}},
	}}
	_, err = s.callCoordinator(coordinator.Request{
		Sender: sender, Sync: &coordinator.Sync{Assignments: []coordinator.Assignment{{MemberID: "a", Data: assignment.AppendTo(nil)}}},
	})
	require.NoError(t, err)
	document := s.serveRequest("GET /v1/consumer-groups/billing", nil).Body.String()
	require.Contains(t, document, `"topic":"events","partition":0,"member_id":"a"`)
	require.Equal(t, 1, strings.Count(document, `"topic"`), document)
}

func TestClusterIDIsNotRevealedWithoutALogin(t *testing.T) {
	t.Parallel()
	s, request, response := newSimulatedServer(t), httptest.NewRequest(http.MethodGet, "/healthz", nil), httptest.NewRecorder()
	request.Header.Set("Churnlog-Cluster-Id", "other")
	s.server.Handler.ServeHTTP(response, request.WithContext(s.server.ConnContext(t.Context(), s.socket)))
	require.Contains(t, response.Body.String(), "wrong_cluster")
	require.NotContains(t, response.Body.String(), s.cluster.GetView().ClusterID.String())
}
