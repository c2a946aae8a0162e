package admin_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestAbandonedChangeDoesNotFollowARefusedOne(t *testing.T) {
	t.Parallel()
	const delay = 400 * time.Millisecond
	creation := controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{1}, Name: "new", PartitionCount: 1}}
	for route, abandoned := range map[string]controller.Request{
		"DELETE /v1/topics/new": creation,
		"PATCH /v1/topics/new":  creation,
		"DELETE /v1/users/new":  {CreateUser: &metadata.CreateUser{Name: "new", Role: account.RoleRead}},
	} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			s := newSimulatedServer(t)
			c, isAbandoned := s.cluster, false
			leader := c.WaitForLeader(identity.ControllerGroupID)
			delayed := c.Nodes[slices.IndexFunc(c.Nodes, func(node *coretest.Node) bool { return node != leader && node != s.node })]
			c.Fabric.SetDelay(delayed.HostName, leader.HostName, delay)
			abandoned.IsAbandoned = func() bool { return isAbandoned }
			delayed.Agent.Submit(abandoned, func(*metadata.View, error) {})
			c.Simulator.RunFor(delay * 9 / 8)
			isAbandoned = true

			require.Equal(t, http.StatusNotFound, s.serveRequest(route, strings.NewReader("{}")).Code)
			_, hasTopic := c.GetView().GetTopic("new")
			_, hasUser := c.GetView().GetUser("new")
			require.False(t, hasTopic || hasUser, "the abandoned creation took effect")
		})
	}
}

func TestClientSendsAChangeEvenIfItsLookupFindsNothing(t *testing.T) {
	t.Parallel()
	ctx, n := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.AdminListenAddress})
	var changedPaths sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			changedPaths.Store(request.URL.Path, true)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	client := nodetest.NewClient(t, server.Listener.Addr().String())
	require.ErrorIs(t, discardResult(client.DeleteTopic(ctx, "deleted")), metadata.ErrTopicNotFound)
	require.ErrorIs(t, discardResult(client.AlterTopic(ctx, "altered", admin.AlterTopicRequest{})), metadata.ErrTopicNotFound)
	require.ErrorIs(t, discardResult(client.DeleteUser(ctx, "deleted")), metadata.ErrUserNotFound)
	for _, path := range []string{"/v1/topics/deleted", "/v1/topics/altered", "/v1/users/deleted"} {
		_, wasChanged := changedPaths.Load(path)
		require.True(t, wasChanged, path)
	}
}
