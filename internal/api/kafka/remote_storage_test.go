package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// heldObject is the only remote segment of a partition. Its loads end when the test says so.
type heldObject struct {
	harness *harness
	cache   *chunkcache.Cache
	loads   []func(error)
}

func (o *heldObject) ReadAt(remote segment.Segment, position int64, destination []byte) error {
	return o.cache.ReadAt(chunkcache.Object{Key: "object", SizeBytes: remote.FileBytes}, position, destination)
}

func (o *heldObject) CountCachedBytes(segment.Segment, int64, int64) int64 { return 0 }

func (o *heldObject) PrefetchNext(segment.Segment, int64, int64) bool { return false }

func (o *heldObject) ReportDamage(_ segment.Segment, err error) error { return err }

func (o *heldObject) finishLoad(err error) {
	o.harness.waitUntil("a load has started", func() bool { return len(o.loads) > 0 })
	o.harness.replicas.loop.Post(func() { o.loads[0](err) })
}

// addRemoteRecord gives an empty partition the record "remote" with the timestamp 100.
func (h *harness) addRemoteRecord(groupID identity.GroupID) *heldObject {
	var content []byte
	object := &heldObject{harness: h}
	object.cache = chunkcache.New(chunkcache.Config{Loop: h.replicas.loop, LoadRange: func(_ string, position, _ int64, allocate func() [][]byte, done func(error)) {
		destinations := allocate()
		copy(destinations[0], content[position:])
		object.loads = append(object.loads, done)
	}})
	h.updateGroup(groupID, func(group *fakeGroup) {
		group.machine = partition.NewMachine(partition.Config{Segments: h.replicas.segments, Directory: "/data/remote", RemoteReader: object})
		batch := recordbatchtest.Batch{Records: []recordbatchtest.Record{{Value: []byte("remote"), TimestampMillis: 100}}}
		group.applyCommand(partition.EncodeAppend(batch.Encode(), time.Now()))
		group.applyCommand(partition.EncodeRoll(time.Now()))
		file := group.machine.TakeSnapshot().Files()[0]
		content = make([]byte, file.SizeBytes)
		require.NoError(h.t, group.machine.ReadFile(file.Name, 0, content))
		require.NoError(h.t, group.applyCommand(partition.EncodeUploads([]segment.Upload{{EndOffset: 1, FileBytes: file.SizeBytes}}, time.Now())).Err)
	})
	return object
}

func TestRemoteLoadDelaysNoOtherPartitionAndWakesTheLongPoll(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	object := h.addRemoteRecord(topic.Groups[0])
	h.appendBatches(topic.Groups[1], recordbatchtest.EncodeValues("local"), 1)
	results := client.fetchPartitions(newFetchRequest(topic, 0, 0))
	requireCode(t, nil, results[0].ErrorCode)
	require.Empty(t, results[0].RecordBatches)
	require.Equal(t, []string{"local"}, decodeValues(t, results[1].RecordBatches))

	request := newFetchRequest(topic, 0, 1)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	object.finishLoad(nil)
	require.Equal(t, []string{"remote"}, decodeValues(t, client.receiveFetchResults(request)[0].RecordBatches))
}

func TestFailedRemoteLoadIsRetriable(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	object, request := h.addRemoteRecord(topic.Groups[0]), newFetchRequest(topic, 0)
	client.sendRequest(request)
	object.finishLoad(objectstore.ErrNotFound)
	requireCode(t, kerr.NotLeaderForPartition, client.receiveFetchResults(request)[0].ErrorCode)
}

func TestLookupByTimeWaitsForARemoteLoad(t *testing.T) {
	for loadErr, expected := range map[error]kmsg.ListOffsetsResponseTopicPartition{
		nil:                     {Offset: 0, Timestamp: 100, LeaderEpoch: -1},
		objectstore.ErrNotFound: {ErrorCode: kerr.NotLeaderForPartition.Code, Offset: -1, Timestamp: -1, LeaderEpoch: -1},
	} {
		h := newHarness(t, Config{})
		topic, client := h.createTopic("events", 1), h.connect()
		object := h.addRemoteRecord(topic.Groups[0])
		partitions := []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: 50}}
		request := &kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "events", Partitions: partitions}}}
		client.sendRequest(request)
		object.finishLoad(loadErr)
		require.Equal(t, expected, client.receiveResponse(request).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0])
	}
}

func TestRemoteSettingsAreStoredAndEnablingCannotBeReverted(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V4)
	h.createTopic("events", 1)
	client := h.connect()
	alterSetting := func(name, value string, operation kmsg.IncrementalAlterConfigOp) int16 {
		return client.alterIncrementally(newIncrementalRequest(eventsResource, settingChange{name, &value, operation})).ErrorCode
	}
	requireCode(t, kerr.InvalidConfig, alterSetting("remote.storage.enable", "true", operationSet), "the cluster has no store")
	h.cluster.updateState(func(state *clusterState) {
		store := metadata.RemoteStoreSettings{Location: objectstore.Location{URL: "file:///store"}, DeletionDelay: time.Hour}
		state.mustCommit(metadata.Operation{SetRemoteStore: &metadata.SetRemoteStore{RemoteStoreSettings: store}})
	})
	values := map[string]string{"remote.storage.enable": "TRUE", "remote.log.copy.disable": "true", "local.retention.ms": "-2", "local.retention.bytes": "0"}
	for name, value := range values {
		requireCode(t, kerr.InvalidConfig, alterSetting(name, "-3", operationSet), name)
		requireCode(t, nil, alterSetting(name, value, operationSet), name)
	}
	require.Equal(t, metadata.RemoteSettings{IsEnabled: true, IsUploadPaused: true, LocalRetentionMillis: -2, LocalRetentionBytes: 1}, h.getEventsSettings().Remote)

	requireCode(t, kerr.InvalidConfig, alterSetting("remote.storage.enable", "false", operationSet))
	for name := range values {
		requireCode(t, nil, alterSetting(name, "", operationDelete), name)
	}
	require.Equal(t, metadata.RemoteSettings{IsEnabled: true}, h.getEventsSettings().Remote)
}
