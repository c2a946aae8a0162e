package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestAbandonedSubmissionDoesNotUndoLaterOne(t *testing.T) {
	const delay, initialRetention = 400 * time.Millisecond, 24 * time.Hour
	for _, clientTimeout := range []time.Duration{delay / 2, delay * 3 / 2} { // during each message to the leader
		c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
		topic := c.CreateTopic("events", 1, metadata.TopicSettings{RetentionTime: initialRetention})
		c.WaitUntilBalanced()
		leader, follower := c.WaitForLeader(identity.ControllerGroupID), c.Nodes[1]
		if follower == leader {
			follower = c.Nodes[2]
		}
		c.Fabric.SetDelay(follower.HostName, leader.HostName, delay)
		isAbandoned := false
		follower.Agent.Submit(controller.Request{
			AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(time.Minute)}, IsAbandoned: func() bool { return isAbandoned },
		}, func(*metadata.View, error) {})
		c.Simulator.RunFor(clientTimeout)
		isAbandoned = true

		// The later request changes no row, so no version can fence the first.
		_, err := coretest.Await(leader, func(done func(*metadata.View, error)) {
			leader.Agent.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(initialRetention)}}, done)
		})
		require.NoError(t, err)
		c.Simulator.RunFor(10 * time.Second)
		topic, _ = c.GetView().GetTopic("events")
		require.Equal(t, initialRetention, topic.Settings.RetentionTime, clientTimeout)
	}
}

func TestMaintenanceThatIsAbandonedDuringItsCheckDoesNotStartAfterItsEnd(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.WaitUntilBalanced()
	leader, isAbandoned := c.WaitForLeader(identity.ControllerGroupID), false
	target, delayed := c.Nodes[(slices.Index(c.Nodes, leader)+1)%3], c.Nodes[(slices.Index(c.Nodes, leader)+2)%3]
	c.Fabric.SetDelay(delayed.HostName, leader.HostName, 200*time.Millisecond) // the check waits for this node
	leader.Agent.Submit(controller.Request{
		StartMaintenance: &controller.StartMaintenance{NodeID: target.Agent.GetNodeID(), TTL: time.Hour}, IsAbandoned: func() bool { return isAbandoned },
	}, func(*metadata.View, error) {})
	c.Simulator.RunFor(50 * time.Millisecond)
	isAbandoned = true

	_, err := coretest.Await(leader, func(done func(*metadata.View, error)) {
		leader.Agent.Submit(controller.Request{EndMaintenance: &controller.EndMaintenance{NodeID: target.Agent.GetNodeID()}}, done)
	})
	require.NoError(t, err)
	c.Simulator.RunFor(10 * time.Second)
	node, _ := c.GetView().GetNode(target.Agent.GetNodeID())
	require.False(t, node.IsInMaintenance())
}

func TestRetryAfterUnknownOutcomeTakesEffectAtMostOnce(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4})
	topic, newTopicID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}), identity.Token{1}
	c.WaitUntilBalanced()
	group, _ := c.GetView().GetGroup(topic.Groups[0])
	setRetention := func(retention time.Duration) controller.Request {
		return controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: &retention}}
	}
	pinLeader := func(index int) controller.Request {
		return controller.Request{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: group.ID, NodeID: group.Voters[index].NodeID, IsPinned: true}}
	}
	setConcurrency := func(count int) controller.Request {
		return controller.Request{ChangeSettings: &metadata.ChangeSettings{TransferConcurrency: &count}}
	}
	drain, undrain := controller.Request{DrainNode: &controller.DrainNode{NodeID: 2}}, controller.Request{UndrainNode: &controller.UndrainNode{NodeID: 2}}
	start := controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: 2, TTL: time.Hour}}
	end := controller.Request{EndMaintenance: &controller.EndMaintenance{NodeID: 2}}
	for index, pair := range [][2]controller.Request{
		{setRetention(time.Minute), setRetention(0)},
		{pinLeader(0), pinLeader(1)},
		{setConcurrency(1), setConcurrency(4)},
		{{CreateUser: &metadata.CreateUser{Name: "new", Role: account.RoleRead}}, {DeleteUser: &metadata.DeleteUser{Name: "new"}}},
		{{CreateTopic: &controller.CreateTopic{ID: newTopicID, Name: "new", PartitionCount: 1}}, {DeleteTopic: &controller.DeleteTopic{ID: newTopicID}}},
		{start, end},
		{drain, undrain},
	} {
		retry, reversal := pair[0], pair[1]
		retry.FirstViewVersion = c.GetView().Version
		for range 2 { // the first attempt had no effect, or its effect remains
			view, err := c.Submit(retry)
			require.NoError(t, err, index)
			require.Greater(t, view.Version, retry.FirstViewVersion, index)
			if user, exists := view.GetUser("new"); exists {
				reversal.DeleteUser.Version = user.Version
			}
		}
		_, err := c.Submit(reversal)
		require.NoError(t, err, index)
		c.Simulator.RunFor(5 * time.Second)
		_, err = c.Submit(retry)
		require.ErrorIs(t, err, controller.ErrSuperseded, index)
	}
}

func TestInitThatIsAbandonedDuringItsProbesCreatesNoCluster(t *testing.T) {
	c := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	isAbandoned := false
	_, err := coretest.Await(c.Nodes[0], func(done func(identity.ClusterID, error)) {
		c.Nodes[0].Agent.InitForClient(func() bool { return isAbandoned }, done)
		isAbandoned = true
	})
	require.ErrorContains(t, err, "abandoned")
	_, err = coretest.Await(c.Nodes[1], c.Nodes[1].Agent.Init)
	require.NoError(t, err)
}

// submitAndAbandon gives request up after clientTimeout, and then has the controller leader commit later.
func submitAndAbandon(t *testing.T, c *coretest.Cluster, node *coretest.Node, clientTimeout time.Duration, request, later controller.Request) {
	isAbandoned := false
	request.IsAbandoned = func() bool { return isAbandoned }
	node.Agent.Submit(request, func(*metadata.View, error) {})
	c.Simulator.RunFor(clientTimeout)
	isAbandoned = true
	leader := c.WaitForLeader(identity.ControllerGroupID)
	_, err := coretest.Await(leader, func(done func(*metadata.View, error)) { leader.Agent.Submit(later, done) })
	require.NoError(t, err)
	c.Simulator.RunFor(10 * time.Second)
}

func TestRequestThatIsAbandonedDuringItsPlacementDoesNotUndoALaterOne(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4})
	topic := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3})
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	submitDuringStall := func(t *testing.T, request, later controller.Request) {
		leader.StallQueues(time.Second, "control-plane")
		submitAndAbandon(t, c, leader, 100*time.Millisecond, request, later)
	}
	t.Run("added partitions", func(t *testing.T) {
		submitDuringStall(t,
			controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, PartitionCount: new(2), RetentionTime: new(time.Minute)}},
			controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(topic.Settings.RetentionTime)}})
		altered, _ := c.GetView().GetTopic("events")
		require.Equal(t, topic.Settings, altered.Settings)
	})
	t.Run("removal", func(t *testing.T) {
		nodeID := leader.Agent.GetNodeID()%4 + 1
		submitDuringStall(t,
			controller.Request{RemoveNode: &controller.RemoveNode{NodeID: nodeID, ChecksNodeCount: true}},
			controller.Request{UndrainNode: &controller.UndrainNode{NodeID: nodeID}})
		node, exists := c.GetView().GetNode(nodeID)
		require.True(t, exists && node.State == metadata.NodeActive, "the node was removed")
	})
}

func TestAbandonedCreationDoesNotUndoADeletion(t *testing.T) {
	const delay = 400 * time.Millisecond
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	topic := c.CreateTopic("events", 1, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	leader, partitionLeader := c.WaitForLeader(identity.ControllerGroupID), c.WaitForLeader(topic.Groups[0])
	follower := c.Nodes[slices.IndexFunc(c.Nodes, func(node *coretest.Node) bool { return node != leader && node != partitionLeader })]
	c.Fabric.SetDelay(follower.HostName, leader.HostName, delay)
	submitAndAbandon(t, c, follower, delay*9/8,
		controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{1}, Name: "events", PartitionCount: 1}},
		controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}})
	_, exists := c.GetView().GetTopic("events")
	require.False(t, exists, "the topic was created again")
}

func TestAbandonedDeletionDoesNotFollowARefusedCreation(t *testing.T) {
	const delay = 400 * time.Millisecond
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	topic := c.CreateTopic("events", 1, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	leader, isAbandoned := c.WaitForLeader(identity.ControllerGroupID), false
	follower := c.Nodes[(slices.Index(c.Nodes, leader)+1)%3]
	c.Fabric.SetDelay(follower.HostName, leader.HostName, delay)
	follower.Agent.Submit(controller.Request{
		DeleteTopic: &controller.DeleteTopic{ID: topic.ID}, IsAbandoned: func() bool { return isAbandoned },
	}, func(*metadata.View, error) {})
	c.Simulator.RunFor(delay * 9 / 8)
	isAbandoned = true

	_, err := submitOn(leader, controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{1}, Name: "events", PartitionCount: 1}})
	require.ErrorIs(t, err, metadata.ErrTopicExists)
	c.Simulator.RunFor(10 * time.Second)
	topic, exists := c.GetView().GetTopic("events")
	require.True(t, exists && !topic.IsDeleting, "the topic was deleted")
}

func submitOn(node *coretest.Node, request controller.Request) (*metadata.View, error) {
	return coretest.Await(node, func(done func(*metadata.View, error)) { node.Agent.Submit(request, done) })
}

func TestRefusalWaitsForAnEarlierProposal(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	topic := c.CreateTopic("events", 1, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	for _, node := range c.Nodes {
		node.StallQueues(300*time.Millisecond, "wal-writer")
	}
	leader.Agent.Submit(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}}, func(*metadata.View, error) {})
	c.Simulator.RunFor(50 * time.Millisecond)

	_, err := submitOn(leader, controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{1}, Name: "events", PartitionCount: 1}})
	topic, exists := leader.Agent.GetView().GetTopicByID(topic.ID)
	require.True(t, !exists || topic.IsDeleting, "the deletion is uncommitted after the answer %v", err)
}

func TestConcurrentRequestsWithSlowPlacementsAllFinish(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.WaitUntilBalanced()
	c.WaitForLeader(identity.ControllerGroupID).DelayQueues(200*time.Millisecond, "control-plane")
	var outcomes []error
	for index, node := range c.Nodes {
		node.Agent.Submit(controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{byte(index + 1)}, Name: "events", PartitionCount: 1}},
			func(_ *metadata.View, err error) { outcomes = append(outcomes, err) })
	}
	c.WaitUntil("all requests have finished", func() bool { return len(outcomes) == len(c.Nodes) })
	refusals := slices.DeleteFunc(outcomes, func(err error) bool { return err == nil })
	require.Len(t, refusals, len(c.Nodes)-1)
	for _, err := range refusals {
		require.ErrorIs(t, err, metadata.ErrTopicExists)
	}
}

// alterBesideRepetitions alters a topic through a distant node, while the controller leader repeats another request.
func alterBesideRepetitions(t *testing.T, newRequest func(metadata.Topic) controller.Request) error {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	topic := c.CreateTopic("events", 1, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	distant := c.Nodes[(slices.Index(c.Nodes, leader)+1)%3]
	c.Fabric.SetDelay(distant.HostName, leader.HostName, 150*time.Millisecond)
	var repeatRequest func()
	repeatRequest = func() {
		leader.Agent.Submit(newRequest(topic), func(*metadata.View, error) {})
		c.Simulator.Schedule(50*time.Millisecond, repeatRequest)
	}
	repeatRequest()
	_, err := coretest.Await(distant, func(done func(*metadata.View, error)) {
		distant.Agent.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(time.Hour)}}, done)
	})
	return err
}

func TestRefusedCreationsDoNotStarveADistantAlteration(t *testing.T) {
	require.NoError(t, alterBesideRepetitions(t, func(topic metadata.Topic) controller.Request {
		return controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{1}, Name: topic.Name, PartitionCount: 1}}
	}))
}

func TestRepeatedAlterationsDoNotStarveADistantOne(t *testing.T) {
	err := alterBesideRepetitions(t, func(topic metadata.Topic) controller.Request {
		return controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(topic.Settings.RetentionTime)}}
	})
	require.NoError(t, err)
}

func TestUnusedTicketWithPriorityDelaysOthersBriefly(t *testing.T) {
	const delay = 150 * time.Millisecond
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	distant := c.Nodes[(slices.Index(c.Nodes, leader)+1)%3]
	c.Fabric.SetDelay(distant.HostName, leader.HostName, delay)
	request := controller.Request{ChangeSettings: &metadata.ChangeSettings{TransferConcurrency: new(1)}}
	abandoned, isAbandoned := request, false
	abandoned.IsAbandoned = func() bool { return isAbandoned }
	distant.Agent.Submit(abandoned, func(*metadata.View, error) {})
	c.Simulator.RunFor(delay * 3 / 2)
	_, err := submitOn(leader, request) // revokes the first ticket
	require.NoError(t, err)
	c.Simulator.RunFor(delay)
	isAbandoned = true // during the second reservation
	c.Simulator.RunFor(delay)

	var outcomes []error
	leader.Agent.Submit(request, func(_ *metadata.View, err error) { outcomes = append(outcomes, err) })
	duration := c.WaitUntil("the request has finished", func() bool { return len(outcomes) > 0 })
	require.NoError(t, outcomes[0])
	require.InDelta(t, 2, duration.Seconds(), 0.5)
}

// Tickets of different releases must revoke each other.
func TestTopicScopesEqualThoseOfTheSecondRelease(t *testing.T) {
	const idSubject = "topic ID [1 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0]"
	for request, expected := range map[*controller.Request]string{
		{CreateTopic: &controller.CreateTopic{Name: "events"}}:        "topic name events",
		{AlterTopic: &controller.AlterTopic{ID: identity.Token{1}}}:   idSubject,
		{DeleteTopic: &controller.DeleteTopic{ID: identity.Token{1}}}: idSubject,
	} {
		scope, _ := request.GetScope()
		require.Equal(t, expected, scope.Subject)
	}
}
