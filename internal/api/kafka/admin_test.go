package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func (c *rawClient) createPartitions(request kmsg.CreatePartitionsRequest, topics ...kmsg.CreatePartitionsRequestTopic) (errorCode int16) {
	request.Topics = topics
	return c.callAPI(&request).(*kmsg.CreatePartitionsResponse).Topics[0].ErrorCode
}

func (c *rawClient) deleteRecords(version int16, partitionIndex int32, offset int64) kmsg.DeleteRecordsResponseTopicPartition {
	request := &kmsg.DeleteRecordsRequest{Version: version, Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: "events", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Partition: partitionIndex, Offset: offset}}},
	}}
	return c.callAPI(request).(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0]
}

func TestCreatePartitionsAddsUsablePartitionsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client := h.connect()
	for _, version := range listVersions(kmsg.CreatePartitions) {
		h.cluster.updateState(func(state *clusterState) { state.lostResponseCount = 1 })
		requested := kmsg.CreatePartitionsRequestTopic{Topic: "events", Count: 2 + int32(version)}
		requireCode(t, nil, client.createPartitions(kmsg.CreatePartitionsRequest{Version: version}, requested))
		requireCode(t, nil, client.listOffset(6, requested.Count-1, latestTimestamp).ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, client.listOffset(6, requested.Count, latestTimestamp).ErrorCode)
	}
	h.cluster.updateState(func(state *clusterState) { state.areReportsHeld = true })
	requested := kmsg.CreatePartitionsRequestTopic{Topic: "events", Count: 10}
	requireCode(t, kerr.RequestTimedOut, client.createPartitions(kmsg.CreatePartitionsRequest{TimeoutMillis: 30}, requested))
}

func TestRefusedOrValidatedPartitionCountChangesNothing(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 2)
	client, initialView := h.connect(), h.cluster.GetView()
	valid := kmsg.CreatePartitionsRequestTopic{Topic: "events", Count: 3}
	assigned := valid
	assigned.Assignment = []kmsg.CreatePartitionsRequestTopicAssignment{{Replicas: []int32{1, 2, 3}}}
	for _, request := range []kmsg.CreatePartitionsRequest{{}, {ValidateOnly: true}} {
		for _, count := range []int32{-1, 1, 2, 1 << 30} {
			requireCode(t, kerr.InvalidPartitions, client.createPartitions(request, kmsg.CreatePartitionsRequestTopic{Topic: "events", Count: count}))
		}
		requireCode(t, kerr.UnknownTopicOrPartition, client.createPartitions(request, kmsg.CreatePartitionsRequestTopic{Topic: "absent", Count: 3}))
		requireCode(t, kerr.InvalidReplicaAssignment, client.createPartitions(request, assigned))
		requireCode(t, kerr.InvalidRequest, client.createPartitions(request, valid, valid))
	}
	requireCode(t, nil, client.createPartitions(kmsg.CreatePartitionsRequest{ValidateOnly: true}, valid))
	require.Same(t, initialView, h.cluster.GetView())
}

func TestDeleteRecordsSetsExactStartOffsetInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("a", "b", "c", "d", "e"), 2)
	for _, version := range listVersions(kmsg.DeleteRecords) {
		expected := 6 + int64(version) // inside the second batch
		require.Equal(t, expected, client.deleteRecords(version, 0, expected).LowWatermark)
		require.Equal(t, expected, client.deleteRecords(version, 0, 0).LowWatermark)
		require.Equal(t, expected, client.listOffset(6, 0, earliestTimestamp).Offset)
		require.Equal(t, expected, client.listOffset(6, 0, 0).Offset)
		requireCode(t, kerr.OffsetOutOfRange, client.fetchPartitions(newFetchRequest(topic, expected-1))[0].ErrorCode)
		require.Contains(t, decodeValues(t, client.fetchPartitions(newFetchRequest(topic, expected))[0].RecordBatches), "e")
	}
	for _, offset := range []int64{-2, 11} {
		requireCode(t, kerr.OffsetOutOfRange, client.deleteRecords(2, 0, offset).ErrorCode)
	}
	require.EqualValues(t, 8, client.listOffset(6, 0, earliestTimestamp).Offset)
	require.EqualValues(t, 10, client.deleteRecords(2, 0, partition.TrimToEnd).LowWatermark)
	require.EqualValues(t, 10, client.produceBatch("events", newSizedBatch(1)).BaseOffset)
}

// failingRouter fails all proposals with err.
type failingRouter struct {
	Router
	err error
}

func (r failingRouter) Propose(proposals []*replica.Proposal, _ time.Duration, done func()) {
	for _, proposal := range proposals {
		proposal.Err = r.err
	}
	done()
}

func TestDeleteRecordsDistinguishesRefusalFromUnknownOutcome(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	requireCode(t, kerr.UnknownTopicOrPartition, h.connect().deleteRecords(2, 1, 0).ErrorCode)
	for err, expected := range map[error]error{errcode.ErrNotLeader: kerr.NotLeaderForPartition, errcode.ErrUnknownOutcome: kerr.RequestTimedOut} {
		h.runOnLoop(func() { h.server.core.router = failingRouter{h.server.config.Router, err} })
		result := h.connect().deleteRecords(2, 0, 0)
		requireCode(t, expected, result.ErrorCode)
		require.EqualValues(t, noValue, result.LowWatermark)
	}
}

func TestDescribeClusterListsLiveBrokersInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.isDead[testNodeCount] = true })
	client, request := h.connect(), kmsg.NewPtrDescribeClusterRequest()
	expected := client.callAPI(&kmsg.MetadataRequest{Version: 12}).(*kmsg.MetadataResponse)
	for _, request.Version = range listVersions(kmsg.DescribeCluster) {
		actual := client.callAPI(request).(*kmsg.DescribeClusterResponse)
		require.Equal(t, *expected.ClusterID, actual.ClusterID)
		require.Equal(t, expected.ControllerID, actual.ControllerID)
		require.Len(t, actual.Brokers, testNodeCount-1)
		for index, broker := range actual.Brokers {
			require.Equal(t, expected.Brokers[index], kmsg.MetadataResponseBroker{NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port, Rack: broker.Rack})
		}
	}
	request.EndpointType = 2
	requireCode(t, kerr.UnsupportedEndpointType, client.callAPI(request).(*kmsg.DescribeClusterResponse).ErrorCode)
}

func TestDescribeLogDirsReportsSelectedReplicasInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	h.appendBatches(identity.ControllerGroupID, newSizedBatch(1), 1)
	h.appendBatches(topic.Groups[0], newSizedBatch(10_000), 1)
	h.appendBatches(topic.Groups[1], newSizedBatch(10_000), 2)
	describeDirectory := func(version int16, topics ...kmsg.DescribeLogDirsRequestTopic) kmsg.DescribeLogDirsResponseDir {
		return client.callAPI(&kmsg.DescribeLogDirsRequest{Version: version, Topics: topics}).(*kmsg.DescribeLogDirsResponse).Dirs[0]
	}
	for _, version := range listVersions(kmsg.DescribeLogDirs) {
		all := describeDirectory(version)
		require.Len(t, all.Topics, 1)
		require.Len(t, all.Topics[0].Partitions, 2)
		require.InDelta(t, 20_000, all.Topics[0].Partitions[1].Size, 500)
		selected := describeDirectory(version, kmsg.DescribeLogDirsRequestTopic{Topic: "events", Partitions: []int32{1, 7}})
		require.Equal(t, all.Topics[0].Partitions[1:], selected.Topics[0].Partitions)
	}
	expected := kmsg.DescribeLogDirsResponseDir{Dir: "/data", TotalBytes: 1000, UsableBytes: 600}
	require.Equal(t, expected, describeDirectory(4, []kmsg.DescribeLogDirsRequestTopic{}...))
}

func TestLateTrimToEndKeepsLaterRecords(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], newSizedBatch(1), 2)
	h.runOnLoop(func() { h.server.core.router = overtakenRouter{fakeRouter{h.replicas, h.cluster}} })
	require.EqualValues(t, 2, h.connect().deleteRecords(2, 0, partition.TrimToEnd).LowWatermark)
}

// overtakenRouter commits an append while the proposals are on their way to the leader.
type overtakenRouter struct{ fakeRouter }

func (r overtakenRouter) Propose(proposals []*replica.Proposal, timeout time.Duration, done func()) {
	r.replicas.getGroup(proposals[0].GroupID).applyCommand(partition.EncodeAppend(newSizedBatch(1), time.Now()))
	r.fakeRouter.Propose(proposals, timeout, done)
}
