package kafka

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

func TestHighestTimestampIsThatOfARetainedRecord(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V4)
	topic, client, random := h.createTopic("events", 1), h.connect(), rand.New(rand.NewPCG(1, 2))
	require.EqualValues(t, noValue, client.listOffset(7, 0, segment.HighestTimestamp).Offset)
	timestamps := []int64{math.MaxInt64}
	for range 40 {
		timestamps = append(timestamps, random.Int64N(20)<<(10*random.IntN(5)))
	}
	timestamps = append(timestamps, 0)
	for _, timestampMillis := range timestamps {
		h.appendBatches(topic.Groups[0], recordbatchtest.Batch{Records: []recordbatchtest.Record{{TimestampMillis: timestampMillis}}}.Encode(), 1)
	}
	for startOffset := range int64(len(timestamps)) {
		requireCode(t, nil, client.deleteRecords(2, 0, startOffset).ErrorCode)
		expectedMillis, found := slices.Max(timestamps[startOffset:]), client.listOffset(10, 0, segment.HighestTimestamp)
		require.Equal(t, []int64{startOffset + int64(slices.Index(timestamps[startOffset:], expectedMillis)), expectedMillis}, []int64{found.Offset, found.Timestamp})
		require.Equal(t, startOffset, client.listOffset(10, 0, segment.FirstLocalOffset).Offset)
		require.EqualValues(t, noValue, client.listOffset(10, 0, segment.LastRemoteOffset).Offset)
	}
}

func TestOffsetFetchAnswersEachOfSeveralGroups(t *testing.T) {
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if request.Group == "" {
			return coordinator.Response{}, coordinator.ErrInvalidGroupName
		}
		return coordinator.Response{Offsets: []coordinator.Offset{{PartitionID: 2, Offset: int64(len(request.Group))}}}, nil
	})})
	require.EqualValues(t, 2, h.createTopic("events", 1).Groups[0])
	request := &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{
		{Group: "all"},
		{},
		{Group: "named", Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "events", Partitions: []int32{0}}}},
		{Group: "none", Topics: []kmsg.OffsetFetchRequestGroupTopic{}},
	}}
	for request.Version = wire.MinBatchOffsetFetchVersion; request.Version <= 9; request.Version++ {
		groups := h.connect().callAPI(request).(*kmsg.OffsetFetchResponse).Groups
		require.EqualValues(t, len("all"), groups[0].Topics[0].Partitions[0].Offset)
		requireCode(t, kerr.InvalidGroupID, groups[1].ErrorCode)
		require.EqualValues(t, len("named"), groups[2].Topics[0].Partitions[0].Offset)
		require.Empty(t, groups[3].Topics)
	}
}

func TestElectionReportsWhetherThePreferredLeaderLeads(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	h.cluster.updateState(func(s *clusterState) {
		for index, groupID := range topic.Groups {
			group, _ := s.localView.GetGroup(groupID)
			s.leaders[groupID] = replica.Leader{NodeID: (group.PreferredLeader-1+identity.NodeID(index))%testNodeCount + 1, Term: 9}
		}
	})
	request := &kmsg.ElectLeadersRequest{Version: 2, TimeoutMillis: 50}
	all := client.callAPI(request).(*kmsg.ElectLeadersResponse).Topics[0].Partitions
	require.Len(t, all, 1)
	requireCode(t, kerr.PreferredLeaderNotAvailable, all[0].ErrorCode)
	request.Topics = []kmsg.ElectLeadersRequestTopic{{Topic: "events", Partitions: []int32{0, 1}}}
	requireCode(t, kerr.ElectionNotNeeded, client.callAPI(request).(*kmsg.ElectLeadersResponse).Topics[0].Partitions[0].ErrorCode)
	request.ElectionType = uncleanElectionType
	requireCode(t, kerr.ElectionNotNeeded, client.callAPI(request).(*kmsg.ElectLeadersResponse).Topics[0].Partitions[1].ErrorCode)
}

func TestClientThatClosesDuringAnAdminRequestGetsNoReset(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.controllerErr = errcode.ErrUnavailable })
	for range 1000 { // the writer and the reader race to close the socket
		socket, err := net.Dial("tcp", h.address)
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Write(encodeRequest(&kmsg.ListPartitionReassignmentsRequest{}, 0))
		require.NoError(t, errors.Join(err, socket.(*net.TCPConn).CloseWrite()))
		_, err = io.ReadAll(socket)
		require.NoError(t, errors.Join(err, socket.Close()))
	}
}
