package remote_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

// maxDeletionTime is when an object must be gone after the deletion of its records.
const maxDeletionTime = deletionDelay + 4*collectionInterval

func newUploadedFixture(t *testing.T, nodeCount int) (f *fixture, keys []string) {
	f = newFixture(t, nodeCount)
	f.appendSegments(4)
	f.waitUntilUploaded()
	f.Simulator.RunFor(3 * time.Second) // all nodes store their views
	return f, f.listSegmentKeys()
}

// startCopy runs a copy of all nodes on the same store. It has a simulator of its own, with the same time.
func (f *fixture) startCopy(isForked bool) *fixture {
	copied := &fixture{t: f.t, memory: f.memory, topic: f.topic, groupID: f.groupID}
	copied.Cluster = coretest.NewEmptyCluster(f.t, coretest.Config{Seed: f.Random.Uint64(), Configure: configureNode})
	copied.Simulator.RunFor(f.Simulator.GetElapsed())
	for _, original := range f.Nodes {
		node := copied.AddNode(original.Config.Name)
		node.FS.Restore(original.FS.Backup(coretest.DataDirectory))
		if isForked {
			_, _, err := storage.Fork(node.FS, coretest.DataDirectory, "drill")
			require.NoError(f.t, err)
		}
	}
	copied.connectNodes()
	for _, node := range copied.Nodes {
		node.Start()
	}
	copied.WaitUntilHealthy()
	return copied
}

func runTogether(duration time.Duration, fixtures ...*fixture) {
	for end := fixtures[0].Simulator.GetElapsed() + duration; fixtures[0].Simulator.GetElapsed() < end; {
		next := fixtures[0].Simulator.GetElapsed() + time.Second
		for _, f := range fixtures {
			f.Simulator.RunFor(max(next-f.Simulator.GetElapsed(), 0))
		}
	}
}

func (f *fixture) clearOwners() int {
	count, err := coretest.Retry(f.Cluster, func(node *coretest.Node) (int, error) { return coretest.Await(node, node.RemoteAdmin.ClearOwners) })
	require.NoError(f.t, err)
	return count
}

func (f *fixture) deleteTopic() {
	_, err := f.Submit(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: f.topic.ID}})
	require.NoError(f.t, err)
}

// requireDeletionAfterDelay must follow the deletion of the records at once.
func (f *fixture) requireDeletionAfterDelay(remainingKeys []string) {
	f.t.Helper()
	keys := f.listSegmentKeys()
	f.Simulator.RunFor(deletionDelay - time.Second)
	require.Equal(f.t, keys, f.listSegmentKeys())
	f.Simulator.RunFor(maxDeletionTime - deletionDelay + time.Second)
	require.ElementsMatch(f.t, remainingKeys, f.listSegmentKeys())
}

func TestObjectsAreDeletedOnlyByOffsetOrTopicAndAfterTheDelay(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	unreferenced, _ := objectstore.ParseSegmentKey(keys[3])
	unreferenced.Digest[0]++
	foreignKey := objectstore.FormatTopicsPrefix(unreferenced.ClusterID) + "notes.txt"
	f.memory.SetContent(unreferenced.String(), nil)
	f.memory.SetContent(foreignKey, nil)

	f.trimBefore(25)
	f.requireDeletionAfterDelay(append(keys[2:], unreferenced.String()))
	f.requireRecords(partition.Offsets{Start: 25, End: 40})
	require.LessOrEqual(t, len(f.memory.ListKeys(objectstore.FormatMarksPrefix(unreferenced.ClusterID))), 25)
	require.Len(t, f.memory.ListKeys(objectstore.FormatOwnersPrefix(unreferenced.ClusterID)), 1)

	f.deleteTopic()
	f.requireDeletionAfterDelay(nil)
	require.Contains(t, f.memory.ListKeys(""), foreignKey)
}

// markHook calls beforeMark before each write of a mark.
type markHook struct {
	objectstore.Backend
	beforeMark func()
}

func (h *markHook) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	if strings.Contains(key, "/marks/") && h.beforeMark != nil {
		h.beforeMark()
	}
	return h.Backend.PutObject(ctx, key, body, sizeBytes)
}

func TestRunInheritsNoDeadlineFromMarksThatWereClearedMeanwhile(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	hook, prefix := &markHook{Backend: f.memory}, objectstore.FormatMarksPrefix(f.GetView().ClusterID)
	f.redirectWrites(hook)
	f.memory.SetContent(prefix+"00000009000000000000", []byte("of a copy with a long delay"))
	f.Simulator.RunFor(2 * collectionInterval)
	hook.beforeMark = func() {
		require.NoError(t, f.memory.DeleteObjects(t.Context(), f.memory.ListKeys(prefix)))
		hook.beforeMark = nil
	}
	f.WaitUntil("the marks are cleared", func() bool { return hook.beforeMark == nil })
	f.trimBefore(20)
	f.requireDeletionAfterDelay(keys[2:])
}

func TestTopicThatIsCreatedDuringARunIsNotMarkedAsDeleted(t *testing.T) {
	f := newFixture(t, 3)
	f.deleteTopic()
	leader := f.WaitForLeader(identity.ControllerGroupID)
	leader.DelayQueues(10*time.Second, "remote-collection")
	f.WaitUntil("the topic is gone", func() bool { _, exists := f.GetView().GetTopic("events"); return !exists })
	f.Simulator.RunFor(collectionInterval)
	token := f.GetView().Settings.RemoteStore.OwnerTokens[0]
	f.WaitUntil("a run is about to list", func() bool { return f.GetView().Settings.RemoteStore.OwnerTokens[0] != token })
	f.createTopic(metadata.RemoteSettings{IsEnabled: true, LocalRetentionMillis: 1})
	f.appendSegments(1)
	f.waitUntilUploaded()
	leader.DelayQueues(0)
	f.Simulator.RunFor(deletionDelay / 2)
	f.deleteTopic()
	f.requireDeletionAfterDelay(nil)
}

func TestControllerLeaderChangesPostponeNoCollection(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	f.trimBefore(10)
	for deadline := f.Simulator.Now().Add(maxDeletionTime + 10*time.Second); f.Simulator.Now().Before(deadline); {
		leader := f.WaitForLeader(identity.ControllerGroupID)
		leader.Kill()
		leader.Start()
		f.Simulator.RunFor(collectionInterval - 100*time.Millisecond)
	}
	require.Equal(t, keys[1:], f.listSegmentKeys())
}

func TestOwnTokenStaysKnownThroughALongOutage(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	f.setFaults(objectstoretest.Faults{Err: objectstore.ErrUnavailable})
	f.Simulator.RunFor(40 * collectionInterval)
	f.setFaults(objectstoretest.Faults{})
	f.trimBefore(10)
	f.requireDeletionAfterDelay(keys[1:])
}

func TestForkReadsInheritedObjectsAndDeletesOnlyItsOwn(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	fork := f.startCopy(true)
	fork.appendSegments(2)
	fork.waitUntilUploaded()
	fork.requireRecords(partition.Offsets{End: 60})
	require.Len(t, f.memory.ListKeys(objectstore.FormatTopicsPrefix(fork.GetView().ClusterID)), 2)
	fork.Simulator.RunFor(2 * time.Second)
	status, err := coretest.Await(fork.Nodes[0], fork.Nodes[0].RemoteAdmin.GetStatus)
	require.NoError(t, err)
	leaderStatus := status.Nodes[fork.WaitForLeader(f.groupID).Agent.GetNodeID()]
	require.Equal(t, leaderStatus.Usage.RemoteBytes*4/6, leaderStatus.InheritedBytes)

	fork.deleteTopic()
	fork.requireDeletionAfterDelay(keys)
	f.requireRecords(partition.Offsets{End: 40})
	f.waitForNoWarning()
}

func TestCopyWithoutForkStopsBothHistoriesFromDeleting(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	drill := f.startCopy(false)
	require.NoError(t, drill.setStore(remoteadmin.StoreChange{DeletionDelay: new(10 * time.Second)}))
	drill.appendSegments(1)
	drill.deleteTopic()
	drill.Simulator.RunFor(30 * time.Second) // longer than its own delay, while the original does not reach the store
	f.trimBefore(10)
	runTogether(3*deletionDelay, f, drill)
	require.Subset(t, f.listSegmentKeys(), keys)
	f.waitForWarning("clear-owners")
	drill.waitForWarning("clear-owners")

	require.Equal(t, 1, f.clearOwners())
	f.waitForNoWarning()
	f.requireDeletionAfterDelay(slices.DeleteFunc(f.listSegmentKeys(), func(key string) bool { return key == keys[0] }))
	f.requireRecords(partition.Offsets{Start: 10, End: 40})
}

// Both histories upload other records with the same offsets and sizes.
func TestCopyWithoutForkReplacesNoObject(t *testing.T) {
	f, _ := newUploadedFixture(t, 3)
	drill := f.startCopy(false)
	f.appendSegments(1)
	f.waitUntilUploaded()
	drill.appendSegments(1) // in another leader epoch
	drill.waitUntilUploaded()
	require.Len(t, f.listSegmentKeys(), 6)
	f.requireRecords(partition.Offsets{End: 50})
}

func (f *fixture) runRecovery(coordinator *coretest.Node) recovery.Action {
	plan, err := coretest.Retry(f.Cluster, func(*coretest.Node) (recovery.DisasterPlan, error) {
		return coretest.Await(coordinator, coordinator.Recovery.PlanDisaster)
	})
	require.NoError(f.t, err)
	_, err = coretest.Retry(f.Cluster, func(*coretest.Node) (struct{}, error) {
		return coretest.Await(coordinator, func(done func(struct{}, error)) {
			coordinator.Recovery.ApplyDisaster(plan.LostNodeIDs, func(err error) { done(struct{}{}, err) })
		})
	})
	require.NoError(f.t, err)
	return plan.Groups[slices.IndexFunc(plan.Groups, func(group recovery.GroupRecovery) bool { return group.GroupID == f.groupID })].Action
}

func (f *fixture) splitNodes() (voters, others []*coretest.Node) {
	for _, node := range f.Nodes {
		if _, isVoter := node.Host.GetStatus(f.groupID); isVoter {
			voters = append(voters, node)
		} else {
			others = append(others, node)
		}
	}
	return voters, others
}

func replaceNodes(nodes []*coretest.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		node.Wipe()
		node.Start()
	}
}

// The survivor lacks a trim, so the recovery lowers the start offset that earlier marks have.
func TestRecoveryKeepsRemoteHistoryThatALostTrimCovered(t *testing.T) {
	f, keys := newUploadedFixture(t, 3)
	survivor := f.Nodes[slices.IndexFunc(f.Nodes, func(node *coretest.Node) bool { return node != f.FindLeader(f.groupID) })]
	survivor.Kill()
	f.trimBefore(30)
	f.Simulator.RunFor(deletionDelay / 2)
	replaceNodes(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *coretest.Node) bool { return node == survivor }))
	survivor.Start()
	f.runRecovery(survivor)
	f.waitForWarning("clear-owners") // the survivor's view lacks the latest tokens
	ownersPrefix := objectstore.FormatOwnersPrefix(f.GetView().ClusterID)
	require.NoError(t, f.memory.DeleteObjects(t.Context(), f.memory.ListKeys(ownersPrefix))) // unlike clear-owners, this keeps the marks
	f.Simulator.RunFor(maxDeletionTime)
	require.Equal(t, keys, f.listSegmentKeys())
	f.requireRecords(partition.Offsets{End: 40})
}

func TestMarkOfAnEarlierGenerationDeletesNoObjectOfAnEmptyRestart(t *testing.T) {
	f, oldKeys := newUploadedFixture(t, 7)
	f.trimBefore(40)
	f.Simulator.RunFor(deletionDelay / 2)
	voters, others := f.splitNodes()
	replaceNodes(voters)
	require.Equal(t, recovery.ActionRestartEmpty, f.runRecovery(others[0]))
	f.appendSegments(3)
	f.waitUntilUploaded()
	f.trimBefore(10)
	require.Len(t, f.listSegmentKeys(), 7)

	isTrimmed := func(key string) bool { return strings.Contains(key, "/00000000000000000010-") }
	f.requireDeletionAfterDelay(slices.DeleteFunc(f.listSegmentKeys(), isTrimmed))
	require.Subset(t, f.listSegmentKeys(), oldKeys[1:])
	f.requireRecords(partition.Offsets{Start: 10, End: 30})
}
