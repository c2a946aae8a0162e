package metadata

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func (f *fixture) drawOperation() Operation {
	nodes := slices.Collect(f.Nodes())
	drawNode := func() Node { return nodes[f.random.IntN(len(nodes))] }
	drawPlacement := func() []identity.NodeID { return []identity.NodeID{drawNode().ID, drawNode().ID} }
	node, group := drawNode(), slices.Collect(f.Groups())[f.random.IntN(f.CountGroups())]
	voter := group.Voters[f.random.IntN(len(group.Voters))].NodeID
	operations := []Operation{
		f.newJoin(fmt.Sprint("host-", f.random.IntN(12)), 0),
		f.newJoin(node.Name, node.ID),
		newSetState(node.ID, NodeState(1+f.random.IntN(3))),
		newRetire(node.ID, f.random.IntN(2) == 0),
		f.newCreateTopic(fmt.Sprint("topic-", f.random.IntN(3)), drawPlacement(), drawPlacement()),
		{AlterTopic: &AlterTopic{ID: group.TopicID, ReplicaCount: new(f.random.IntN(4))}},
		{AlterTopic: &AlterTopic{ID: group.TopicID, PartitionCount: new(2 + f.random.IntN(3)), Placements: [][]identity.NodeID{drawPlacement()}}},
		newDeleteTopic(group.TopicID),
		{ReplaceGroup: &ReplaceGroup{group.ID, drawPlacement()}},
		newMove(group.ID, voter, node.ID),
		newMove(group.ID, 0, node.ID),
		newMove(group.ID, voter, 0),
		{AbortMove: &AbortMove{group.ID, group.Move.Version}},
		newReport(group.ID, group.Move.Version, raft.MoveCompleted),
		newReport(group.ID, group.Move.Version, raft.MoveAborted),
		newSealReport(group.ID),
		newSetMaintenance(node.ID, f.random.Int64N(4)/3),
		{ChangeSettings: &ChangeSettings{TransferConcurrency: new(f.random.IntN(4))}},
		{SetPreferredLeader: &SetPreferredLeader{GroupID: group.ID, NodeID: node.ID}},
	}
	return operations[f.random.IntN(len(operations))]
}

// requireConsistent compares the indexes with the rows and checks the invariants.
func requireConsistent(t *testing.T, v *View) {
	groupsByNode, isListed := map[identity.NodeID][]Group{}, map[identity.ReplicaID]bool{}
	for group := range v.Groups() {
		topic, _ := v.GetTopicByID(group.TopicID)
		require.Equal(t, group.ID, topic.Groups[group.Partition])
		namesake, _ := v.GetTopic(topic.Name)
		require.Equal(t, topic, namesake)
		require.True(t, slices.ContainsFunc(group.Voters, func(m identity.Member) bool { return m.NodeID == group.PreferredLeader }))
		for member := range group.Members() {
			require.False(t, isListed[member.ReplicaID] || v.IsReplicaRetired(member.ReplicaID) || v.IsNodeRetired(member.NodeID))
			isListed[member.ReplicaID] = true
			groupsByNode[member.NodeID] = append(groupsByNode[member.NodeID], group)
		}
	}
	brokerIDs, activeCount := map[identity.BrokerID]bool{}, 0
	for node := range v.Nodes() {
		require.Equal(t, groupsByNode[node.ID], slices.Collect(v.GroupsOnNode(node.ID)))
		require.Len(t, groupsByNode[node.ID], v.CountReplicas(node.ID))
		hasSeveralVoters := func(group Group) bool { return len(group.Voters) > 1 }
		require.ElementsMatch(t, slices.DeleteFunc(slices.Clone(groupsByNode[node.ID]), hasSeveralVoters), slices.Collect(v.SoleVoterGroupsOnNode(node.ID)))
		require.True(t, node.State == NodeRemoving || reflect.DeepEqual(v.FindNodes(node.Name)[0], node))
		brokerIDs[node.BrokerID] = true
		if node.State == NodeActive {
			activeCount++
		}
	}
	require.Len(t, brokerIDs, v.CountNodes())
	require.Equal(t, max(1, activeCount), v.CountActiveNodes())
	require.Equal(t, v.CountNodes(), v.nodesByName.tree.Len())
	require.Equal(t, len(isListed), v.replicaIDs.tree.Len())
	require.Equal(t, len(groupsByNode), v.nodeReplicaCounts.tree.Len())
	require.Equal(t, v.topicsByName.tree.Len(), v.topicGroupCounts.tree.Len())
}

func TestDeltasAndSnapshotsReproduceViewsUnderReorderedCommands(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(t, 6)
		f.random = rand.New(rand.NewPCG(seed, 1))
		follower := f.View
		var commands []Command
		for range 400 {
			operations := make([]Operation, 1+f.random.IntN(8))
			for i := range operations {
				operations[i] = f.drawOperation()
			}
			commands = append(commands, f.NewCommand(operations...))
			previous, previousEncoding := f.View, f.Encode()
			delay := min(int(f.random.ExpFloat64()*2), len(commands)-1)
			_ = f.commitCommand(commands[len(commands)-1-delay]) // most random operations are refused
			require.Equal(t, previousEncoding, previous.Encode(), "a published view changed")
			if f.View == previous {
				continue
			}
			delta, err := codec.Unmarshal[Delta](codec.Marshal(f.lastDelta))
			require.NoError(t, err)
			follower, err = follower.ApplyDelta(&delta)
			require.NoError(t, err)
			restored, err := DecodeView(f.machine.TakeSnapshot().State())
			require.NoError(t, err)
			for _, view := range []*View{follower, restored} {
				require.Equal(t, f.Encode(), view.Encode())
				require.Equal(t, slices.Collect(f.Groups()), slices.Collect(view.Groups()))
				requireConsistent(t, view)
			}
			requireConsistent(t, f.View)
		}
	}
}

// newLoadedFixture has one topic whose groups have five voters on consecutive nodes.
func newLoadedFixture(t testing.TB, nodeCount, groupCount int) *fixture {
	f := newFixture(t, nodeCount)
	placements, reports := make([][]identity.NodeID, groupCount), make([]Operation, groupCount)
	for i := range placements {
		for j := range 5 {
			placements[i] = append(placements[i], identity.NodeID(1+(5*i+j)%nodeCount))
		}
		reports[i] = newReport(identity.GroupID(i+2), 0, raft.MoveOpen)
	}
	f.mustApply(f.newCreateTopic("events", placements...))
	f.mustApply(reports...)
	return f
}

func TestSizeIsIndependentOfPastChurn(t *testing.T) {
	f := newLoadedFixture(t, 20, 16)
	var earlySize int
	for i := range 10_000 {
		old := f.FindNodes(fmt.Sprint("host-", 2+i%19))[0]
		f.mustApply(f.newJoin(old.Name, old.ID))
		var moves, reports []Operation
		for group := range f.GroupsOnNode(old.ID) {
			moves = append(moves, newMove(group.ID, old.ID, f.LastNodeID))
			reports = append(reports, newReport(group.ID, f.Version+1, raft.MoveCompleted))
		}
		f.mustApply(moves...)
		f.mustApply(append(reports, newRetire(old.ID, false))...)
		if i == 100 {
			earlySize = len(f.Encode())
		}
	}
	t.Logf("%d bytes after 100 rebuilds, %d after 10,000", earlySize, len(f.Encode()))
	require.InEpsilon(t, earlySize, len(f.Encode()), 0.01)
	requireConsistent(t, f.View)
}

func TestSuccessorsCanBeDerivedConcurrently(t *testing.T) {
	view := newLoadedFixture(t, 10, 100).View
	var waitGroup sync.WaitGroup
	encodings := make([][]byte, 4)
	for i := range encodings {
		waitGroup.Go(func() {
			next, _, _ := view.ApplyCommand(view.NewCommand(newMove(2, 1, 6)))
			encodings[i] = next.Encode()
		})
	}
	waitGroup.Wait()
	for _, encoding := range encodings {
		require.Equal(t, encodings[0], encoding)
		require.NotEqual(t, view.Encode(), encoding)
	}
}

func TestUnusableEncodingsAndDeltasAreRefused(t *testing.T) {
	f := newLoadedFixture(t, 5, 2)
	view, encoded := f.View, f.Encode()
	for length := range encoded {
		require.ErrorIs(t, f.machine.Restore(encoded[:length]), codec.ErrMalformed)
	}
	newer := codec.Marshal(map[int]any{1: FormatVersion + 1, 3: "another type"})
	require.ErrorIs(t, f.machine.Restore(newer), ErrUnsupportedFormat)
	require.Panics(t, func() { f.machine.Apply(1, newer) })
	require.ErrorIs(t, f.machine.Apply(1, []byte{0xff}).Err, codec.ErrMalformed)
	require.Same(t, view, f.machine.GetView())

	_, err := view.ApplyDelta(f.lastDelta)
	require.ErrorIs(t, err, ErrVersionGap)
	_, err = view.ApplyDelta(&Delta{FormatVersion: FormatVersion, ClusterID: identity.ClusterID{2}, Version: view.Version + 1})
	require.ErrorIs(t, err, ErrVersionGap)
}

func BenchmarkView(b *testing.B) {
	for _, size := range [][2]int{{120, 400}, {1000, 10_000}} {
		view := newLoadedFixture(b, size[0], size[1]).View
		encoded, prefix := view.Encode(), fmt.Sprintf("%dx%d/", size[0], size[1])
		b.Run(prefix+"OpenMove", func(b *testing.B) {
			for b.Loop() {
				_, _, err := view.ApplyCommand(view.NewCommand(newMove(2, 1, 6)))
				require.NoError(b, err)
			}
		})
		b.Run(prefix+"Encode", func(b *testing.B) {
			for b.Loop() {
				view.Encode()
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(prefix+"Decode", func(b *testing.B) {
			for b.Loop() {
				_, err := DecodeView(encoded)
				require.NoError(b, err)
			}
		})
	}
}
