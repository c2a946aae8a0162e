package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitIsFencedWhenApplied(t *testing.T) {
	f := newMachineFixture(t)
	require.NoError(t, f.commitOffsets(nonMember, Offset{PartitionID: 2, Offset: 9}, Offset{PartitionID: 2, Offset: 1}))
	require.Equal(t, []Offset{{PartitionID: 2, Offset: 1}}, f.getCurrentGroup().Offsets)
	f.formGroup("a")
	sender, refused := f.newSender("a"), Offset{PartitionID: 2, Offset: 100}
	require.ErrorIs(t, f.commitOffsets(nonMember, refused), ErrUnknownMember)
	require.ErrorIs(t, f.commitOffsets(f.newSender("b"), refused), ErrUnknownMember)

	f.joinMembers("b")
	require.NoError(t, f.commitOffsets(sender, Offset{PartitionID: 2, Offset: 5}))
	f.joinMembers("a")
	require.ErrorIs(t, f.commitOffsets(sender, refused), ErrIllegalGeneration)
	require.ErrorIs(t, f.commitOffsets(f.newSender("a"), refused), ErrRebalanceInProgress)
	require.Equal(t, []Offset{{PartitionID: 2, Offset: 5}}, f.getCurrentGroup().Offsets)
}

func TestStateGrowsWithNeitherCommitsNorPastMembers(t *testing.T) {
	f := newMachineFixture(t)
	var sizes []int
	for index := range 1000 {
		memberID := fmt.Sprint(index)
		f.formGroup(memberID)
		require.NoError(t, f.commitOffsets(f.newSender(memberID), newOffsets(3)...))
		require.NoError(t, f.submitRequest(Request{Sender: f.newSender(memberID), Leave: &Leave{}}))
		sizes = append(sizes, len(f.TakeSnapshot().State()))
	}
	require.Equal(t, sizes[200], sizes[999]) // both generations take two bytes
}

func TestEmptyGroupsAndDeletedPartitionsExpire(t *testing.T) {
	f := newMachineFixture(t)
	advanceTime := func(duration time.Duration) (groupNames []string) {
		f.now = f.now.Add(duration)
		if planned := f.PlanCommand(f.now); planned != nil {
			require.NoError(t, f.Apply(testTerm, planned).Err)
		}
		requireConsistentState(t, f.Machine)
		for g := range f.visitGroups {
			groupNames = append(groupNames, g.Name)
		}
		return groupNames
	}
	f.groupName = "unused"
	f.formGroup("a")
	require.NoError(t, f.submitRequest(Request{Sender: f.newSender("a"), Leave: &Leave{}}))
	for _, f.groupName = range []string{"empty", "active"} {
		require.NoError(t, f.commitOffsets(nonMember, newOffsets(2)...))
	}
	f.formGroup("a")

	require.Nil(t, f.PlanCommand(f.now))
	require.Equal(t, []string{"active", "empty"}, advanceTime(unusedGroupRetention))
	f.view.LastGroupID = 2 // partition 2 is retired, and partition 3 is newer than the view
	require.Equal(t, []string{"active", "empty"}, advanceTime(offsetRetention-2*unusedGroupRetention))
	require.Equal(t, []string{"active"}, advanceTime(unusedGroupRetention))
	require.Equal(t, newOffsets(2)[1:], f.getCurrentGroup().Offsets)
}

func TestFullShardStillCommitsAndRebalances(t *testing.T) {
	f, offsets := newMachineFixture(t), newOffsets(400)
	var err error
	for index := 0; err == nil; index++ {
		f.groupName = fmt.Sprint(index)
		err = f.commitOffsets(nonMember, offsets...)
	}
	require.ErrorIs(t, err, ErrLimitExceeded)
	require.Greater(t, f.groups.Len(), 900)
	require.LessOrEqual(t, len(f.TakeSnapshot().State()), f.sizeBytes)

	f.groupName = "0"
	for index := range 500 {
		f.joinMembers(fmt.Sprint(index))
	}
	f.formGroup()
	require.NoError(t, f.commitOffsets(f.newSender("0"), offsets...))
	require.ErrorIs(t, f.commitOffsets(f.newSender("0"), newOffsets(401)...), ErrLimitExceeded)
}

// BenchmarkFullShard measures the work of the event loop, and State, which runs beside it.
func BenchmarkFullShard(b *testing.B) {
	f, offsets := newMachineFixture(b), newOffsets(400)
	for index := 0; f.commitOffsets(nonMember, offsets...) == nil; index++ {
		f.groupName = fmt.Sprint(index)
	}
	commit := command{Request: &Request{Group: "0", Sender: nonMember, CommitOffsets: &CommitOffsets{offsets}}}.encode(f.now)
	state := f.TakeSnapshot().State()
	b.Logf("%d groups, %d bytes of state", f.groups.Len(), len(state))
	for name, operation := range map[string]func(){
		"Apply":        func() { f.Apply(testTerm, commit) },
		"TakeSnapshot": func() { f.TakeSnapshot() },
		"State":        func() { f.TakeSnapshot().State() },
		"Restore":      func() { require.NoError(b, f.Restore(state)) },
		"PlanCommand": func() {
			f.expiryPlanner.lastScanAt = f.now
			f.PlanCommand(f.now)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
