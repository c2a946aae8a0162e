package groups

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// ownerTable has the partitions that the applications of one group consume, as their callbacks report them.
type ownerTable struct {
	*fixture
	mutex  sync.Mutex
	owners map[string]string // by "topic/index"
}

func (f *fixture) newOwnerTable() *ownerTable {
	return &ownerTable{fixture: f, owners: map[string]string{}}
}

func (o *ownerTable) startConsumer(name string, options ...kgo.Opt) *kgo.Client {
	record := func(isAssigned bool) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			for topic, indexes := range partitions {
				for _, index := range indexes {
					key := fmt.Sprint(topic, "/", index)
					if assert.Contains(o.t, []string{"", name}, o.owners[key], "%s has two owners", key); isAssigned {
						o.owners[key] = name
					} else {
						delete(o.owners, key)
					}
				}
			}
		}
	}
	return o.newClient(append([]kgo.Opt{
		kgo.ConsumerGroup("billing"), kgo.ConsumeTopics(topicName), kgo.ClientID(name), kgo.HeartbeatInterval(100 * time.Millisecond),
		kgo.OnPartitionsAssigned(record(true)), kgo.OnPartitionsRevoked(record(false)), kgo.OnPartitionsLost(record(false)),
	}, options...)...)
}

func (o *ownerTable) waitForCounts(expected map[string]int) {
	o.t.Helper()
	o.waitUntil(fmt.Sprint("the members own ", expected), func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		actual := map[string]int{}
		for _, name := range o.owners {
			actual[name]++
		}
		return maps.Equal(expected, actual)
	})
}

func (f *fixture) describeConsumerGroup(client *kadm.Client) kadm.DescribedConsumerGroup {
	described, err := client.DescribeConsumerGroups(f.ctx, "billing")
	require.NoError(f.t, err)
	return described["billing"]
}

func TestServerAssignsMembersPartitionsAndMatchingTopics(t *testing.T) {
	f := newFixture(t, 1, 4)
	owners := f.newOwnerTable()
	first := owners.startConsumer("a", kgo.ServerSideBalancer())
	owners.waitForCounts(map[string]int{"a": 4})
	second := owners.startConsumer("b", kgo.ServerSideBalancer(), kgo.ConsumeRegex(), kgo.ConsumeTopics("^event.*"))
	owners.waitForCounts(map[string]int{"a": 2, "b": 2})
	f.createTopic("events-2", 4)
	owners.waitForCounts(map[string]int{"a": 4, "b": 4})

	f.waitUntil("the group is stable", func() bool { return f.describeConsumerGroup(f.admin).State == "Stable" })
	group, err := f.nodes[0].NewClient().DescribeConsumerGroup(f.ctx, "billing")
	require.NoError(t, err)
	require.Equal(t, []any{"consumer", "uniform", 8}, []any{group.Type, group.Protocol, len(group.Partitions)})
	require.False(t, slices.ContainsFunc(group.Partitions, func(p admin.ConsumerGroupPartition) bool { return p.MemberID == "" }))
	for groupType, expected := range map[string][]string{"Consumer": {"billing"}, "classic": {}} {
		listed, err := f.admin.ListGroupsByType(f.ctx, []string{groupType})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, listed.Groups())
	}
	deleted, err := f.admin.DeleteOffsets(f.ctx, "billing", kadm.TopicsSet{"events-2": {0: {}}})
	require.NoError(t, err)
	require.ErrorIs(t, deleted.Error(), kerr.GroupSubscribedToTopic)
	_, err = f.admin.DeleteGroup(f.ctx, "billing")
	require.ErrorIs(t, err, kerr.NonEmptyGroup)

	first.Close()
	_, err = f.admin.DeleteTopic(f.ctx, "events-2")
	require.NoError(t, err)
	_, err = f.admin.UpdatePartitions(f.ctx, 6, topicName)
	require.NoError(t, err)
	owners.waitForCounts(map[string]int{"b": 6})
	second.Close()
	_, err = f.admin.DeleteGroup(f.ctx, "billing")
	require.NoError(t, err)
}

func TestRollingRestartChangesTheProtocolAndBack(t *testing.T) {
	for _, balancer := range []kgo.GroupBalancer{kgo.RangeBalancer(), kgo.CooperativeStickyBalancer()} {
		t.Run(balancer.ProtocolName(), func(t *testing.T) {
			f := newFixture(t, 1, 6)
			owners, classic := f.newOwnerTable(), kgo.Balancers(balancer)
			first, second := owners.startConsumer("a", classic), owners.startConsumer("b", classic)
			owners.waitForCounts(map[string]int{"a": 3, "b": 3})
			require.ErrorIs(t, f.describeConsumerGroup(f.admin).Err, kerr.GroupIDNotFound)
			first.Close()
			third := owners.startConsumer("c", kgo.ServerSideBalancer())
			owners.waitForCounts(map[string]int{"b": 3, "c": 3})
			require.NoError(t, second.CommitRecords(f.ctx, &kgo.Record{Topic: topicName}))
			owners.startConsumer("d", classic)
			owners.waitForCounts(map[string]int{"b": 2, "c": 2, "d": 2})
			third.Close()
			owners.waitForCounts(map[string]int{"b": 3, "d": 3})
		})
	}
}

func newHeartbeatRequest(memberID string, epoch int32) *kmsg.ConsumerGroupHeartbeatRequest {
	request := &kmsg.ConsumerGroupHeartbeatRequest{Group: "billing", MemberID: memberID, MemberEpoch: epoch, RebalanceTimeoutMillis: -1}
	if epoch == 0 {
		request.RebalanceTimeoutMillis, request.SubscribedTopicNames, request.Topics = 300_000, []string{topicName}, []kmsg.ConsumerGroupHeartbeatRequestTopic{}
	}
	return request
}

// sendConsumerHeartbeat follows the member's epoch.
func (m *rawMember) sendConsumerHeartbeat(adjustments ...func(*kmsg.ConsumerGroupHeartbeatRequest)) *kmsg.ConsumerGroupHeartbeatResponse {
	request := newHeartbeatRequest(m.memberID, m.generation)
	request.InstanceID = m.instanceID
	for _, adjust := range adjustments {
		adjust(request)
	}
	response := callAPI[*kmsg.ConsumerGroupHeartbeatResponse](m.fixture, m.broker, request)
	if response.ErrorCode == 0 {
		m.memberID, m.generation = *response.MemberID, response.MemberEpoch
	}
	return response
}

func (m *rawMember) waitForTopicCount(expected int) {
	m.waitUntil("the member has its topics", func() bool {
		assignment := m.sendConsumerHeartbeat().Assignment
		return assignment != nil && len(assignment.Topics) == expected
	})
}

func TestConsumerHeartbeatRefusesInvalidRequests(t *testing.T) {
	f := newFixture(t, 1, 1)
	m := f.newRawMember("billing")
	m.memberID, m.instanceID, m.generation = "a", new("host-1"), 0
	m.waitForTopicCount(1)
	type request = kmsg.ConsumerGroupHeartbeatRequest
	for _, refused := range []struct {
		expected error
		adjust   func(*request)
	}{
		{kerr.InvalidRequest, func(r *request) { r.Group = "" }},
		{kerr.InvalidRequest, func(r *request) { r.MemberID = "" }},
		{kerr.InvalidRequest, func(r *request) { r.MemberEpoch = -3 }},
		{kerr.InvalidRequest, func(r *request) { r.MemberEpoch = 0 }},
		{kerr.UnsupportedAssignor, func(r *request) { r.ServerAssignor = new("sticky") }},
		{kerr.InvalidRegularExpression, func(r *request) { r.SubscribedTopicRegex = new("(") }},
		{kerr.FencedMemberEpoch, func(r *request) { r.MemberEpoch = 99 }},
		{kerr.UnknownMemberID, func(r *request) { r.MemberID, r.InstanceID = "b", nil }},
		{kerr.UnknownMemberID, func(r *request) { r.Group = "absent" }},
		{kerr.FencedInstanceID, func(r *request) { r.MemberID = "b" }},
		{kerr.UnreleasedInstanceID, func(r *request) { *r = *newHeartbeatRequest("b", 0); r.InstanceID = m.instanceID }},
	} {
		response := m.sendConsumerHeartbeat(refused.adjust)
		f.requireCode(refused.expected, response.ErrorCode)
		require.NotEmpty(t, *response.ErrorMessage)
	}
	f.requireCode(nil, m.commitOffset(topicName, 1, ""))
	m.generation--
	f.requireCode(kerr.StaleMemberEpoch, m.commitOffset(topicName, 2, ""))

	left, err := f.admin.LeaveGroup(f.ctx, kadm.LeaveGroup("billing").InstanceIDs("host-1"))
	require.NoError(t, err)
	require.NoError(t, left.Error())
	m.memberID, m.instanceID = "", nil
	require.Len(t, m.joinGroup().Members, 1, "an empty group becomes classic")
	m.syncGroup((&kmsg.ConsumerMemberAssignment{UserData: []byte("tasks")}).AppendTo(nil))
	response := callAPI[*kmsg.ConsumerGroupHeartbeatResponse](f, m.broker, newHeartbeatRequest("b", 0))
	f.requireCode(kerr.GroupIDNotFound, response.ErrorCode)
	f.requireCode(nil, m.sendHeartbeat())
	require.EqualValues(t, 1, m.fetchOffset(topicName).Offset)
}

func TestFirstHeartbeatVersionGetsAMemberID(t *testing.T) {
	f, versions := newFixture(t, 1, 1), kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.ConsumerGroupHeartbeat.Int16(), 0)
	m := &rawMember{fixture: f, broker: f.newClient(kgo.MaxVersions(versions))}
	m.waitForTopicCount(1)
	require.NotEmpty(t, m.memberID)
}

func TestDrainedNodeRedirectsConsumerHeartbeatsWithoutARebalance(t *testing.T) {
	f := newFixture(t, 4, 1)
	m, adminClient := f.newRawMember("billing"), f.nodes[1].NewClient()
	m.memberID, m.generation = "a", 0
	m.waitForTopicCount(1)
	expected := f.describeConsumerGroup(f.admin)
	drained, err := adminClient.DrainNode(f.ctx, admin.NodeSelector{Name: f.nodes[0].Name})
	require.NoError(t, err)
	require.NoError(t, adminClient.WaitUntilDrained(f.ctx, drained.NodeID))
	f.waitUntil("the node redirects the member", func() bool { return m.sendConsumerHeartbeat().ErrorCode == kerr.NotCoordinator.Code })
	m.broker = f.newClient()
	f.requireCode(nil, m.sendConsumerHeartbeat().ErrorCode)
	actual := f.describeConsumerGroup(f.admin)
	require.Equal(t, []any{expected.Epoch, expected.Members}, []any{actual.Epoch, actual.Members})
}

func TestMemberGetsOnlyTheTopicsThatItsUserMayDescribe(t *testing.T) {
	f := newSecuredFixture(t, 1)
	f.createTopic("private", 1)
	team := f.createUser("team", "restricted")
	newRule := func() *kadm.ACLBuilder {
		return kadm.NewACLs().Allow("User:team").Operations(kadm.OpRead).ResourcePatternType(kadm.ACLPatternLiteral)
	}
	_, err := f.admin.CreateACLs(f.ctx, newRule().Groups("billing").Topics(topicName))
	require.NoError(t, err)
	m := &rawMember{fixture: f, broker: f.newUserClient("team"), memberID: "a"}
	f.requireCode(kerr.TopicAuthorizationFailed, m.sendConsumerHeartbeat(func(r *kmsg.ConsumerGroupHeartbeatRequest) { r.SubscribedTopicNames = []string{"private"} }).ErrorCode)
	f.requireCode(nil, m.sendConsumerHeartbeat(func(r *kmsg.ConsumerGroupHeartbeatRequest) { r.SubscribedTopicRegex = new(".*") }).ErrorCode)
	m.waitForTopicCount(1)
	require.NoError(t, f.describeConsumerGroup(team).Err)

	_, err = f.admin.CreateACLs(f.ctx, newRule().Topics("private"))
	require.NoError(t, err)
	m.waitForTopicCount(2)
	_, err = f.admin.DeleteACLs(f.ctx, newRule().AllowHosts().Topics("private"))
	require.NoError(t, err)
	m.broker = f.newUserClient("team") // the revocation may close the first connection
	m.waitForTopicCount(1)

	other := &rawMember{fixture: f, broker: f.newUserClient("operator"), memberID: "b"}
	other.sendConsumerHeartbeat(func(r *kmsg.ConsumerGroupHeartbeatRequest) { r.SubscribedTopicNames = []string{"private"} })
	f.waitUntil("the group has a topic that is denied", func() bool {
		_, err := team.DescribeConsumerGroups(f.ctx, "billing")
		return errors.Is(err, kerr.TopicAuthorizationFailed)
	})
}
