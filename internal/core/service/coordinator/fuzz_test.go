package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
	"pgregory.net/rapid"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// listCommands returns one command of each kind for the current state of the group.
func (f *machineFixture) listCommands(sender Sender, join *Join, offset Offset) [][]byte {
	partitionIDs := []identity.GroupID{offset.PartitionID}
	commands := [][]byte{f.encodeTransition(), f.encodeTransition(sender.MemberID), command{Expiry: &expiry{RetiredPartitionIDs: partitionIDs}}.encode(f.now)}
	for _, request := range []Request{
		{Sender: sender, Join: join},
		f.newSync(),
		{Sender: sender, Leave: &Leave{}},
		{Sender: sender, CommitOffsets: &CommitOffsets{[]Offset{offset}}},
		{Sender: sender, DeleteOffsets: &DeleteOffsets{partitionIDs}},
		{Delete: &Delete{}},
	} {
		request.Group = f.groupName
		commands = append(commands, command{Request: &request}.encode(f.now))
	}
	return commands
}

func TestRandomCommandsKeepInvariantsAndSnapshots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newMachineFixture(t)
		f.formGroup("a", "b")
		t.Repeat(map[string]func(*rapid.T){"apply": func(t *rapid.T) {
			sender := f.newSender(rapid.StringMatching("[a-d]").Draw(t, "member"))
			sender.InstanceID = rapid.StringMatching("[xy]?").Draw(t, "instance")
			join := newJoin(rapid.SliceOfN(rapid.StringMatching("range|sticky"), 1, 2).Draw(t, "protocols")...)
			offset := Offset{PartitionID: identity.GroupID(rapid.IntRange(1, 3).Draw(t, "partition")), Metadata: rapid.String().Draw(t, "metadata")}
			encoded := rapid.SampledFrom(f.listCommands(sender, join, offset)).Draw(t, "command")

			restored, earlier := requireConsistentState(t, f.Machine), f.TakeSnapshot()
			earlierState := earlier.State()
			require.NoError(t, restored.Restore(earlierState)) // without a snapshot since, it changes its groups in place
			result := f.Apply(testTerm, encoded)
			require.Equal(t, result, restored.Apply(testTerm, encoded))
			require.Equal(t, f.TakeSnapshot().State(), restored.TakeSnapshot().State())
			require.Equal(t, earlierState, earlier.State())
			require.True(t, result.Err == nil || slices.Equal(earlierState, f.TakeSnapshot().State()))
			g := f.getCurrentGroup()
			require.True(t, g.State < StateSyncing || g.isSupported(g.Protocol, ""))
		}})
	})
}

func newPopulatedFixture(t require.TestingT) *machineFixture {
	f := newMachineFixture(t)
	require.NoError(t, f.commitOffsets(nonMember, newOffsets(3)...))
	require.NoError(t, f.submitRequest(Request{Sender: Sender{MemberID: "a", InstanceID: "x"}, Join: newJoin("range")}))
	f.formGroup("b")
	return f
}

func FuzzCommand(f *testing.F) {
	for _, encoded := range newPopulatedFixture(f).listCommands(Sender{MemberID: "b", Generation: 1}, newJoin("sticky", "range"), Offset{PartitionID: 2}) {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fixture := newPopulatedFixture(t)
		if decoded, _ := codec.Unmarshal[command](encoded); decoded.FormatVersion > formatVersion {
			require.Panics(t, func() { fixture.Apply(testTerm, encoded) })
			return
		}
		fixture.Apply(testTerm, encoded)
		requireConsistentState(t, fixture.Machine)
	})
}

func FuzzState(f *testing.F) {
	f.Add(newPopulatedFixture(f).TakeSnapshot().State())
	f.Fuzz(func(t *testing.T, state []byte) {
		fixture := newPopulatedFixture(t)
		if earlier := fixture.TakeSnapshot(); fixture.Restore(state) != nil {
			require.Equal(t, earlier.State(), fixture.TakeSnapshot().State())
		}
		for _, encoded := range fixture.listCommands(fixture.newSender("b"), newJoin("range"), Offset{PartitionID: 2}) {
			fixture.getCurrentGroup().describeMembers()
			fixture.Apply(testTerm, encoded)
			requireConsistentState(t, fixture.Machine)
		}
	})
}

func FuzzAssignment(f *testing.F) {
	f.Add((&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "events", Partitions: []int32{1, 2}}}}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ParseSubscription(encoded)
		actual, isValid := ParseAssignment(encoded)
		var decoded kmsg.ConsumerMemberAssignment
		if decoded.ReadFrom(encoded) != nil {
			return
		}
		var expected []TopicPartition
		for _, topic := range decoded.Topics {
			if len(topic.Topic) > metadata.MaxTopicNameBytes {
				require.False(t, isValid)
				return
			}
			for _, partition := range topic.Partitions {
				expected = append(expected, TopicPartition{topic.Topic, partition})
			}
		}
		require.True(t, isValid)
		require.Equal(t, expected, actual)
	})
}
