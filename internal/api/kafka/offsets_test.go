package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func (c *rawClient) listOffset(version int16, partitionIndex int32, timestampMillis int64) kmsg.ListOffsetsResponseTopicPartition {
	partitions := []kmsg.ListOffsetsRequestTopicPartition{{Partition: partitionIndex, Timestamp: timestampMillis}}
	request := &kmsg.ListOffsetsRequest{Version: version, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "events", Partitions: partitions}}}
	return c.callAPI(request).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
}

func TestListOffsetsFindsOffsetsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	records := []recordbatchtest.Record{{TimestampMillis: 100}, {TimestampMillis: 200}, {TimestampMillis: 300}}
	h.appendBatches(topic.Groups[0], recordbatchtest.Batch{Records: records}.Encode(), 1)
	h.updateGroup(topic.Groups[1], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })

	for _, version := range listVersions(kmsg.ListOffsets) {
		for _, test := range []struct{ timestamp, expectedOffset, expectedTimestamp int64 }{
			{earliestTimestamp, 0, -1}, {latestTimestamp, 3, -1}, {150, 1, 200}, {301, -1, -1},
		} {
			actual := client.listOffset(version, 0, test.timestamp)
			requireCode(t, nil, actual.ErrorCode)
			require.Equal(t, test.expectedOffset, actual.Offset)
			require.Equal(t, test.expectedTimestamp, actual.Timestamp)
		}
		requireCode(t, kerr.UnsupportedVersion, client.listOffset(version, 0, -3).ErrorCode)
		requireCode(t, kerr.NotLeaderForPartition, client.listOffset(version, 1, latestTimestamp).ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, client.listOffset(version, 2, latestTimestamp).ErrorCode)
	}
}

func TestRetentionAdvancesEarliestOffset(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 3)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) {
		group.applyPolicy(partition.Policy{RetentionTime: time.Minute}, time.Now().Add(time.Hour))
	})
	require.EqualValues(t, 3, client.listOffset(6, 0, earliestTimestamp).Offset)
	result := client.fetchPartitions(newFetchRequest(topic, 2))[0]
	requireCode(t, kerr.OffsetOutOfRange, result.ErrorCode)
	require.EqualValues(t, 3, result.LogStartOffset)
}

func TestOffsetOutOfRangeNeedsTheCurrentLeaderEpoch(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.leader.Term = 9 })
	for epoch, expected := range map[int32]*kerr.Error{8: kerr.FencedLeaderEpoch, 9: kerr.OffsetOutOfRange, noValue: kerr.OffsetOutOfRange} {
		request := newFetchRequest(topic, 5)
		request.Topics[0].Partitions[0].CurrentLeaderEpoch = epoch
		requireCode(t, expected, client.fetchPartitions(request)[0].ErrorCode)
	}
}

func TestOffsetForLeaderEpochNeverReportsTruncation(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 3), h.connect()
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 3)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.leader.Term = 9 })
	h.updateGroup(topic.Groups[2], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
	partitions := []kmsg.OffsetForLeaderEpochRequestTopicPartition{
		{Partition: 0, LeaderEpoch: initialTerm}, {Partition: 1, LeaderEpoch: initialTerm + 1}, {Partition: 2},
	}
	expected := []kmsg.OffsetForLeaderEpochResponseTopicPartition{
		{Partition: 0, LeaderEpoch: initialTerm, EndOffset: 3},
		{Partition: 1, LeaderEpoch: -1, EndOffset: -1},
		{Partition: 2, LeaderEpoch: -1, EndOffset: -1, ErrorCode: kerr.NotLeaderForPartition.Code},
	}
	for _, version := range listVersions(kmsg.OffsetForLeaderEpoch) {
		request := &kmsg.OffsetForLeaderEpochRequest{
			Version: version, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: "events", Partitions: partitions}},
		}
		require.Equal(t, expected, client.callAPI(request).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions)
	}
}

func TestEpochOfALostLeaderEndsBeforeTheUncommittedTail(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	groupID := h.createTopic("events", 1).Groups[0]
	recoveredTerm := raft.Generation(1).GetFirstTerm() + 1
	for _, term := range []raft.Term{5, 7, recoveredTerm, raft.Generation(2).GetFirstTerm() + 1} {
		h.updateGroup(groupID, func(group *fakeGroup) { group.leader.Term = term })
		h.appendBatches(groupID, newSizedBatch(1), 2)
	}
	for _, tail := range []*metadata.UncommittedTail{{StartOffset: 1, LeaderEpoch: 8}, nil} {
		group, _ := h.cluster.GetView().GetGroup(groupID)
		restart := metadata.GroupRestart{
			GroupID: groupID, NodeIDs: []identity.NodeID{group.PreferredLeader}, UncommittedTail: tail,
			Log: raft.LogSummary{Last: raft.Position{Index: 9, Term: 8}},
		}
		h.cluster.updateState(func(state *clusterState) {
			state.mustCommit(metadata.Operation{Recover: &metadata.Recover{Groups: []metadata.GroupRestart{restart}}})
		})
	}
	for epoch, expected := range map[int32]int64{5: 2, 6: 1, 7: 4, 8: 4, 9: 1, recoveredTerm.GetLeaderEpoch() + 1: 6} {
		request := &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: "events", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: noValue, LeaderEpoch: epoch}}},
		}}
		actual := h.connect().callAPI(request).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions[0].EndOffset
		require.Equal(t, expected, actual, "end of epoch %d", epoch)
	}
}

func TestEpochOfAnEarlierForkIsFencedAndEndsAtTheCut(t *testing.T) {
	const skippedTermCount = 1000
	h := newHarness(t, Config{})
	groupID, firstTerm := h.createTopic("events", 1).Groups[0], raft.Generation(1).GetFirstTerm()
	earlierTerm, currentTerm := firstTerm+500, firstTerm+skippedTermCount+1
	for _, term := range []raft.Term{5, currentTerm} {
		h.updateGroup(groupID, func(group *fakeGroup) { group.leader.Term = term })
		h.appendBatches(groupID, newSizedBatch(1), 2)
	}
	h.cluster.updateState(func(state *clusterState) {
		state.committedView = state.committedView.StartHistory(localNodeID, nil, identity.Token{1}, metadata.GroupOverride{SkippedTermCount: skippedTermCount})
		state.localView = state.committedView
	})
	findEnd := func(clientTerm, term raft.Term) kmsg.OffsetForLeaderEpochResponseTopicPartition {
		partition := kmsg.OffsetForLeaderEpochRequestTopicPartition{CurrentLeaderEpoch: clientTerm.GetLeaderEpoch(), LeaderEpoch: term.GetLeaderEpoch()}
		request := &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: "events", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{partition}},
		}}
		return h.connect().callAPI(request).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions[0]
	}
	requireCode(t, kerr.FencedLeaderEpoch, findEnd(earlierTerm, earlierTerm).ErrorCode)
	require.EqualValues(t, 2, findEnd(currentTerm, earlierTerm).EndOffset)
	require.EqualValues(t, 4, findEnd(currentTerm, currentTerm).EndOffset)
}

func TestEpochOfADeletedTopicEndsAtOffsetZeroOfItsSuccessor(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	deleted := h.createTopic("events", 1)
	h.cluster.updateState(func(state *clusterState) {
		state.mustCommit(metadata.Operation{DeleteTopic: &metadata.DeleteTopic{ID: deleted.ID}})
		state.mustCommit(metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: deleted.Groups[0], IsSealed: true, SealedTerm: 7}})
	})
	topic := h.createTopic("events", 1)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.leader.Term = topic.InitialTerm + 1 })
	h.appendBatches(topic.Groups[0], newSizedBatch(1), 3)
	for epoch, expected := range map[int32]int64{7: 0, int32(topic.InitialTerm) + 1: 3} {
		request := &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: "events", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: noValue, LeaderEpoch: epoch}}},
		}}
		require.Equal(t, expected, h.connect().callAPI(request).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions[0].EndOffset)
	}
}
