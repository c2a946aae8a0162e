package admin_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

var eventsTopic = admin.CreateTopicRequest{Name: "events", PartitionCount: 4}

// startLossyProxy returns the address of a proxy for n. In place of the first successful
// response to method, it calls onLoss and returns an error.
func startLossyProxy(t *testing.T, n *nodetest.Node, method string, onLoss func()) string {
	var hasLostResponse atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.AdminListenAddress})
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method != method || response.StatusCode != http.StatusOK || hasLostResponse.Swap(true) {
			return nil
		}
		onLoss()
		return errors.New("injected loss")
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(func() {
		server.Close()
		require.True(t, hasLostResponse.Load())
	})
	return server.Listener.Addr().String()
}

func newObservedClient(t *testing.T, n *nodetest.Node, onProgress func(admin.Progress)) *admin.Client {
	client := admin.NewClient(admin.ClientConfig{Addresses: []string{n.AdminListenAddress}, OnProgress: onProgress})
	t.Cleanup(client.Close)
	return client
}

func requireNode(t *testing.T, client *admin.Client, name string) admin.Node {
	t.Helper()
	status, err := client.WaitForCondition(nodetest.NewContext(t), admin.Available)
	require.NoError(t, err)
	node, exists := status.FindNode(admin.NodeSelector{Name: name})
	require.True(t, exists)
	return node
}

func TestClientSkipsDeadSilentAndEmptyNodes(t *testing.T) {
	t.Parallel()
	member, empty := nodetest.StartCluster(t, 1)[0], nodetest.StartNode(t, nodetest.NewConfig(t, "empty"))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	client := nodetest.NewClient(t, nodetest.ReservePorts(t).AdminAddress, silent.Addr().String(), empty.AdminListenAddress, member.AdminListenAddress)
	status, err := client.GetCluster(nodetest.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, member.Name, status.ControllerLeader)
}

func TestClientStaysWithItsCluster(t *testing.T) {
	t.Parallel()
	ctx, own, foreign := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0], nodetest.StartCluster(t, 1)[0]
	client := own.NewClient()
	_, err := client.GetCluster(ctx)
	require.NoError(t, err)
	_, err = client.GetLocalReplicas(ctx, foreign.AdminListenAddress)
	require.ErrorContains(t, err, "another cluster")
}

func TestInitWithLostResponseCreatesNoSecondCluster(t *testing.T) {
	t.Parallel()
	ctx := nodetest.NewContext(t)
	first, second := nodetest.StartNode(t, nodetest.NewConfig(t, "host-0")), nodetest.StartNode(t, nodetest.NewConfig(t, "host-1"))
	localRequest, local := admin.Request{Method: http.MethodGet, Path: "/v1/local/replicas"}, admin.LocalReplicas{}
	require.NoError(t, first.NewClient().Call(ctx, localRequest, &local))

	_, err := nodetest.NewClient(t, startLossyProxy(t, first, http.MethodPost, func() {}), second.AdminListenAddress).Init(ctx)
	require.ErrorIs(t, err, cluster.ErrAlreadyInitialized)
	require.NoError(t, second.NewClient().Call(ctx, localRequest, &local))
	require.Zero(t, local.NodeID)
}

func TestCreateTopicSurvivesLostResponse(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	topic, err := nodetest.NewClient(t, startLossyProxy(t, n, http.MethodPost, func() {})).CreateTopic(nodetest.NewContext(t), eventsTopic)
	require.NoError(t, err)
	require.Equal(t, admin.TopicActive, topic.State)
}

func TestRetriedDeletionSparesLaterTopicOfSameName(t *testing.T) {
	t.Parallel()
	ctx, n := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	client := n.NewClient()
	first, err := client.CreateTopic(ctx, eventsTopic)
	require.NoError(t, err)

	recreated := make(chan error, 1)
	proxyAddress := startLossyProxy(t, n, http.MethodDelete, func() {
		_, err := client.CreateTopic(ctx, eventsTopic)
		recreated <- err
	})
	_, err = nodetest.NewClient(t, proxyAddress).DeleteTopic(ctx, "events")
	require.NoError(t, err)
	require.NoError(t, <-recreated)

	second, err := client.GetTopic(ctx, "events")
	require.NoError(t, err)
	require.Equal(t, admin.TopicActive, second.State)
	require.NotEqual(t, first.TopicID, second.TopicID)
}

func TestRetriedRemovalSparesRebuiltNode(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 2)
	client := nodes[0].NewClient()

	rebuilt := make(chan error, 1)
	proxyAddress := startLossyProxy(t, nodes[0], http.MethodPost, func() {
		rebuilt <- client.WaitUntilReady(ctx, nodes[0].StartPeer("host-1").AdminListenAddress)
	})
	result, err := nodetest.NewClient(t, proxyAddress).RemoveNode(ctx, admin.NodeSelector{Name: "host-1"})
	require.NoError(t, err)
	require.NoError(t, <-rebuilt)

	successor := requireNode(t, client, "host-1")
	require.Greater(t, successor.NodeID, result.NodeID)
	require.Equal(t, admin.NodeActive, successor.State)
}

func TestCreateTopicWaitsForJoiningNodes(t *testing.T) {
	t.Parallel()
	founder := nodetest.StartCluster(t, 1)[0]
	startPeers := sync.OnceFunc(func() {
		founder.StartPeer("host-1")
		founder.StartPeer("host-2")
	})
	request := eventsTopic
	request.ReplicaCount = new(3)
	topic, err := newObservedClient(t, founder, func(admin.Progress) { startPeers() }).CreateTopic(nodetest.NewContext(t), request)
	require.NoError(t, err)
	require.Len(t, topic.Partitions, request.PartitionCount)
	for _, partition := range topic.Partitions {
		require.NotEmpty(t, partition.Leader)
		require.Len(t, partition.Members, 3)
	}
}

func TestRefusalIsReportedWhenNoNodeJoins(t *testing.T) {
	t.Parallel()
	client := nodetest.StartCluster(t, 1)[0].NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // below the wait for joining nodes
	defer cancel()
	_, err := client.DrainNode(ctx, admin.NodeSelector{Name: "absent"})
	require.ErrorIs(t, err, metadata.ErrNodeNotFound)
}

func TestDrainSelectsNodeThatIsStillJoining(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 3)
	nodes[2].Stop()
	for requireNode(t, nodes[0].NewClient(), "host-2").IsLive {
		require.NoError(t, ctx.Err())
	}
	for _, name := range []string{"host-2", "host-3"} { // a rebuilt node, then a new one
		startPeer := sync.OnceValue(func() *nodetest.Node { return nodes[0].StartPeer(name) })
		client := newObservedClient(t, nodes[0], func(admin.Progress) { startPeer() })
		result, err := client.DrainNode(ctx, admin.NodeSelector{Name: name})
		require.NoError(t, err)
		require.NoError(t, client.WaitUntilReady(ctx, startPeer().AdminListenAddress))
		local, err := client.GetLocalReplicas(ctx, startPeer().AdminListenAddress)
		require.NoError(t, err)
		require.Equal(t, local.NodeID, result.NodeID)
	}
}

func TestWaitFailsWhenDrainIsCanceled(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 2)
	client := nodes[0].NewClient()
	_, err := client.CreateTopic(ctx, eventsTopic) // two replicas, which block the drain
	require.NoError(t, err)
	result, err := client.DrainNode(ctx, admin.NodeSelector{Name: "host-1"})
	require.NoError(t, err)

	waiter := newObservedClient(t, nodes[0], func(admin.Progress) {
		_, err := client.UndrainNode(ctx, result.NodeSelector)
		require.NoError(t, err)
	})
	require.ErrorContains(t, waiter.WaitUntilDrained(ctx, result.NodeID), "its drain was canceled")
}

func TestStatusWithoutQuorumIsEstimateThatEndsNoWait(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 2)
	nodes[1].Stop()
	status, err := nodes[0].NewClient().GetCluster(nodetest.NewContext(t))
	require.NoError(t, err)
	require.True(t, status.IsEstimate())
	require.False(t, status.IsAvailable)
	require.Len(t, status.Nodes, 2)

	// An estimate may omit a node because it is outdated, not because the node is retired.
	ctx, cancel := context.WithCancel(nodetest.NewContext(t))
	defer cancel()
	attemptCount := 0
	err = newObservedClient(t, nodes[0], func(admin.Progress) {
		if attemptCount++; attemptCount == 2 { // the attempt at the stopped node
			cancel()
		}
	}).WaitUntilRemoved(ctx, 3)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "reaches no controller leader")
}

func TestWaitsAskForFewStatusesWhileTheViewShowsTheirChange(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 2)
	client := nodes[0].NewClient()
	_, err := client.CreateTopic(ctx, eventsTopic) // two replicas, which block the drain until a third node joins
	require.NoError(t, err)
	result, err := client.DrainNode(ctx, admin.NodeSelector{Name: "host-1"})
	require.NoError(t, err)

	var statusCount, localCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: nodes[0].AdminListenAddress})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		map[bool]*atomic.Int64{true: &statusCount, false: &localCount}[request.URL.Path == "/v1/cluster"].Add(1)
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	startTime := time.Now()
	var waits errgroup.Group
	waits.Go(func() error {
		return nodetest.NewClient(t, server.Listener.Addr().String()).WaitUntilDrained(ctx, result.NodeID)
	})
	waits.Go(func() error {
		_, err := nodetest.NewClient(t, server.Listener.Addr().String()).WaitUntilLive(ctx, admin.NodeSelector{Name: "host-2"})
		return err
	})
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		if count := statusCount.Load() + localCount.Load(); count < 30 {
			return fmt.Errorf("the waits have sent %d requests", count)
		}
		return nil
	}))
	require.LessOrEqual(t, statusCount.Load(), 2*(2+int64(time.Since(startTime)/time.Second)))

	nodes[0].StartPeer("host-2")
	require.NoError(t, waits.Wait())
}
