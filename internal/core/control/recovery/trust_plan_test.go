package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func listMembers(numbers ...int) (members []identity.Member) {
	for _, number := range numbers {
		members = append(members, identity.Member{ReplicaID: identity.ReplicaID(number), NodeID: identity.NodeID(number)})
	}
	return members
}

func TestJointConfigurationNeedsAMajorityOfEachHalf(t *testing.T) {
	planWith := func(answering []identity.Member) GroupPlan {
		joint := raft.Configuration{Voters: listMembers(1, 2, 4), OutgoingVoters: listMembers(1, 2, 3)}
		var replicas []Replica
		for _, member := range answering {
			replicas = append(replicas, Replica{Member: member, IsRecovering: true, Configuration: joint})
		}
		plan, isWaiting := planGroup(replicas, func(nodeID identity.NodeID) bool { return slices.Contains(answering, listMembers(int(nodeID))[0]) })
		require.True(t, isWaiting)
		return plan
	}
	require.Equal(t, GroupPlan{Missing: listMembers(1), Trusted: listMembers(2, 4, 3)}, planWith(listMembers(2, 3, 4)))
	require.Equal(t, GroupPlan{Missing: listMembers(3), Trusted: listMembers(1, 2)}, planWith(listMembers(1, 2, 4)))
	require.Equal(t, GroupPlan{Missing: listMembers(1, 3)}, planWith(listMembers(2, 4)))
}

func TestOldDisksAreNotTrustedWithoutTheOutgoingVoterThatHasCommittedMore(t *testing.T) {
	old, committed := raft.Position{Index: 2, Term: 2}, raft.Position{Index: 4, Term: 2}
	var replicas []Replica
	for _, member := range listMembers(1, 2, 3) {
		replicas = append(replicas, Replica{
			Member: member, IsRecovering: true, Log: raft.LogSummary{Last: old}, Configuration: raft.Configuration{Voters: listMembers(1, 2, 3)},
		})
	}
	replicas[2].Log = raft.LogSummary{Last: raft.Position{Index: 5, Term: 2}, Committed: committed}
	replicas[2].Configuration = raft.Configuration{Voters: listMembers(1, 2, 4), OutgoingVoters: listMembers(1, 2, 3)}
	hasAnswered := func(nodeID identity.NodeID) bool { return nodeID != 4 }
	plan, _ := planGroup(replicas, hasAnswered)
	require.Equal(t, GroupPlan{Missing: listMembers(4)}, plan)

	replicas[0].Log.Last = committed
	plan, _ = planGroup(replicas, hasAnswered)
	require.Equal(t, listMembers(1, 2), plan.Trusted)
}

func TestTargetThatIsStillALearnerInItsOwnLogCountsAsAVoter(t *testing.T) {
	committed := raft.Position{Index: 4, Term: 2}
	var replicas []Replica
	for _, member := range listMembers(2, 3, 4) {
		replicas = append(replicas, Replica{
			Member: member, IsRecovering: true, Log: raft.LogSummary{Last: committed, Committed: committed},
			Configuration: raft.Configuration{Voters: listMembers(1, 2, 3), Learners: listMembers(4)},
		})
	}
	replicas[0].Log.Last.Index++
	replicas[0].Configuration = raft.Configuration{Voters: listMembers(1, 2, 4), OutgoingVoters: listMembers(1, 2, 3)}
	hasAnswered := func(nodeID identity.NodeID) bool { return nodeID != 1 }
	plan, _ := planGroup(replicas, hasAnswered)
	require.ElementsMatch(t, listMembers(2, 3, 4), plan.Trusted)

	replicas[2].Log, replicas[2].Configuration = raft.LogSummary{}, raft.Configuration{}
	plan, _ = planGroup(replicas, hasAnswered)
	require.Empty(t, plan.Trusted, "an empty replica was trusted")
}
