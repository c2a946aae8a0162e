package kafka

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// fakeGroups answers each request at once. test/groups covers the real coordinator.
type fakeGroups func(coordinator.Request) (coordinator.Response, error)

func (f fakeGroups) Execute(request coordinator.Request, done func(coordinator.Response, error)) {
	done(f(request))
}

var unavailableGroups Groups = fakeGroups(func(coordinator.Request) (coordinator.Response, error) {
	return coordinator.Response{}, errcode.ErrUnavailable
})

func TestGroupResponsesAreReservedAndBounded(t *testing.T) {
	const sizeBytes = maxGroupResponseBytes / 4
	var server atomic.Pointer[Server]
	var receivedBytes, unreservedBytes atomic.Int64
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if sizeBytes <= request.MaxResponseBytes {
			unreservedBytes.Add(max(receivedBytes.Add(sizeBytes)-server.Load().GetStats().ResponseMemoryBytes, 0))
		}
		return coordinator.Response{SizeBytes: sizeBytes}, nil
	})})
	server.Store(h.server)
	response := h.connect().callAPI(&kmsg.DescribeGroupsRequest{Groups: slices.Repeat([]string{"large"}, 5)}).(*kmsg.DescribeGroupsResponse)
	requireCode(t, nil, response.Groups[3].ErrorCode)
	requireCode(t, kerr.GroupMaxSizeReached, response.Groups[4].ErrorCode)
	require.EqualValues(t, maxGroupResponseBytes, receivedBytes.Load())
	require.Zero(t, unreservedBytes.Load())
}

func TestGroupCallDiscardsItsResultsBeforeItWaitsForMemory(t *testing.T) {
	const sizeBytes, groupCount = 1 << 20, 3
	var deliveryCount atomic.Int64
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if sizeBytes <= request.MaxResponseBytes {
			deliveryCount.Add(1)
		}
		return coordinator.Response{SizeBytes: sizeBytes}, nil
	})})
	pool := h.server.responseMemory.Large // the first group fits the medium class
	competing, _ := pool.TryReserve(t.Context(), pool.GetCapacityBytes())
	client, request := h.connect(), &kmsg.DescribeGroupsRequest{Groups: slices.Repeat([]string{"large"}, groupCount)}
	client.sendRequest(request)
	h.waitUntil("the call waits", h.server.responseMemory.HasWaiters)
	require.EqualValues(t, 1, deliveryCount.Swap(0))

	competing.Release()
	groups := client.receiveResponse(request).(*kmsg.DescribeGroupsResponse).Groups
	require.Len(t, groups, groupCount)
	requireCode(t, nil, groups[groupCount-1].ErrorCode)
	require.EqualValues(t, groupCount, deliveryCount.Load(), "the first group is fetched again")
	require.False(t, h.getConnection().abandonment.isSuspected())
}

func TestGroupCallTimesOutOnlyOnce(t *testing.T) {
	var attemptCount atomic.Int64
	h := newHarness(t, Config{Groups: fakeGroups(func(coordinator.Request) (coordinator.Response, error) {
		attemptCount.Add(1)
		return coordinator.Response{}, errcode.ErrUnavailable
	})})
	response := h.connect().callAPI(&kmsg.DeleteGroupsRequest{Groups: []string{"billing", "audit"}}).(*kmsg.DeleteGroupsResponse)
	requireCode(t, kerr.NotCoordinator, response.Groups[1].ErrorCode)
	require.EqualValues(t, 1, attemptCount.Load())
}

func TestPendingJoinIsLongPollThatEndsWithItsConnection(t *testing.T) {
	var attemptCount atomic.Int64
	h := newHarness(t, Config{Groups: fakeGroups(func(coordinator.Request) (coordinator.Response, error) {
		attemptCount.Add(1)
		return coordinator.Response{}, coordinator.ErrPending
	})})
	client := h.connect()
	client.sendRequest(&kmsg.JoinGroupRequest{Group: "billing"})
	require.Eventually(t, func() bool { return attemptCount.Load() > 1 }, testTimeout, time.Millisecond)
	require.Zero(t, h.server.pendingMemory.GetReservedBytes())
	require.Positive(t, h.server.longPollMemory.GetReservedBytes())

	require.NoError(t, client.socket.Close())
	require.Eventually(t, func() bool { return h.server.GetStats().RequestMemoryBytes == 0 }, testTimeout, time.Millisecond)
}

func TestOffsetFetchRefusesUnknownTopicWithoutController(t *testing.T) {
	h := newHarness(t, Config{Groups: fakeGroups(func(coordinator.Request) (coordinator.Response, error) { return coordinator.Response{}, nil })})
	h.createTopic("events", 1)
	client := h.connect()
	fetchCode := func(topic string) int16 {
		request := &kmsg.OffsetFetchRequest{Version: 1, Group: "billing", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{0}}}}
		return client.callAPI(request).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0].ErrorCode
	}
	requireCode(t, nil, fetchCode("newer"))
	h.cluster.updateState(func(state *clusterState) { state.controllerErr = errcode.ErrUnavailable })
	requireCode(t, kerr.NotCoordinator, fetchCode("newer"))
	requireCode(t, nil, fetchCode("events"))
}

func TestMemberIDIsFreshOnlyBriefly(t *testing.T) {
	now := time.Now()
	memberID := newMemberID(strings.Repeat("\U0001F69A", 1000), now)
	require.LessOrEqual(t, len(memberID), coordinator.MaxNameBytes)
	require.True(t, isMemberIDFresh(memberID, now.Add(time.Second)))
	require.False(t, isMemberIDFresh(memberID, now.Add(coordinator.MinSessionTimeout)))
	require.False(t, isMemberIDFresh("consumer-1", now))
}

func TestGroupRequestIsAbandonedOnceItsClientCloses(t *testing.T) {
	requests, release := make(chan coordinator.Request), make(chan struct{})
	config := Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		requests <- request
		<-release
		return coordinator.Response{}, nil
	})}
	defer close(release)
	for _, client := range []*rawClient{newHarness(t, config).connect(), newSecuredHarness(t, config).logIn("read")} {
		client.sendRequest(&kmsg.OffsetCommitRequest{Version: 8, Group: "billing"})
		request := <-requests
		for range maxPipelinedRequestCount { // the server stops reading before the end of the input
			client.sendRequest(&kmsg.ApiVersionsRequest{})
		}
		require.False(t, request.IsAbandoned())
		require.NoError(t, client.socket.Close())
		require.Eventually(t, request.IsAbandoned, testTimeout, time.Millisecond)
	}
}

func TestOffsetRequestsDoNotDenyACreatingPartition(t *testing.T) {
	var offsetCount atomic.Int64
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if request.CommitOffsets != nil {
			offsetCount.Add(int64(len(request.CommitOffsets.Offsets)))
		}
		return coordinator.Response{}, nil
	})})
	h.cluster.updateState(func(state *clusterState) { state.areReportsHeld = true })
	h.createTopic("events", 1)
	commit := &kmsg.OffsetCommitRequest{Version: 2, Group: "billing", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: "events", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 0}, {Partition: 1}}},
	}}
	deletion := &kmsg.OffsetDeleteRequest{Group: "billing", Topics: []kmsg.OffsetDeleteRequestTopic{
		{Topic: "events", Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{Partition: 0}, {Partition: 1}}},
	}}
	var committed []kmsg.OffsetCommitResponseTopicPartition
	var deleted *kmsg.OffsetDeleteResponse
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); { // a busy machine can exceed viewSyncTimeout
		committed = h.connect().callAPI(commit).(*kmsg.OffsetCommitResponse).Topics[0].Partitions
		deleted = h.connect().callAPI(deletion).(*kmsg.OffsetDeleteResponse)
		if committed[0].ErrorCode != kerr.NotCoordinator.Code && deleted.ErrorCode == 0 {
			break
		}
	}
	requireCode(t, kerr.CoordinatorLoadInProgress, committed[0].ErrorCode)
	requireCode(t, kerr.UnknownTopicOrPartition, committed[1].ErrorCode)
	require.Zero(t, offsetCount.Load())
	requireCode(t, nil, deleted.Topics[0].Partitions[0].ErrorCode)
	requireCode(t, kerr.UnknownTopicOrPartition, deleted.Topics[0].Partitions[1].ErrorCode)
}
