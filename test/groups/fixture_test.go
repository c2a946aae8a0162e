// Package groups tests consumer groups through Kafka connections to real nodes.
package groups

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const topicName = "events"

type fixture struct {
	t     *testing.T
	ctx   context.Context
	nodes []*nodetest.Node
	admin *kadm.Client
}

func newFixture(t *testing.T, nodeCount int, partitionCount int32) *fixture {
	t.Parallel()
	f := &fixture{t: t, ctx: nodetest.NewContext(t), nodes: nodetest.StartCluster(t, nodeCount)}
	f.admin = kadm.NewClient(f.newClient())
	f.createTopic(topicName, partitionCount)
	return f
}

func (f *fixture) createTopic(name string, partitionCount int32) {
	_, err := f.admin.CreateTopic(f.ctx, partitionCount, 1, nil, name)
	require.NoError(f.t, err)
}

func (f *fixture) newClient(options ...kgo.Opt) *kgo.Client {
	var addresses []string
	for _, node := range f.nodes {
		addresses = append(addresses, node.KafkaListenAddress)
	}
	client, err := kgo.NewClient(append(options, kgo.WithContext(f.ctx), kgo.SeedBrokers(addresses...), kgo.MetadataMinAge(10*time.Millisecond))...)
	require.NoError(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

// waitUntil calls condition on the test's goroutine, so condition may fail the test.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.NoError(f.t, poll.WaitUntil(f.ctx, func() error {
		if !condition() {
			return fmt.Errorf("expected that %s", description)
		}
		return nil
	}))
}

func (f *fixture) requireCode(expected error, actualCode int16) {
	f.t.Helper()
	require.Equal(f.t, expected, kerr.ErrorForCode(actualCode))
}

func callAPI[Response kmsg.Response](f *fixture, broker kmsg.Requestor, request kmsg.Request) Response {
	f.t.Helper()
	response, err := broker.Request(f.ctx, request)
	require.NoError(f.t, err)
	return response.(Response)
}

// rawMember sends single requests to one node.
type rawMember struct {
	*fixture
	broker     kmsg.Requestor
	groupName  string
	memberID   string
	instanceID *string
	generation int32
}

var subscription = (&kmsg.ConsumerMemberMetadata{Topics: []string{topicName}}).AppendTo(nil)

func newJoinRequest(groupName, memberID string) *kmsg.JoinGroupRequest {
	return &kmsg.JoinGroupRequest{
		Group: groupName, MemberID: memberID, SessionTimeoutMillis: 300_000, RebalanceTimeoutMillis: 300_000,
		ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription}},
	}
}

func (m *rawMember) joinGroup() *kmsg.JoinGroupResponse {
	request := newJoinRequest(m.groupName, m.memberID)
	request.InstanceID = m.instanceID
	response := callAPI[*kmsg.JoinGroupResponse](m.fixture, m.broker, request)
	m.memberID, m.generation = response.MemberID, response.Generation
	if request.MemberID == "" && m.instanceID == nil && response.Version >= 4 {
		m.requireCode(kerr.MemberIDRequired, response.ErrorCode)
		return m.joinGroup()
	}
	m.requireCode(nil, response.ErrorCode)
	return response
}

func (m *rawMember) syncGroup(assignment []byte) []byte {
	response := callAPI[*kmsg.SyncGroupResponse](m.fixture, m.broker, &kmsg.SyncGroupRequest{
		Group: m.groupName, Generation: m.generation, MemberID: m.memberID, InstanceID: m.instanceID,
		GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: m.memberID, MemberAssignment: assignment}},
	})
	m.requireCode(nil, response.ErrorCode)
	return response.MemberAssignment
}

func (m *rawMember) sendHeartbeat() (errorCode int16) {
	request := &kmsg.HeartbeatRequest{Group: m.groupName, Generation: m.generation, MemberID: m.memberID, InstanceID: m.instanceID}
	return callAPI[*kmsg.HeartbeatResponse](m.fixture, m.broker, request).ErrorCode
}

func (m *rawMember) commitOffset(topic string, offset int64, metadata string) (errorCode int16) {
	return callAPI[*kmsg.OffsetCommitResponse](m.fixture, m.broker, &kmsg.OffsetCommitRequest{
		Group: m.groupName, Generation: m.generation, MemberID: m.memberID, InstanceID: m.instanceID,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, Metadata: &metadata}}}},
	}).Topics[0].Partitions[0].ErrorCode
}

func (m *rawMember) fetchOffset(topic string) kmsg.OffsetFetchResponseTopicPartition {
	result := m.fetchOffsets(topic)[0].Partitions[0]
	m.requireCode(nil, result.ErrorCode)
	return result
}

// fetchOffsets asks for partition 0 of each topic, or for all offsets. It works in the versions with and without a list of groups.
func (m *rawMember) fetchOffsets(topics ...string) []kmsg.OffsetFetchResponseTopic {
	request := &kmsg.OffsetFetchRequest{Group: m.groupName, Groups: []kmsg.OffsetFetchRequestGroup{{Group: m.groupName}}}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.OffsetFetchRequestTopic{Topic: topic, Partitions: []int32{0}})
		request.Groups[0].Topics = append(request.Groups[0].Topics, kmsg.OffsetFetchRequestGroupTopic{Topic: topic, Partitions: []int32{0}})
	}
	response := callAPI[*kmsg.OffsetFetchResponse](m.fixture, m.broker, request)
	for _, group := range response.Groups {
		for _, topic := range group.Topics {
			converted := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
			for _, partition := range topic.Partitions {
				converted.Partitions = append(converted.Partitions, kmsg.OffsetFetchResponseTopicPartition(partition))
			}
			response.Topics = append(response.Topics, converted)
		}
	}
	return response.Topics
}

func encodeAssignment(partitions ...int32) []byte {
	return (&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: topicName, Partitions: partitions}}}).AppendTo(nil)
}
