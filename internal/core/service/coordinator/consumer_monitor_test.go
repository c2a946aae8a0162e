package coordinator_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func newConsumerJoin(memberID string, topicNames ...string) coordinator.Request {
	return coordinator.NewConsumerHeartbeat("", coordinator.Sender{MemberID: memberID}, consumergroup.Heartbeat{
		Client: consumergroup.Client{SessionTimeout: time.Hour, RebalanceTimeout: time.Hour}, Subscription: consumergroup.Subscription{Topics: topicNames}, HasTopics: true,
	})
}

// sendConsumerHeartbeat follows the epoch of sender.
func (f *fixture) sendConsumerHeartbeat(sender *coordinator.Sender) (coordinator.Response, error) {
	response, err := f.executeWithRetries(coordinator.Request{Sender: *sender, ConsumerHeartbeat: &coordinator.ConsumerHeartbeat{MayChange: true}})
	if err == nil {
		sender.Generation = response.Heartbeat.Epoch
	}
	return response, err
}

func (f *fixture) joinConsumer(memberID string, topicNames ...string) *coordinator.Sender {
	return &coordinator.Sender{MemberID: memberID, Generation: f.requireResponse(newConsumerJoin(memberID, topicNames...)).Heartbeat.Epoch}
}

func (f *fixture) waitForPartitions(sender *coordinator.Sender, expectedCount int) {
	f.WaitUntil("the member has its partitions", func() bool {
		response, err := f.sendConsumerHeartbeat(sender)
		require.NoError(f.t, err)
		return len(response.Heartbeat.Assigned) == expectedCount
	})
}

func TestConsumerProtocolNeedsClusterVersion4(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1, Configure: func(config *core.Config) { config.Versions = version.Range{Min: 1, Max: version.V3} }})
	f := &fixture{Cluster: cluster, t: t, groupName: "billing"}
	f.createShard()
	_, err := f.executeOn(f.Nodes[0], newConsumerJoin("a", "events"))
	require.ErrorContains(t, err, "needs cluster version 4")
}

func TestSteadyConsumerCostsNoCommandAndKeepsItsEpochThroughRebuilds(t *testing.T) {
	f := newFixture(t, 1, 4)
	f.CreateTopic("events", 3, metadata.TopicSettings{})
	sender := f.joinConsumer("a", "events")
	f.waitForPartitions(sender, 3)
	expected := f.describeGroup()
	for _, node := range f.Nodes {
		node.Rebuild()
		f.WaitUntilBalanced()
		leader := f.WaitForLeader(f.shardID)
		before, _ := leader.Host.GetStatus(f.shardID)
		response := f.requireResponse(coordinator.NewConsumerHeartbeat("", *sender, consumergroup.Heartbeat{}))
		f.Simulator.RunFor(time.Second)
		after, _ := leader.Host.GetStatus(f.shardID)
		require.Equal(t, before.AppliedIndex, after.AppliedIndex)
		require.Equal(t, []any{consumergroup.Result{Epoch: sender.Generation}, consumergroup.MaxHeartbeatInterval}, []any{response.Heartbeat, response.HeartbeatInterval})
	}
	require.Equal(t, expected, f.describeGroup())
}

func TestMemberLearnsThatItsTargetExceedsTheLimit(t *testing.T) {
	const groupBytes, nameBytes = 8 << 20, 1000
	f := newFixture(t, 1, 1)
	f.CreateTopic("events", 64, metadata.TopicSettings{})
	var names []string
	for index := range (groupBytes - 4096) / (nameBytes + 16) {
		names = append(names, fmt.Sprintf("%05d%s", index, strings.Repeat("x", nameBytes-5)))
	}
	large := f.joinConsumer("large", names...)
	sender := f.joinConsumer("a", "events")
	f.WaitUntil("the member is refused", func() bool {
		_, err := f.sendConsumerHeartbeat(sender)
		return errors.Is(err, coordinator.ErrLimitExceeded)
	})
	f.requireResponse(coordinator.Request{Sender: *large, Leave: &coordinator.Leave{}})
	f.Simulator.RunFor(10 * time.Second)
	f.waitForPartitions(sender, 64)
}

func newConsumerLeave(sender coordinator.Sender) coordinator.Request {
	sender.Generation = consumergroup.LeaveEpoch
	return coordinator.NewConsumerHeartbeat("", sender, consumergroup.Heartbeat{})
}

func TestAbandonedLeaveDoesNotRemoveTheMemberThatHasJoinedAgain(t *testing.T) {
	const delay = 400 * time.Millisecond
	for _, clientTimeout := range []time.Duration{delay / 2, delay * 3 / 2} { // during each message to the leader
		f := newFixture(t, 1, 3)
		leave, isAbandoned := newConsumerLeave(*f.joinConsumer("a")), false
		leave.IsAbandoned = func() bool { return isAbandoned }
		f.startRequest(f.delayFollower(delay), leave)
		f.Simulator.RunFor(clientTimeout)
		isAbandoned = true
		f.executeOnLeader(newConsumerJoin("a"))
		f.Simulator.RunFor(10 * time.Second)
		require.Equal(t, 1, f.describeGroup().MemberCount, clientTimeout)
	}
}

func TestJoinThatSeemsToChangeNothingFollowsAnUncommittedLeave(t *testing.T) {
	f := newFixture(t, 1, 3)
	sender := f.joinConsumer("a")
	f.WaitUntilBalanced()
	for _, node := range f.Nodes {
		node.DelayQueues(100*time.Millisecond, "wal-writer")
	}
	f.startRequest(f.WaitForLeader(f.shardID), newConsumerLeave(*sender))
	f.Simulator.RunFor(10 * time.Millisecond)
	f.executeOnLeader(newConsumerJoin("a"))
	f.Simulator.RunFor(time.Second)
	require.Equal(t, 1, f.describeGroup().MemberCount)
}

// The voters of the shard restart from their stored views, and cannot reach the controller.
func TestNewLeaderWithAnOldViewKeepsTheTargets(t *testing.T) {
	staleLeaderCount := 0
	for seed := range uint64(4) {
		f := newFixture(t, seed, 12)
		sender := f.joinConsumer("a", "events")
		f.WaitUntilBalanced()
		voters := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *coretest.Node) bool {
			_, hasController := node.Host.GetStatus(identity.ControllerGroupID)
			_, hasShard := node.Host.GetStatus(f.shardID)
			return hasController || !hasShard
		})
		if len(voters) < 3 {
			continue
		}
		for _, node := range voters {
			node.StallQueues(time.Minute, "storage-documents")
		}
		f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1})
		f.waitForPartitions(sender, 1)
		expected := f.describeGroup()
		for _, node := range f.Nodes {
			node.Kill()
		}
		for _, node := range voters {
			node.Start()
		}
		if _, hasTopic := f.WaitForLeader(f.shardID).Agent.GetView().GetTopic("events"); !hasTopic {
			staleLeaderCount++
		}
		f.Simulator.RunFor(time.Second)
		require.Equal(t, expected, f.describeGroup())
	}
	require.Positive(t, staleLeaderCount)
}
