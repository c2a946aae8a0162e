package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (f *machineFixture) commitAs(userName string, partitionCount int) error {
	return f.submitRequest(Request{UserName: userName, Sender: nonMember, CommitOffsets: &CommitOffsets{Offsets: newOffsets(partitionCount)}})
}

// exhaustShare creates groups whose names are userName and a number, and returns the first refusal.
func (f *machineFixture) exhaustShare(userName string) (err error) {
	for index := 0; err == nil; index++ {
		f.groupName = fmt.Sprint(userName, index)
		err = f.commitAs(userName, 1000)
	}
	require.ErrorIs(f.t, err, ErrLimitExceeded)
	return err
}

func TestEachUserGetsHalfOfWhatTheOthersLeave(t *testing.T) {
	f := newMachineFixture(t)
	require.NoError(t, f.commitAs("alice", 1))
	require.Empty(t, f.DescribeWarning())
	for index, userName := range []string{"alice", "bob"} {
		require.ErrorContains(t, f.exhaustShare(userName), fmt.Sprintf("user %q", userName))
		require.InEpsilon(t, shardCapacityBytes>>(index+1), f.userUsage[userName], 0.02)
		require.Contains(t, f.DescribeWarning(), `user "alice"`)
	}
	require.NotContains(t, f.exhaustShare("").Error(), "user")
	require.InEpsilon(t, shardCapacityBytes, f.sizeBytes, 0.01)
	require.Regexp(t, "^a consumer group shard is full", f.DescribeWarning())
	requireConsistentState(t, f.Machine)
}

func TestUserWithoutShareStillCommitsAndRebalances(t *testing.T) {
	f := newMachineFixture(t)
	require.Error(t, f.exhaustShare("alice"))
	require.Error(t, f.exhaustShare("bob")) // which shrinks the share of alice
	f.groupName = "alice0"
	require.NoError(t, f.commitAs("alice", 1000))
	require.ErrorIs(t, f.commitAs("alice", 1001), ErrLimitExceeded)
	join := newJoin("range")
	require.NoError(t, f.submitRequest(Request{UserName: "alice", Sender: Sender{MemberID: "a"}, Join: join}))
	join.Member.Protocols[0].Metadata = make([]byte, rebalanceReserveBytes)
	require.ErrorIs(t, f.submitRequest(Request{UserName: "alice", Sender: Sender{MemberID: "b"}, Join: join}), ErrLimitExceeded)
}

func TestGroupCountsForTheLastUserThatEnlargedIt(t *testing.T) {
	f := newMachineFixture(t)
	require.NoError(t, f.commitAs("alice", 1))
	require.NoError(t, f.commitAs("bob", 1))
	require.Equal(t, userUsage{"alice": f.sizeBytes}, f.userUsage)
	require.NoError(t, f.commitAs("bob", 2))
	require.Equal(t, userUsage{"bob": f.sizeBytes}, f.userUsage)
	require.NoError(t, f.submitRequest(Request{Delete: &Delete{}}))
	require.Empty(t, f.userUsage)
}

func TestNoUsersCanTakeTheGuaranteedShareOfAnother(t *testing.T) {
	const userCount = 12
	f := newMachineFixture(t)
	for userIndex := range userCount {
		userName := fmt.Sprint("user-", userIndex)
		request := Request{UserName: userName, UserCount: userCount, Sender: nonMember, CommitOffsets: &CommitOffsets{Offsets: newOffsets(400)}}
		for index, err := 0, error(nil); err == nil; index++ {
			f.groupName = fmt.Sprint(userName, "-", index)
			err = f.submitRequest(request)
		}
		require.Greater(t, f.userUsage[userName], guaranteedShardBytes/userCount*9/10, userName)

		f.groupName, request.CommitOffsets, request.Join = userName+"-0", nil, newJoin("range")
		request.Join.Member.Protocols[0].Metadata = make([]byte, 16<<10)
		for index, err := 0, error(nil); err == nil; index++ {
			request.Sender = Sender{MemberID: fmt.Sprint(index)}
			err = f.submitRequest(request)
		}
	}
	requireConsistentState(t, f.Machine)
}

func TestShardWarnsBeforeItRefusesUsersWithinTheirShares(t *testing.T) {
	f := newMachineFixture(t)
	request := Request{UserCount: 40, Sender: nonMember, CommitOffsets: &CommitOffsets{Offsets: newOffsets(1000)}}
	for index, err := 0, error(nil); err == nil; index++ {
		f.groupName, request.UserName = fmt.Sprint(index), fmt.Sprint("user-", index%8)
		if err = f.submitRequest(request); f.sizeBytes > 9<<20 {
			require.Regexp(t, "^a consumer group shard is full", f.DescribeWarning())
		}
	}
	require.InDelta(t, 1, f.getUsageRatio(), 0.05)
}

func TestShardThatOnlyAdminsFilledWarnsBeforeItRefusesAUser(t *testing.T) {
	f := newMachineFixture(t)
	for index := 0; f.sizeBytes < 10<<20; index++ {
		f.groupName = fmt.Sprint(index)
		require.NoError(t, f.commitAs("", 1000))
	}
	for _, creation := range []metadata.CreateUser{{Name: "operator", Role: account.RoleAdmin}, {Name: "alice", Role: account.RoleRead}} {
		require.Empty(t, f.DescribeWarning())
		var err error
		f.view, _, err = f.view.ApplyCommand(f.view.NewCommand(metadata.Operation{CreateUser: &creation}))
		require.NoError(t, err)
	}
	f.groupName = "first"
	commit := Request{UserName: "alice", UserCount: 40, Sender: nonMember, CommitOffsets: &CommitOffsets{Offsets: newOffsets(2000)}}
	require.ErrorIs(t, f.submitRequest(commit), ErrLimitExceeded)
	require.Regexp(t, "^a consumer group shard is full", f.DescribeWarning())
}

func TestMembersKeepTheirReserveInAShardThatAnAdminFilled(t *testing.T) {
	const userCount = 40
	for _, filledBytes := range []int{12 << 20, 13 << 20, shardCapacityBytes - 100<<10} {
		t.Run(fmt.Sprint(filledBytes), func(t *testing.T) {
			f := newMachineFixture(t)
			submitAs := func(userName string, request Request) error {
				f.groupName, request.UserName, request.UserCount = userName, userName, userCount
				return f.submitRequest(request)
			}
			commitAs := func(userName string, partitionCount int) error {
				return submitAs(userName, Request{Sender: nonMember, CommitOffsets: &CommitOffsets{Offsets: newOffsets(partitionCount)}})
			}
			userNames := []string{"alice", "bob"}
			for _, userName := range userNames {
				require.NoError(t, commitAs(userName, 2000))
				require.Greater(t, f.userUsage[userName], guaranteedShardBytes/userCount)
			}
			for index := 0; f.sizeBytes < filledBytes; index++ {
				f.groupName = fmt.Sprint(index)
				require.NoError(t, f.commitAs("", 1000))
			}

			previousBytes, join := f.sizeBytes, newJoin("range")
			join.Member.Protocols[0].Metadata = make([]byte, 16<<10)
			for _, userName := range userNames {
				for index, err := 0, error(nil); err == nil; index++ {
					err = submitAs(userName, Request{Sender: Sender{MemberID: fmt.Sprint(index)}, Join: join})
				}
			}
			require.InDelta(t, rebalanceReserveBytes, f.sizeBytes-previousBytes, 17<<10)
			require.NoError(t, commitAs("carol", 1000), "the members took a guaranteed part")
			require.ErrorIs(t, commitAs("carol", 2000), ErrLimitExceeded)
			requireConsistentState(t, f.Machine)
		})
	}
}
