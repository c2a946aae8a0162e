package lineage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// runWithOutdatedCopy starts a copy that lacks the second of two records, while its original is down.
func runWithOutdatedCopy(t *testing.T, test func(f *fixture, groupID identity.GroupID, original, duplicate *coretest.Node)) {
	for name, isRestarted := range map[string]bool{"copy of a stopped node": true, "snapshot of a running node": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 3, version.Supported.Max)
			groupID := f.CreateTopic("sole", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0]
			original := f.WaitForLeader(groupID)
			require.NoError(t, original.Append(groupID, "early").Err)
			f.Simulator.RunFor(settleTime)
			duplicate := f.addCopy(original)
			if isRestarted {
				original.Kill()
				original.Start()
				f.WaitUntilHealthy()
			}
			require.NoError(t, original.Append(groupID, "late").Err)
			if !isRestarted {
				f.Simulator.RunFor(settleTime)
			}
			original.Kill()
			duplicate.Start()
			f.Simulator.RunFor(2 * settleTime)
			require.True(t, f.FindLeader(groupID) == nil, "the copy leads")
			test(f, groupID, original, duplicate)
		})
	}
}

func TestOutdatedCopyYieldsToTheOriginalOfASoleReplica(t *testing.T) {
	runWithOutdatedCopy(t, func(f *fixture, groupID identity.GroupID, original, duplicate *coretest.Node) {
		original.Start()
		f.awaitRefusal("already running", duplicate)
		f.WaitUntilHealthy()
		require.Len(f.t, original.ReadRecords(groupID), 2)
	})
}

func TestOutdatedSoleReplicaResumesAfterARecovery(t *testing.T) {
	runWithOutdatedCopy(t, func(f *fixture, groupID identity.GroupID, _, duplicate *coretest.Node) {
		status, err := coretest.Await(duplicate, duplicate.Agent.GetClusterStatus)
		require.NoError(f.t, err)
		require.Regexp(f.t, "recover plan.*sole/0", status.Blockers)
		_, err = coretest.Await(duplicate, func(done func(struct{}, error)) {
			duplicate.Recovery.ApplyDisaster(nil, func(err error) { done(struct{}{}, err) })
		})
		require.NoError(f.t, err)
		f.WaitUntilHealthy()
		require.Len(f.t, duplicate.ReadRecords(groupID), 1)
		f.reboot(duplicate)
	})
}

func TestOutdatedCopyIsDetectedAfterAllNodesWereDown(t *testing.T) {
	runWithOutdatedCopy(t, func(f *fixture, groupID identity.GroupID, _, _ *coretest.Node) {
		nodes := f.ListRunningNodes()
		stopNodes((*coretest.Node).Kill, nodes...)
		startNodes(nodes...)
		f.Simulator.RunFor(2 * settleTime)
		knownbug.ExpectFailure(f.t, "copy-rolls-back-sole-replica", "the copy leads", func(t require.TestingT) {
			require.True(t, f.FindLeader(groupID) == nil, "the copy leads")
		})
	})
}

// soleReplicas is a node that has the only replica of the partition eventsID, and of the later partition scratchID.
type soleReplicas struct {
	*fixture
	node                *coretest.Node
	eventsID, scratchID identity.GroupID
}

func newSoleReplicas(t *testing.T) soleReplicas {
	f := newFixture(t, 1, 3, version.Supported.Max)
	s := soleReplicas{fixture: f, node: f.Nodes[2]}
	s.eventsID, s.scratchID = s.createSoleReplica("events-sole"), s.createSoleReplica("scratch")
	f.Simulator.RunFor(settleTime)
	return s
}

func (s soleReplicas) createSoleReplica(topicName string) identity.GroupID {
	groupIDs := s.CreateTopic(topicName, 2*len(s.Nodes), metadata.TopicSettings{ReplicaCount: 1}).Groups
	return groupIDs[slices.IndexFunc(groupIDs, func(groupID identity.GroupID) bool { return s.WaitForLeader(groupID) == s.node })]
}

func (s soleReplicas) appendRecord(groupID identity.GroupID) {
	require.NoError(s.t, s.node.Append(groupID, "value").Err)
}

func (s soleReplicas) restoreNode(backup *vfstest.Backup) {
	s.node.PowerOff()
	s.node.FS.Restore(backup)
	s.node.Start()
	s.requireEventsWait()
}

func (s soleReplicas) requireEventsWait() {
	s.t.Helper()
	s.Simulator.RunFor(2 * settleTime)
	require.True(s.t, s.FindLeader(s.eventsID) == nil, "the restored replica leads")
}

func TestRestoredSoleReplicaWaitsAfterTheLastCommittingGroupHasLeft(t *testing.T) {
	for name, newRequest := range map[string]func(identity.Token) controller.Request{
		"deleted": func(topicID identity.Token) controller.Request {
			return controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topicID}}
		},
		"replicated": func(topicID identity.Token) controller.Request {
			return controller.Request{AlterTopic: &controller.AlterTopic{ID: topicID, ReplicaCount: new(3)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSoleReplicas(t)
			backup := takeBackup(s.node)
			s.appendRecord(s.eventsID)
			s.Simulator.RunFor(settleTime)
			s.appendRecord(s.scratchID)
			s.Simulator.RunFor(settleTime)
			scratch, _ := s.GetView().GetGroup(s.scratchID)
			_, err := s.Submit(newRequest(scratch.TopicID))
			require.NoError(t, err)
			s.WaitUntilHealthy()
			s.Simulator.RunFor(settleTime)
			s.restoreNode(backup)
		})
	}
}

func TestRestoredSoleReplicaWaitsIfAnotherCommittedJustBeforeTheSnapshot(t *testing.T) {
	t.Parallel()
	s := newSoleReplicas(t)
	s.appendRecord(s.scratchID)
	backup := takeBackup(s.node)
	s.appendRecord(s.eventsID)
	s.Simulator.RunFor(settleTime)
	s.restoreNode(backup)
}

func TestRestoredSoleReplicaWaitsAfterAnotherGroupHasShrunkToItsNode(t *testing.T) {
	t.Parallel()
	s := newSoleReplicas(t)
	backup := takeBackup(s.node)
	s.appendRecord(s.eventsID)
	s.Simulator.RunFor(settleTime)
	s.restoreNode(backup)
	topic := s.CreateTopic("shrinking", 2*len(s.Nodes), metadata.TopicSettings{ReplicaCount: 3})
	// A group keeps an outdated disk as its last voter only if the others are leaving.
	for _, node := range s.Nodes {
		if node != s.node {
			_, err := s.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: node.Agent.GetNodeID()}})
			require.NoError(t, err)
		}
	}
	_, err := s.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, ReplicaCount: new(1)}})
	require.NoError(t, err)
	s.WaitUntil("the node has another sole replica", func() bool {
		return slices.ContainsFunc(topic.Groups, func(groupID identity.GroupID) bool {
			status, _ := s.node.Host.GetStatus(groupID)
			return status.IsServing && len(status.Configuration.Voters) == 1
		})
	})
	s.Simulator.RunFor(settleTime)
	s.node.Kill()
	s.node.Start()
	s.requireEventsWait()
}

func TestRestoredSoleReplicaWaitsIfItsFirstPeerKnowsOnlyAnOldCommit(t *testing.T) {
	t.Parallel()
	s := newSoleReplicas(t)
	informed, uninformed := s.Nodes[0], s.Nodes[1]
	s.appendRecord(s.eventsID)
	s.Simulator.RunFor(settleTime)
	backup := takeBackup(s.node)
	uninformed.CutOffExceptFrom()
	s.appendRecord(s.eventsID)
	s.Simulator.RunFor(settleTime)
	s.node.PowerOff()
	s.Fabric.Heal()
	informed.CutOffExceptFrom()
	s.node.FS.Restore(backup)
	s.node.Start()
	s.requireEventsWait()
	s.Fabric.Heal()
	s.requireEventsWait()
}

func TestStatusNamesTheRecoveryOfASoleReplicaThatIsNewerThanTheBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3, version.Supported.Max)
	s := soleReplicas{fixture: f, node: f.Nodes[2]}
	backup := takeBackup(s.node)
	s.eventsID = s.createSoleReplica("events-sole")
	s.appendRecord(s.eventsID)
	s.Simulator.RunFor(settleTime)
	s.restoreNode(backup)

	status, err := coretest.Await(s.node, s.node.Agent.GetClusterStatus)
	require.NoError(t, err)
	require.Regexp(t, "recover plan`\\): events-sole/", status.Blockers)
	s.applyRecovery()
}

func (s soleReplicas) applyRecovery() {
	_, err := coretest.Await(s.node, func(done func(struct{}, error)) {
		s.node.Recovery.ApplyDisaster(nil, func(err error) { done(struct{}{}, err) })
	})
	require.NoError(s.t, err)
	s.WaitUntilHealthy()
}

func TestTopicOfOneReplicaIsCreatedWhileANodeAwaitsARecovery(t *testing.T) {
	t.Parallel()
	s := newSoleReplicas(t)
	backup := takeBackup(s.node)
	s.appendRecord(s.eventsID)
	s.Simulator.RunFor(settleTime)
	s.restoreNode(backup)

	topicID := identity.NewToken(s.Random)
	_, err := s.Submit(controller.Request{CreateTopic: &controller.CreateTopic{
		ID: topicID, Name: "later", PartitionCount: 2 * len(s.Nodes), Settings: metadata.TopicSettings{ReplicaCount: 1},
	}})
	require.NoError(t, err)
	s.Simulator.RunFor(2 * settleTime)
	topic, exists := s.GetView().GetTopicByID(topicID)
	require.True(t, exists)
	isLeaderless := func(groupID identity.GroupID) bool { return s.FindLeader(groupID) == nil }
	require.False(t, slices.ContainsFunc(topic.Groups, isLeaderless), "a partition has no leader")
	isOnRestoredNode := func(groupID identity.GroupID) bool { return s.FindLeader(groupID) == s.node }
	require.False(t, slices.ContainsFunc(topic.Groups, isOnRestoredNode), "a partition has moved to the outdated disk")
	s.applyRecovery()
	s.WaitUntil("the recovered node has a partition of the topic", func() bool { return slices.ContainsFunc(topic.Groups, isOnRestoredNode) })
	require.False(t, slices.ContainsFunc(topic.Groups, isLeaderless))
}

func TestCopyYieldsToAnOriginalThatHasSinceReceivedASoleReplica(t *testing.T) {
	for name, hasLostCommit := range map[string]bool{"pending lineage": false, "lineage whose commit was lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, 3, version.Supported.Max)
			groupID := f.CreateTopic("sole", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0]
			require.NoError(t, f.WaitForLeader(groupID).Append(groupID, "value").Err)
			original := f.AddNode("host-4")
			original.Start()
			original.WaitUntilReady()
			f.WaitUntilBalanced()
			duplicate := f.addCopy(original)
			if hasLostCommit {
				duplicate.Start()
				duplicate.Store.UpdateIdentity(func(stored *storage.Identity) { stored.Lineage.IsPending, stored.Lineage.Rank = false, 1000 }, func() {})
				f.WaitUntil("the rank is stored", func() bool { return duplicate.Store.GetIdentity().Lineage.Rank != 0 })
				duplicate.Kill()
			}
			for source := f.WaitForLeader(groupID); source != original; source = f.WaitForLeader(groupID) {
				_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: source.Agent.GetNodeID()}})
				require.NoError(t, err)
				f.WaitUntil("the replica has moved", func() bool { return f.FindLeader(groupID) != source })
				f.Simulator.RunFor(settleTime)
			}
			original.Kill()
			duplicate.Start()
			f.Simulator.RunFor(settleTime)
			original.Start()
			f.awaitRefusal("already running", duplicate)
			f.WaitUntil("the original leads", func() bool { return f.FindLeader(groupID) == original })
			require.Len(t, original.ReadRecords(groupID), 1)
		})
	}
}
