package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/fetchsession"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/zoneread"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// fakeZoneReads sends every client to node 3, and serves from the machines of fakeReplicas. Only the loop uses it.
type fakeZoneReads struct {
	replicas     *fakeReplicas
	isLagging    bool
	needsNewTerm bool
}

func (z *fakeZoneReads) ChooseFollowers(redirections []zoneread.Redirection, _ string, needsNewTerm bool) {
	for index := range redirections {
		redirections[index].NodeID, redirections[index].Term, z.needsNewTerm = 3, initialTerm, needsNewTerm
	}
}

func (z *fakeZoneReads) Read(reads []zoneread.Read, done func()) {
	for index := range reads {
		read := &reads[index]
		group := z.replicas.getGroup(read.GroupID)
		if read.Leader, read.Offsets = group.leader, group.machine.GetOffsets(); !z.isLagging {
			read.Reader, read.Local = group.machine.Reader, replica.Read{GroupID: read.GroupID, Leader: group.leader, AppliedIndex: group.appliedIndex}
		}
	}
	done()
}

// newZoneHarness puts node N into zone-N.
func newZoneHarness(t *testing.T) (*harness, *fakeZoneReads) {
	zoneReads := &fakeZoneReads{}
	h := newHarness(t, Config{ZoneReads: zoneReads})
	h.runOnLoop(func() { zoneReads.replicas = h.replicas })
	h.cluster.updateState(func(state *clusterState) {
		newJoin := func(number int) metadata.Join {
			return metadata.Join{Token: identity.Token{byte(number)}, Name: fmt.Sprint("host-", number), Zone: fmt.Sprint("zone-", number)}
		}
		var err error
		state.committedView, err = metadata.NewInitialView(identity.ClusterID{1}, newJoin(1))
		require.NoError(t, err)
		for number := 2; number <= testNodeCount; number++ {
			state.mustCommit(metadata.Operation{Join: new(newJoin(number))})
		}
	})
	return h, zoneReads
}

func newRackRequest(topic metadata.Topic, rack string, offsets ...int64) *kmsg.FetchRequest {
	request := newFetchRequest(topic, offsets...)
	request.Rack = rack
	return request
}

func TestLeaderRedirectsAConsumerOfAnotherZoneAndServesOneThatReturns(t *testing.T) {
	h, zoneReads := newZoneHarness(t)
	topic, client := h.createTopic("events", 1), h.connectAs(franzGoSoftware)
	redirected := client.fetchPartitions(newRackRequest(topic, "zone-3", 0))[0] // without waiting for a record
	requireCode(t, nil, redirected.ErrorCode)
	require.EqualValues(t, 3, redirected.PreferredReadReplica)
	h.runOnLoop(func() { require.True(t, zoneReads.needsNewTerm) })

	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	var served kmsg.FetchResponseTopicPartition
	for attempt := 0; len(served.RecordBatches) == 0; attempt++ {
		require.Less(t, attempt, 8)
		served = client.fetchPartitions(newRackRequest(topic, "zone-3", 0))[0]
	}
	require.EqualValues(t, noValue, served.PreferredReadReplica)
	require.EqualValues(t, len(served.RecordBatches), h.server.GetStats().CrossZoneFetchedBytes)
}

func TestLeaderServesItsOwnZoneAndClientsThatAFollowerWouldStrand(t *testing.T) {
	h, _ := newZoneHarness(t)
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	for version, rack := range map[int16]string{17: "", 16: " Zone-1 ", 11: "zone-3"} {
		request := newRackRequest(topic, rack, 0)
		request.Version = version
		require.Equal(t, []string{"value"}, decodeValues(t, h.connect().fetchPartitions(request)[0].RecordBatches), rack)
	}
	stats := h.server.GetStats()
	require.Equal(t, []uint64{stats.FetchedBytes / 3 * 2, stats.FetchedBytes / 3}, []uint64{stats.RackFetchedBytes, stats.CrossZoneFetchedBytes})
}

func TestLargeSessionKeepsItsPartitionsWithoutRecordsAtTheLeader(t *testing.T) {
	h, _ := newZoneHarness(t)
	topic, client := h.createTopic("events", fetchsession.MinIdleCount), h.connectAs(franzGoSoftware)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	offsets := make([]int64, len(topic.Groups))
	require.NotEmpty(t, client.fetchPartitions(newRackRequest(topic, "zone-3", offsets...))[0].RecordBatches)
	offsets[0] = 1
	for index, fetched := range client.fetchPartitions(newRackRequest(topic, "zone-3", offsets...)) {
		require.Equal(t, index == 0, fetched.PreferredReadReplica == 3, index)
	}
}

func (h *harness) followPartition(groupID identity.GroupID) {
	h.moveLeader(groupID)
	h.cluster.updateState(func(state *clusterState) { state.leaders[groupID] = replica.Leader{NodeID: 2, Term: initialTerm + 1} })
}

func TestFollowerServesItsZoneAndEndsALongPollWithTheRecord(t *testing.T) {
	h, zoneReads := newZoneHarness(t)
	topic, client := h.createTopic("events", 2), h.connectAs(franzGoSoftware)
	h.followPartition(topic.Groups[0])
	request := newRackRequest(topic, "zone-1", 0, 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	fetched := client.receiveFetchResults(request)[0]
	require.Equal(t, []string{"value"}, decodeValues(t, fetched.RecordBatches))
	require.EqualValues(t, 1, fetched.HighWatermark)
	require.Zero(t, h.server.GetStats().CrossZoneFetchedBytes)
	requireCode(t, kerr.OffsetOutOfRange, client.fetchPartitions(newRackRequest(topic, "zone-1", 2))[0].ErrorCode)

	h.runOnLoop(func() { zoneReads.isLagging = true })
	forwarded := client.fetchPartitions(request)[0]
	require.Equal(t, fetched, forwarded)
	require.EqualValues(t, len(forwarded.RecordBatches), h.server.GetStats().CrossZoneFetchedBytes)
}

func TestDepartingFollowerNamesTheLeaderAsThePreferredReplica(t *testing.T) {
	h, _ := newZoneHarness(t)
	topic, client := h.createTopic("events", 1), h.connectAs(franzGoSoftware)
	h.followPartition(topic.Groups[0])
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = localNodeID })
	request := newRackRequest(topic, "zone-1", 0)
	request.Topics[0].Partitions[0].CurrentLeaderEpoch = initialTerm + 1
	fetched := client.fetchPartitions(request)[0]
	requireCode(t, nil, fetched.ErrorCode)
	require.EqualValues(t, 2, fetched.PreferredReadReplica)
}

// trimmingObject is a remote segment that a trim removes between the confirmation of a read and the read itself.
type trimmingObject struct{ heldObject }

func (o *trimmingObject) ReadAt(segment.Segment, int64, []byte) error {
	return partition.ErrOffsetOutOfRange
}

func TestReadThatATrimOvertakesIsFencedForAnOlderEpoch(t *testing.T) {
	for clientEpoch, expected := range map[int32]*kerr.Error{initialTerm - 1: kerr.FencedLeaderEpoch, initialTerm: kerr.OffsetOutOfRange, noValue: kerr.OffsetOutOfRange} {
		h := newHarness(t, Config{})
		topic, object := h.createTopic("events", 1), &trimmingObject{}
		h.updateGroup(topic.Groups[0], func(group *fakeGroup) {
			group.machine = partition.NewMachine(partition.Config{Segments: h.replicas.segments, Directory: "/data/remote", RemoteReader: object})
			group.applyCommand(partition.EncodeAppend(recordbatchtest.EncodeValues("value"), time.Now()))
			group.applyCommand(partition.EncodeRoll(time.Now()))
			upload := segment.Upload{EndOffset: 1, FileBytes: group.machine.TakeSnapshot().Files()[0].SizeBytes}
			require.NoError(t, group.applyCommand(partition.EncodeUploads([]segment.Upload{upload}, time.Now())).Err)
		})
		request := newFetchRequest(topic, 0)
		request.Topics[0].Partitions[0].CurrentLeaderEpoch = clientEpoch
		requireCode(t, expected, h.connect().fetchPartitions(request)[0].ErrorCode)
	}
}
