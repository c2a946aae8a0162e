package groups

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func TestConsumersRebalanceForMembersAndPartitions(t *testing.T) {
	for _, balancer := range []kgo.GroupBalancer{kgo.RangeBalancer(), kgo.CooperativeStickyBalancer()} {
		t.Run(balancer.ProtocolName(), func(t *testing.T) {
			f := newFixture(t, 1, 4)
			adminClient := f.nodes[0].NewClient()
			startConsumer := func() *kgo.Client {
				return f.newClient(kgo.ConsumerGroup("billing"), kgo.ConsumeTopics(topicName), kgo.Balancers(balancer),
					kgo.HeartbeatInterval(100*time.Millisecond), kgo.MetadataMaxAge(100*time.Millisecond))
			}
			waitForPartitionCounts := func(expected ...int) {
				f.waitUntil("the partitions are assigned", func() bool {
					group, err := adminClient.DescribeConsumerGroup(f.ctx, "billing")
					return err == nil && slices.EqualFunc(group.Members, expected, func(member admin.ConsumerGroupMember, count int) bool {
						return member.PartitionCount == count
					})
				})
			}
			first := startConsumer()
			waitForPartitionCounts(4)
			startConsumer()
			waitForPartitionCounts(2, 2)
			_, err := f.admin.UpdatePartitions(f.ctx, 6, topicName)
			require.NoError(t, err)
			waitForPartitionCounts(3, 3)
			first.Close()
			waitForPartitionCounts(6)
		})
	}
}

func TestDrainedNodeRedirectsHeartbeatsAndForwardsCommits(t *testing.T) {
	f := newFixture(t, 4, 1)
	m, adminClient := f.newRawMember("billing"), f.nodes[1].NewClient()
	m.joinGroup()
	m.syncGroup(encodeAssignment(0))
	drained, err := adminClient.DrainNode(f.ctx, admin.NodeSelector{Name: f.nodes[0].Name})
	require.NoError(t, err)
	require.NoError(t, adminClient.WaitUntilDrained(f.ctx, drained.NodeID))

	f.waitUntil("the node redirects the member", func() bool { return m.sendHeartbeat() == kerr.NotCoordinator.Code })
	f.requireCode(nil, m.commitOffset(topicName, 5, ""))
	found := callAPI[*kmsg.FindCoordinatorResponse](f, m.broker, &kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{m.groupName}})
	m.broker = f.newClient().Broker(int(found.Coordinators[0].NodeID))
	f.requireCode(nil, m.sendHeartbeat())

	require.EqualValues(t, 1, m.joinGroup().Generation) // kafka-go and kafkajs join again after a redirect
	require.Equal(t, encodeAssignment(0), m.syncGroup(encodeAssignment(0)))
	require.EqualValues(t, 5, m.fetchOffset(topicName).Offset)
}
