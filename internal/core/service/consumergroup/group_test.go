package consumergroup

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

var testTopic = Topic{ID: identity.Token{1}, Name: "events"}

// fixture drives a group with one topic, whose partition i has the ID 100+i.
type fixture struct {
	Group
	t *testing.T
}

func newPartitions(indexes ...int32) (partitions []Partition) {
	for _, index := range indexes {
		partitions = append(partitions, Partition{TopicID: testTopic.ID, Index: index, ID: identity.GroupID(100 + index)})
	}
	return partitions
}

func newJoin() *Heartbeat {
	return &Heartbeat{Client: Client{SessionTimeout: SessionTimeout, RebalanceTimeout: time.Second}, Subscription: Subscription{Topics: []string{testTopic.Name}}, HasTopics: true}
}

func newReport(indexes ...int32) *Heartbeat {
	return &Heartbeat{HasOwned: true, Owned: []OwnedTopic{{TopicID: testTopic.ID, Indexes: indexes}}}
}

func (f *fixture) getSender(memberID string) Sender {
	return Sender{MemberID: memberID, Generation: f.FindMember(memberID).Epoch}
}

// requireAssignment sends a heartbeat, and checks that a restored copy has the same size.
func (f *fixture) requireAssignment(sender Sender, h *Heartbeat, expected ...int32) {
	f.t.Helper()
	require.NoError(f.t, f.ApplyHeartbeat(sender, h, math.MaxInt))
	require.True(f.t, haveSameKeys(newPartitions(expected...), f.FindMember(sender.MemberID).Assigned), "expected %v, actual %+v", expected, f.FindMember(sender.MemberID))
	encoded := codec.Marshal(&f.Group)
	restored, err := codec.Unmarshal[Group](encoded)
	require.NoError(f.t, err)
	require.NoError(f.t, restored.Restore())
	require.Equal(f.t, f.GetSizeBytes(), restored.GetSizeBytes())
	require.LessOrEqual(f.t, len(encoded), f.GetSizeBytes())
}

func (f *fixture) newTarget(indexes map[string][]int32) *Target {
	target := &Target{Epoch: f.Epoch, Plan: Plan{Number: f.Plan.Number + 1, Topics: []Topic{testTopic}}}
	for _, m := range f.Members {
		target.Members = append(target.Members, MemberTarget{MemberID: m.ID, InstanceID: m.InstanceID, Partitions: newPartitions(indexes[m.ID]...)})
	}
	return target
}

func (f *fixture) setTargets(indexes map[string][]int32) {
	require.NoError(f.t, f.ApplyTarget(f.newTarget(indexes), math.MaxInt))
}

// newFixture returns a group in which "a" owns the partitions 0 and 1, and "b" is the target of 1.
func newFixture(t *testing.T, instanceID string) *fixture {
	f := &fixture{t: t}
	f.requireAssignment(Sender{MemberID: "a", InstanceID: instanceID}, newJoin())
	f.setTargets(map[string][]int32{"a": {0, 1}})
	f.requireAssignment(f.getSender("a"), &Heartbeat{}, 0, 1)
	f.requireAssignment(Sender{MemberID: "b"}, newJoin())
	f.setTargets(map[string][]int32{"a": {0}, "b": {1}})
	return f
}

func TestPartitionMovesOnlyAfterAReleaseThatFollowsItsRevocation(t *testing.T) {
	f := newFixture(t, "")
	unaware := f.getSender("a")
	f.requireAssignment(unaware, newReport(), 0) // the client may be about to consume partition 1
	revoking := f.getSender("a")
	for _, attempt := range []struct {
		sender Sender
		h      *Heartbeat
	}{{unaware, newReport(0)}, {revoking, &Heartbeat{}}, {revoking, newReport(0, 1)}} {
		f.requireAssignment(attempt.sender, attempt.h, 0)
		f.requireAssignment(f.getSender("b"), newReport())
	}
	f.requireAssignment(revoking, newReport(0), 0)
	f.requireAssignment(f.getSender("b"), &Heartbeat{}, 1)
	require.True(t, f.IsReconciled())
	require.ErrorIs(t, f.ApplyHeartbeat(unaware, &Heartbeat{}, 0), ErrFencedEpoch)

	result, err := f.ReadResult(revoking, &Heartbeat{})
	require.NoError(t, err)
	require.True(t, result.HasAssignment && result.Epoch > revoking.Generation, "a client that has missed a response gets it again")
}

func TestCommitWithAnEarlierEpochNeedsContinuousOwnership(t *testing.T) {
	f := newFixture(t, "")
	first, kept, moved := f.getSender("a"), []identity.GroupID{100}, []identity.GroupID{100, 101}
	f.requireAssignment(first, &Heartbeat{}, 0)
	revoking := f.getSender("a")
	require.NoError(t, f.CheckCommit(first, moved))
	f.requireAssignment(revoking, newReport(0), 0)
	require.ErrorIs(t, f.CheckCommit(revoking, moved), ErrStaleEpoch)
	f.setTargets(map[string][]int32{"a": {0, 1}})
	f.requireAssignment(f.getSender("a"), &Heartbeat{}, 0, 1)
	require.NoError(t, f.CheckCommit(first, kept))
	require.ErrorIs(t, f.CheckCommit(first, moved), ErrStaleEpoch)
	require.ErrorIs(t, f.CheckCommit(Sender{MemberID: "a", Generation: 99}, kept), ErrStaleEpoch)

	last := f.getSender("a")
	require.NoError(t, f.ApplyHeartbeat(Sender{MemberID: "a", Generation: LeaveEpoch}, &Heartbeat{}, 0))
	require.ErrorIs(t, f.CheckCommit(last, kept), ErrUnknownMember)
	f.requireAssignment(Sender{MemberID: "a"}, newJoin())
	require.ErrorIs(t, f.CheckCommit(last, kept), ErrStaleEpoch, "the ID has returned")
}

func TestStaticMemberKeepsItsPartitionsForItsSuccessor(t *testing.T) {
	f := newFixture(t, "host-1")
	successor, epoch, predecessor := Sender{MemberID: "c", InstanceID: "host-1"}, f.Epoch, f.getSender("a")
	require.ErrorIs(t, f.ApplyHeartbeat(successor, newJoin(), math.MaxInt), ErrUnreleasedInstance)
	f.requireAssignment(Sender{MemberID: "a", Generation: StaticLeaveEpoch}, &Heartbeat{}, 0)
	require.ErrorIs(t, f.CheckCommit(predecessor, nil), ErrUnknownMember)
	f.requireAssignment(f.getSender("b"), &Heartbeat{}, 1)
	planned := f.newTarget(map[string][]int32{"a": {0, 2}, "b": {1}})
	f.requireAssignment(successor, newJoin(), 0)
	require.Equal(t, epoch, f.Epoch)
	predecessor.InstanceID = "host-1"
	require.ErrorIs(t, f.ApplyHeartbeat(predecessor, &Heartbeat{}, 0), ErrFencedInstance)
	require.NoError(t, f.ApplyTarget(planned, math.MaxInt))
	f.requireAssignment(f.getSender("c"), &Heartbeat{}, 0, 2)
	require.ErrorIs(t, f.ApplyTarget(planned, math.MaxInt), errObsoleteTarget)
}

func TestTimersEvictSilentMembersAndLateRevocations(t *testing.T) {
	f, startTime := newFixture(t, ""), time.Unix(1000, 0)
	var timers Timers
	f.requireAssignment(f.getSender("a"), &Heartbeat{}, 0)
	evictions, deadline := timers.Review(&f.Group, startTime)
	require.Empty(t, evictions)
	require.Equal(t, startTime.Add(time.Second), deadline)
	evictions, _ = timers.Review(&f.Group, deadline)
	require.Equal(t, []Eviction{{MemberID: "a", Epoch: f.getSender("a").Generation}}, evictions)
	f.requireAssignment(f.getSender("a"), newReport(0), 0)
	f.EvictMembers(evictions)
	require.Len(t, f.Members, 2, "the release preceded the eviction")

	timers.ExtendSession("a", deadline)
	evictions, _ = timers.Review(&f.Group, startTime.Add(SessionTimeout))
	require.Equal(t, []Eviction{{MemberID: "b", Epoch: f.getSender("b").Generation}}, evictions)
}

func TestConvertedMemberKeepsAPartitionThatItIsRevoking(t *testing.T) {
	client := Client{ClassicProtocol: "cooperative-sticky"}
	f := &fixture{t: t, Group: *ConvertMembers(7, []Member{
		{ID: "a", Client: client, Assigned: newPartitions(0), Revoking: newPartitions(0, 1, 2)}, {ID: "b", Client: client, Assigned: newPartitions(2)},
	}, []Topic{testTopic})}
	f.requireAssignment(Sender{MemberID: "c"}, newJoin())
	f.setTargets(map[string][]int32{"a": {0}, "b": {2}, "c": {1}})
	require.Equal(t, []bool{true, false}, []bool{f.MustRejoin(f.FindMember("a")), f.MustRejoin(f.FindMember("b"))})
	join := &ClassicJoin{Client: client, Owned: []NamedPartition{{testTopic.Name, 0}, {testTopic.Name, 1}}}
	require.NoError(t, f.ApplyClassicJoin(Sender{MemberID: "a"}, join, math.MaxInt))
	f.requireAssignment(f.getSender("c"), &Heartbeat{})
	join.Owned = join.Owned[:1]
	require.NoError(t, f.ApplyClassicJoin(Sender{MemberID: "a"}, join, math.MaxInt))
	f.requireAssignment(f.getSender("c"), &Heartbeat{}, 1)
	require.ErrorIs(t, f.CheckCommit(Sender{MemberID: "a", Generation: 7}, []identity.GroupID{101}), ErrIllegalGeneration)
}

func TestLimitsRefuseWithoutEffect(t *testing.T) {
	f := newFixture(t, "")
	expected := codec.Marshal(&f.Group)
	require.ErrorIs(t, f.ApplyHeartbeat(Sender{MemberID: "c"}, newJoin(), memberOverheadBytes), ErrLimitExceeded)
	require.ErrorIs(t, f.ApplyTarget(f.newTarget(map[string][]int32{"a": {0, 2}, "b": {1}}), partitionBytes), ErrLimitExceeded)
	require.Equal(t, expected, codec.Marshal(&f.Group))
	require.NoError(t, f.ApplyHeartbeat(f.getSender("a"), &Heartbeat{}, 0), "a full shard still reconciles")

	joinWithPattern := func(index int, pattern string) error {
		h := newJoin()
		h.Subscription.Pattern, h.HasPattern = pattern, true
		return f.ApplyHeartbeat(Sender{MemberID: fmt.Sprint(index)}, h, math.MaxInt)
	}
	for index := range MaxMemberCount - 2 {
		if require.NoError(t, joinWithPattern(index, fmt.Sprint(index%maxPatternCount))); index == maxPatternCount {
			require.ErrorContains(t, joinWithPattern(-1, "other"), "regular expressions")
		}
	}
	require.ErrorContains(t, joinWithPattern(-1, ""), "has 2000 members")
	require.ErrorIs(t, (&Heartbeat{}).Validate(Sender{MemberID: "a"}), errcode.ErrInvalidArgument)
}

func TestPatternMatchesWholeNames(t *testing.T) {
	for pattern, expected := range map[string]bool{"ev.*": true, "x|events": true, `\Qevents`: true, "(?i)EVENTS": true, "ev|x": false, "vents": false} {
		compiled, err := CompilePattern(pattern)
		require.NoError(t, err)
		require.Equal(t, expected, compiled.MatchString("events"), pattern)
	}
	for _, pattern := range []string{"a)|(b", "(?=a)", strings.Repeat("a{1000}", 100), strings.Repeat("a", maxPatternBytes+1)} {
		_, err := CompilePattern(pattern)
		require.ErrorIs(t, err, ErrInvalidPattern)
	}
}
