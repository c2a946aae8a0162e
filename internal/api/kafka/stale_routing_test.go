package kafka

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func (s *clusterState) loseController() {
	s.hasLostContact, s.isViewStale, s.controllerErr = true, true, errcode.ErrUnavailable
}

func (s *clusterState) isolateLocalNode() {
	s.loseController()
	for node := range s.localView.Nodes() {
		s.isDead[node.ID] = node.ID != localNodeID
	}
}

const franzGoSoftware, javaSoftware = "kgo", "apache-kafka-java"

func (h *harness) connectAs(softwareName string) *rawClient {
	client := h.connect()
	client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName})
	return client
}

func TestPersistentRefusalsEndAConnectionOnlyIfAnotherNodeMayHelp(t *testing.T) {
	for name, test := range map[string]struct {
		leaderID                identity.NodeID
		isIsolated, disconnects bool
	}{
		"another node leads":      {leaderID: 2, disconnects: true},
		"this node is isolated":   {leaderID: localNodeID, isIsolated: true, disconnects: true},
		"the group has no quorum": {leaderID: localNodeID},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, Config{})
			topic := h.createTopic("events", 1)
			h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
			h.cluster.updateState(func(state *clusterState) {
				state.leaders[topic.Groups[0]] = replica.Leader{NodeID: test.leaderID, Term: 3}
			})
			requests := map[*rawClient]kmsg.Request{
				h.connectAs(javaSoftware): newProduceRequest("events", newSizedBatch(1)),
				h.connectAs(javaSoftware): newFetchRequest(topic, 0),
			}
			if test.isIsolated {
				h.cluster.updateState((*clusterState).isolateLocalNode)
				requests[h.connectAs(javaSoftware)] = &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new("events")}}}
			}
			for _, pause := range []time.Duration{0, 0, maxRefusalTime} {
				time.Sleep(pause)
				for client, request := range requests {
					client.callAPI(request)
				}
			}
			for client, request := range requests {
				if test.disconnects {
					client.requireClosed()
				} else {
					client.callAPI(request)
				}
			}
		})
	}
}

func TestUnrelatedRefusalsAreNotPersistent(t *testing.T) {
	var tracker refusalTracker
	now := time.Now()
	require.Zero(t, tracker.recordRefusal(7, now))
	require.Zero(t, tracker.recordRefusal(8, now.Add(time.Second)))
	require.Equal(t, time.Second, tracker.recordRefusal(7, now.Add(time.Second)))
	require.Zero(t, tracker.recordRefusal(7, now.Add(time.Hour)))
	require.Len(t, tracker.periods, 1)
}

func TestIsolatedNodeListsAllBrokersAndClaimsNoLeadership(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connectAs(javaSoftware)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
	h.cluster.updateState((*clusterState).isolateLocalNode)

	response := client.getMetadata(12, "events")
	require.Equal(t, []int32{1, 2, 3, 4, 5}, listBrokerIDs(response))
	requireCode(t, kerr.LeaderNotAvailable, response.Topics[0].Partitions[0].ErrorCode)
	require.EqualValues(t, noValue, client.produceBatch("events", newSizedBatch(1)).CurrentLeader.LeaderID)
	requireCode(t, nil, h.connect().getMetadata(12, "events").Topics[0].Partitions[0].ErrorCode, "kafkajs would reject the response")
}

// collectAnswers repeats a request whose answer is random until it has had expectedCount different ones.
func collectAnswers(expectedCount int, getBrokerID func() int32) (brokerIDs []int32) {
	for attemptCount := 0; attemptCount < 100 && len(brokerIDs) < expectedCount; attemptCount++ {
		if brokerID := getBrokerID(); !slices.Contains(brokerIDs, brokerID) {
			brokerIDs = append(brokerIDs, brokerID)
		}
	}
	return brokerIDs
}

func TestIsolatedNodeNamesTheOtherReplicasToClientsThatNeedALeader(t *testing.T) {
	for _, lastLeaderID := range []identity.NodeID{localNodeID, 2, 0} {
		t.Run(fmt.Sprint("last leader ", lastLeaderID), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, Config{})
			groupID := h.createTopic("events", 1).Groups[0]
			h.cluster.updateState(func(state *clusterState) {
				state.leaders[groupID] = replica.Leader{NodeID: lastLeaderID, Term: initialTerm}
				state.isolateLocalNode()
			})
			getLeader := func() int32 { return h.connect().getMetadata(6, "events").Topics[0].Partitions[0].Leader }
			require.ElementsMatch(t, []int32{2, 3}, collectAnswers(2, getLeader))
		})
	}
}

func TestIsolatedNodeNamesTheOtherReplicasAsCoordinators(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) {
		placements := slices.Repeat([][]identity.NodeID{{1, 2, 3}}, metadata.CoordinatorShardCount)
		state.mustCommit(metadata.Operation{CreateCoordinators: &metadata.CreateCoordinators{Placements: placements}})
	})
	client := h.connect()
	findCoordinator := func() int32 {
		return client.callAPI(&kmsg.FindCoordinatorRequest{CoordinatorKey: "billing"}).(*kmsg.FindCoordinatorResponse).NodeID
	}
	h.cluster.updateState((*clusterState).loseController)
	require.EqualValues(t, localNodeID, findCoordinator())
	h.cluster.updateState((*clusterState).isolateLocalNode)
	require.ElementsMatch(t, []int32{2, 3}, collectAnswers(2, findCoordinator))
}

func TestIsolatedNodeRefusesToListTopics(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("old", 1)
	h.cluster.updateState((*clusterState).isolateLocalNode)
	client := h.connectAs(javaSoftware)
	client.sendRequest(&kmsg.MetadataRequest{Version: 12})
	client.requireClosed()
	require.Len(t, h.connectAs("sarama").getMetadata(12).Topics, 1, "sarama finds leaders only through the list")
}

func TestTopicListIsCompleteWithoutControllerContact(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState((*clusterState).loseController)
	h.createTopic("new", 1)
	topics := h.connectAs("sarama").getMetadata(12).Topics
	knownbug.ExpectFailure(t, "stale-topic-list", "should have 1 item", func(t require.TestingT) { require.Len(t, topics, 1) })
}

func TestStartingNodeHoldsARequestUntilItsJoin(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.localView = nil })
	h.runOnLoop(func() { h.server.joinDeadline = time.Now().Add(testTimeout) })
	client, request := h.connectAs(""), &kmsg.MetadataRequest{Version: 12}
	served := h.getConnection()
	receivedBytes := served.getReceivedBytes()
	client.sendRequest(request)
	h.waitUntil("the request is read", func() bool { return served.abandonment.tcp.GetReadBytes() > receivedBytes })
	h.cluster.updateState(func(state *clusterState) { state.localView = state.committedView })
	require.NotEmpty(t, client.receiveResponse(request).(*kmsg.MetadataResponse).Brokers)
}

func TestNodeThatRefusedAClientListensAgainOnlyAfterItsJoin(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.localView = nil })
	client := h.connectAs("")
	client.sendRequest(&kmsg.MetadataRequest{})
	client.requireClosed()
	isListening := func() bool { return canDial(h.address) }
	h.waitUntil("dials fail", func() bool { return !isListening() })
	h.cluster.updateState(func(state *clusterState) { state.localView = state.committedView })
	h.waitUntil("dials succeed", isListening)
	require.NotEmpty(t, h.connect().getMetadata(12).Brokers)
}

func TestNodeListensAgainAfterItsAddressWasInUseAtItsJoin(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.localView = nil })
	h.connectAs("").sendRequest(&kmsg.MetadataRequest{})
	var competing net.Listener
	h.waitUntil("the address is free", func() bool {
		var err error
		competing, err = net.Listen("tcp", h.address)
		return err == nil
	})
	h.cluster.updateState(func(state *clusterState) { state.localView = state.committedView })
	time.Sleep(2 * acceptRetryDelay) // the server's first attempts fail
	require.NoError(t, competing.Close())
	h.waitUntil("dials succeed", func() bool { return canDial(h.address) })
}

func canDial(address string) bool {
	socket, err := net.Dial("tcp", address)
	return err == nil && socket.Close() == nil
}
