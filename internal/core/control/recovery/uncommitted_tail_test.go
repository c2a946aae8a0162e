package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// tailFixture has one committed record, and a second one in only the log of deposed, which is cut off.
type tailFixture struct {
	*fixture
	deposed   *coretest.Node
	followers nodeList
	// fork has copies of followers from before their election.
	fork *fixture
}

func newTailFixture(t *testing.T, versions version.Range) tailFixture {
	f := newFixtureWithVersions(t, 1, shape{nodeCount: 5, partitionCount: 5, replicaCount: 3}, versions)
	f.createShard()
	// Until a fork has a controller, only its first node connects to all copies.
	groupID := f.groupIDs[slices.IndexFunc(f.groupIDs, func(id identity.GroupID) bool { return f.FindLeader(id) == f.Nodes[0] })]
	f.groupIDs = []identity.GroupID{groupID}
	f.appendValue(f.Nodes, groupID, "common")
	f.Simulator.RunFor(time.Second)
	deposed := f.WaitForLeader(groupID)
	followers := omitNodes(f.listVoters(groupID), deposed)
	fork := f.newFork()
	fork.addForkedCopies("restore", followers...)
	f.cutOff(deposed)
	require.Error(t, deposed.Append(groupID, "tail").Err)
	return tailFixture{fixture: f, deposed: deposed, followers: followers, fork: fork}
}

// commitPosition commits offset for the group "with-epoch", in the epoch of the leader among nodes, and for "without-epoch".
func (f *fixture) commitPosition(nodes nodeList, offset int64) {
	groupID := f.groupIDs[0]
	status, _ := findServingNode(nodes, groupID).Host.GetStatus(groupID)
	position := coordinator.Offset{PartitionID: groupID, Offset: offset, LeaderEpoch: status.Term.GetLeaderEpoch()}
	require.NoError(f.t, f.commitOffset("with-epoch", nonMember, position))
	require.NoError(f.t, f.commitOffset("without-epoch", nonMember, coordinator.Offset{PartitionID: groupID, Offset: offset, LeaderEpoch: -1}))
}

// fetchPositions returns the offsets of the groups "with-epoch" and "without-epoch".
func (f *fixture) fetchPositions() (offsets []int64) {
	for _, name := range []string{"with-epoch", "without-epoch"} {
		response, err := f.executeGroupRequest(coordinator.Request{Group: name, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}})
		require.NoError(f.t, err)
		require.Len(f.t, response.Offsets, 1)
		offsets = append(offsets, response.Offsets[0].Offset)
	}
	return offsets
}

// consumeReplacement has the followers commit another record at the offset of the tail, and both groups read it.
func (f tailFixture) consumeReplacement() {
	require.Equal(f.t, 1, f.appendValue(f.followers, f.groupIDs[0], "replacement"))
	f.commitPosition(f.followers, 2)
}

func (f tailFixture) recoverFromDeposedLeader() {
	f.consumeReplacement()
	runOnEach(f.followers, (*coretest.Node).Kill)
	f.Fabric.Heal()
	f.Simulator.RunFor(3 * time.Second)
	f.runRecovery(f.deposed)
	require.Equal(f.t, 2, f.appendValue(f.Nodes, f.groupIDs[0], "new"))
}

func TestRecoveryLowersOffsetsToTheStartOfAnUncommittedTail(t *testing.T) {
	t.Parallel()
	f := newTailFixture(t, version.Supported)
	f.recoverFromDeposedLeader()
	require.Equal(t, []int64{1, 1}, f.fetchPositions())

	f.commitPosition(f.Nodes, 3)
	replaceNodes(f.followers)
	f.requireConvergence()
	fork := f.newFork()
	fork.addForkedCopies("restore", f.Nodes...)
	fork.startFork()
	require.Equal(t, []int64{3, 3}, fork.fetchPositions(), "offsets after a second reset")
}

func TestRecoveryAtClusterVersion2LowersOffsetsToTheStartOfAnUncommittedTail(t *testing.T) {
	t.Parallel()
	f := newTailFixture(t, version.Range{Min: version.V1, Max: version.V2})
	f.recoverFromDeposedLeader()
	require.Empty(t, f.getGroup(f.groupIDs[0]).UncommittedTails)
	positions := f.fetchPositions()
	knownbug.ExpectFailure(t, "unrecorded-tail-is-skipped", "the groups skip the tail", func(t require.TestingT) {
		require.Equal(t, []int64{1, 1}, positions, "the groups skip the tail")
	})
}

// startForkSlowly runs and restarts the voters of the partition before the other nodes start.
func (f *fixture) startForkSlowly(originalVoters nodeList) {
	voters := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *coretest.Node) bool {
		return !slices.ContainsFunc(originalVoters, func(original *coretest.Node) bool { return original.Config.Name == node.Config.Name })
	})
	runOnEach(voters, (*coretest.Node).Start)
	f.Simulator.RunFor(5 * time.Second)
	runOnEach(voters, (*coretest.Node).Kill)
	f.startFork()
}

func TestForkLowersOffsetsToTheStartOfAnUncommittedTail(t *testing.T) {
	t.Parallel()
	f := newTailFixture(t, version.Supported)
	fork, groupID := f.fork, f.groupIDs[0]
	f.consumeReplacement()
	f.Simulator.RunFor(time.Second)
	fork.addForkedCopies("restore", omitNodes(f.Nodes, f.followers...)...)
	fork.startForkSlowly(append(nodeList{f.deposed}, f.followers...))
	fork.requireValues(groupID, "common", "tail")
	require.Equal(t, []int64{1, 1}, fork.fetchPositions())
	require.Equal(t, []metadata.UncommittedTail{{StartOffset: 1, LeaderEpoch: 2, Generation: 1}}, fork.getGroup(groupID).UncommittedTails)
}

// newFixtureWithStaleCommitIndex has one consumed record, which no stored commit index covers.
func newFixtureWithStaleCommitIndex(t *testing.T, nodeCount int) *fixture {
	f := newFixture(t, 1, shape{nodeCount: nodeCount, partitionCount: 1, replicaCount: 3})
	f.createShard()
	f.appendValue(f.Nodes, f.groupIDs[0], "consumed")
	f.commitPosition(f.Nodes, 1)
	f.Simulator.RunFor(100 * time.Millisecond)
	return f
}

func TestForkRepeatsNoRecordThatAMajorityHasStored(t *testing.T) {
	t.Parallel()
	f := newFixtureWithStaleCommitIndex(t, 4)
	fork := f.newFork()
	fork.addForkedCopies("restore", f.Nodes...)
	fork.startForkSlowly(f.listVoters(f.groupIDs[0]))
	require.Equal(t, []int64{1, 1}, fork.fetchPositions())
}

func TestRecoveryRepeatsNoRecordForAnOffsetWithTheEpochOfTheTail(t *testing.T) {
	t.Parallel()
	f := newFixtureWithStaleCommitIndex(t, 3)
	runOnEach(f.Nodes, (*coretest.Node).Kill)
	runOnEach(f.Nodes[:1], (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)
	f.runRecovery(f.Nodes[0])
	require.Equal(t, []int64{1, 0}, f.fetchPositions())
}

// A consumer validates its position only against a leader of a later generation.
func TestSecondForkOfABackupHasLaterLeaderEpochs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	first, second := f.newFork(), f.newFork()
	first.addForkedCopies("first", f.Nodes...)
	second.addForkedCopies("second", f.Nodes...)
	first.startFork()
	for range 3 {
		leader := first.WaitForLeader(f.groupIDs[0])
		leader.Kill()
		first.Simulator.RunFor(time.Minute)
		leader.Start()
	}
	earlier, _ := first.WaitForLeader(f.groupIDs[0]).Host.GetStatus(f.groupIDs[0])
	second.Simulator.RunFor(first.Simulator.Now().Sub(second.Simulator.Now()))
	second.startFork()
	later, _ := second.WaitForLeader(f.groupIDs[0]).Host.GetStatus(f.groupIDs[0])
	skippedTerm := later.Term.GetGeneration().GetFirstTerm() + raft.Term(second.GetView().History.SkippedTermCount)
	require.Less(t, earlier.Term.GetLeaderEpoch(), skippedTerm.GetLeaderEpoch())
	require.Greater(t, later.Term, skippedTerm)
}

func TestForkFencesTheLeaderEpochsOfItsOriginal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 5, partitionCount: 5, replicaCount: 5})
	fork := f.newFork()
	for _, node := range f.Nodes { // the copies have different logs
		f.appendValue(f.Nodes, f.groupIDs[0], node.HostName)
		fork.addForkedCopies("restore", node)
	}
	fork.startFork()
	for _, groupID := range f.groupIDs {
		status, _ := fork.WaitForLeader(groupID).Host.GetStatus(groupID)
		require.EqualValues(t, 1, status.Term.GetGeneration())
		expected, _ := f.GetView().GetGroup(groupID)
		actual, _ := fork.GetView().GetGroup(groupID)
		require.ElementsMatch(t, expected.Voters, actual.Voters, "a replica was copied again")
		require.Equal(t, expected.PreferredLeader, actual.PreferredLeader)
	}
	require.Len(t, readValues(fork.WaitForLeader(f.groupIDs[0]), f.groupIDs[0]), len(f.Nodes))
}

func TestPlanNamesTheStartOfAnUncommittedTail(t *testing.T) {
	t.Parallel()
	f := newTailFixture(t, version.Supported)
	f.consumeReplacement()
	runOnEach(f.followers, (*coretest.Node).Kill)
	f.Fabric.Heal()
	f.Simulator.RunFor(3 * time.Second)
	require.EqualValues(t, 1, findGroupRecovery(f.planDisaster(f.deposed), f.groupIDs[0]).CommittedEndOffset)
}

func TestRecoveryFinishesWhileAClientCommitsTheEndOfTheTail(t *testing.T) {
	t.Parallel()
	f := newTailFixture(t, version.Supported)
	stopCommits := f.startCommits(coordinator.Offset{PartitionID: f.groupIDs[0], Offset: 2, LeaderEpoch: -1})
	f.recoverFromDeposedLeader()
	stopCommits()
	require.Equal(t, []int64{1, 1}, f.fetchPositions())
}
