package kafka

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/fetchsession"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const sessionPartitionCount = fetchsession.MinIdleCount + 16

// openSession returns a request that continues a session in which all partitions of topic are idle.
func (c *rawClient) openSession(topic metadata.Topic) *kmsg.FetchRequest {
	request := newFetchRequest(topic, make([]int64, len(topic.Groups))...)
	request.SessionEpoch, request.MinBytes = 0, 0
	response := c.callAPI(request).(*kmsg.FetchResponse)
	require.Len(c.t, response.Topics[0].Partitions, len(topic.Groups))
	require.Positive(c.t, response.SessionID)
	request = newFetchRequest(topic)
	request.SessionID, request.SessionEpoch, request.Topics = response.SessionID, 1, nil
	return request
}

func (h *harness) countReads() (readCount int) {
	h.runOnLoop(func() {
		for _, group := range h.replicas.groups {
			readCount += group.readCount
		}
	})
	return readCount
}

func TestIdlePartitionsAreNeitherReadNorSent(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", sessionPartitionCount), h.connect()
	request, readCount := client.openSession(topic), h.countReads()
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.appendBatches(topic.Groups[7], recordbatchtest.EncodeValues("value"), 1)
	results := client.receiveFetchResults(request)
	require.Len(t, results, 1)
	require.EqualValues(t, 7, results[0].Partition)
	require.Equal(t, []string{"value"}, decodeValues(t, results[0].RecordBatches))
	require.Equal(t, readCount+1, h.countReads())
}

func TestIdlePartitionsOfAFullRequestAreSentButNotRead(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", sessionPartitionCount), h.connect()
	request := newFetchRequest(topic, make([]int64, sessionPartitionCount)...)
	request.MinBytes = 0
	expected, readCount := client.callAPI(request), h.countReads()
	require.Equal(t, expected, client.callAPI(request))
	require.Equal(t, readCount+1, h.countReads())
}

func TestIdlePartitionIsRefusedAfterItsLeaderChange(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", sessionPartitionCount), h.connect()
	request := client.openSession(topic)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.moveLeader(topic.Groups[7])
	results := client.receiveFetchResults(request)
	require.Len(t, results, 1)
	requireCode(t, kerr.NotLeaderForPartition, results[0].ErrorCode)
	require.EqualValues(t, 2, results[0].CurrentLeader.LeaderID)
}

func TestIdleTopicIsDeniedOnceAViewRevokesIt(t *testing.T) {
	var isDenied atomic.Bool
	h := newPolicyHarness(t, func(access.Permission, string) bool { return isDenied.Load() })
	client := h.connect()
	request := client.openSession(h.createTopic("events", sessionPartitionCount))
	isDenied.Store(true)
	h.createTopic("other", 1)
	results := client.fetchPartitions(request)
	require.Len(t, results, sessionPartitionCount)
	requireCode(t, kerr.TopicAuthorizationFailed, results[0].ErrorCode)
}

func TestIncrementalRequestNeedsItsSessionAndEpoch(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	for expected, corrupt := range map[*kerr.Error]func(*kmsg.FetchRequest){
		kerr.FetchSessionIDNotFound:   func(request *kmsg.FetchRequest) { request.SessionID ^= 1 },
		kerr.InvalidFetchSessionEpoch: func(request *kmsg.FetchRequest) { request.SessionEpoch++ },
	} {
		client := h.connect()
		request := client.openSession(topic)
		corrupt(request)
		requireCode(t, expected, client.callAPI(request).(*kmsg.FetchResponse).ErrorCode)
	}
}

func TestConsumerWithoutSessionMemoryGetsFullResponses(t *testing.T) {
	h := newHarness(t, Config{})
	memory, _ := h.server.sessionMemory.TryReserve(t.Context(), h.server.sessionMemory.GetCapacityBytes())
	defer memory.Release()
	request := newFetchRequest(h.createTopic("events", 2), 0, 0)
	request.SessionEpoch, request.MinBytes = 0, 0
	response := h.connect().callAPI(request).(*kmsg.FetchResponse)
	require.Zero(t, response.SessionID)
	require.Len(t, response.Topics[0].Partitions, 2)
}

// A consumer adds, forgets, rewinds and advances partitions at random, between appends, trims and leader changes.
func TestSessionResponsesEqualThoseOfNewConnections(t *testing.T) {
	h, random := newHarness(t, Config{}), rand.New(rand.NewPCG(1, 2))
	topic, incremental, full := h.createTopic("events", sessionPartitionCount), h.connect(), h.connect()
	request := incremental.openSession(topic)
	request.MinBytes = 0
	offsets, known := map[int32]int64{}, map[int32]kmsg.FetchResponseTopicPartition{}
	describe := func(indexes []int32) []kmsg.FetchRequestTopic {
		described := kmsg.FetchRequestTopic{TopicID: topic.ID}
		for _, index := range indexes {
			described.Partitions = append(described.Partitions, newFetchRequest(topic, offsets[index]).Topics[0].Partitions[0])
			described.Partitions[len(described.Partitions)-1].Partition = index
		}
		return []kmsg.FetchRequestTopic{described}
	}
	for index := range int32(sessionPartitionCount) {
		offsets[index] = 0
	}
	var changedIndexes []int32
	for step := range 300 {
		index := random.Int32N(24) // so that changes meet, and the others stay idle
		switch request.ForgottenTopics = nil; random.IntN(12) {
		case 0:
			changedIndexes = slices.DeleteFunc(changedIndexes, func(other int32) bool { return other == index })
			request.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{TopicID: topic.ID, Partitions: []int32{index}}}
			delete(offsets, index)
			delete(known, index)
		case 1, 2:
			offsets[index], changedIndexes = random.Int64N(2), append(changedIndexes, index)
		case 3:
			h.updateGroup(topic.Groups[index], func(group *fakeGroup) { group.applyCommand(partition.EncodeTrim(partition.TrimToEnd, time.Now())) })
		case 4:
			h.updateGroup(topic.Groups[index%4], func(group *fakeGroup) {
				wasLeader := group.err == nil
				if group.transferLeadership(replica.Leader{NodeID: 2, Term: group.leader.Term + 1}); !wasLeader {
					group.leader.NodeID, group.err = localNodeID, nil
				}
			})
		default:
			h.appendBatches(topic.Groups[index], recordbatchtest.EncodeValues("value"), 1)
		}
		slices.Sort(changedIndexes)
		request.Topics, changedIndexes = describe(slices.Compact(changedIndexes)), nil
		for _, result := range incremental.callAPI(request).(*kmsg.FetchResponse).Topics {
			for _, result := range result.Partitions {
				known[result.Partition] = result
			}
		}
		request.SessionEpoch++

		fullRequest, reference := newFetchRequest(topic), h.connect()
		fullRequest.MinBytes, fullRequest.Topics = 0, describe(slices.Sorted(maps.Keys(offsets)))
		expectedResults := reference.fetchPartitions(fullRequest)
		require.NoError(t, reference.socket.Close())
		require.Equal(t, expectedResults, full.fetchPartitions(fullRequest), "step %d", step)
		for _, expected := range expectedResults {
			actual, isKnown := known[expected.Partition]
			if isKnown || expected.HighWatermark != 0 || expected.ErrorCode != 0 { // the first response had this state for all
				require.Equal(t, expected, actual, "step %d", step)
			}
			if len(expected.RecordBatches) > 0 {
				actual.RecordBatches = []byte{}
				known[expected.Partition], offsets[expected.Partition] = actual, expected.HighWatermark
				changedIndexes = append(changedIndexes, expected.Partition)
			}
		}
	}
}

// BenchmarkFetchAmongIdlePartitions measures a request that returns one new batch.
func BenchmarkFetchAmongIdlePartitions(b *testing.B) {
	for _, partitionCount := range []int{10, 1000, 10_000} {
		for _, hasSession := range []bool{false, true} {
			b.Run(fmt.Sprintf("partitions=%d/session=%t", partitionCount, hasSession), func(b *testing.B) {
				h := newHarness(b, Config{})
				topic, client := h.createTopic("events", partitionCount), h.connect()
				require.NoError(b, client.socket.SetDeadline(time.Time{}))
				h.appendBatches(topic.Groups[0], newSizedBatch(1<<10), 1)
				request := newFetchRequest(topic, make([]int64, partitionCount)...)
				if hasSession {
					request = client.openSession(topic)
				}
				for frame := encodeRequest(request, 0); b.Loop(); {
					if hasSession {
						frame = encodeRequest(request, 0)
						request.SessionEpoch++
					}
					client.sendBytes(frame)
					require.Greater(b, len(client.receiveFrame()), 1<<10)
				}
			})
		}
	}
}
