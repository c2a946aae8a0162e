package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// joinConsumer returns a member of the consumer protocol that has been granted nothing yet.
func (f *machineFixture) joinConsumer(memberID string, subscription consumergroup.Subscription) Sender {
	h := consumergroup.Heartbeat{Client: consumergroup.Client{SessionTimeout: time.Minute, RebalanceTimeout: time.Minute}, Subscription: subscription, HasTopics: true, HasPattern: true}
	require.NoError(f.t, f.submitRequest(NewConsumerHeartbeat("", Sender{MemberID: memberID}, h)))
	return Sender{MemberID: memberID, Generation: f.getCurrentGroup().Consumers.FindMember(memberID).Epoch}
}

// updateConsumers applies a target that gives the member "a" the partition with partitionID, in a topic named "subscribed".
func (f *machineFixture) updateConsumers(partitionID identity.GroupID) {
	consumers, topic := f.getCurrentGroup().Consumers, consumergroup.Topic{ID: identity.Token{2}, Name: "subscribed"}
	target := &consumergroup.Target{
		Epoch: consumers.Epoch, Plan: consumergroup.Plan{Number: consumers.Plan.Number + 1, Topics: []consumergroup.Topic{topic}},
		Members: []consumergroup.MemberTarget{{MemberID: "a", Partitions: []consumergroup.Partition{{TopicID: topic.ID, ID: partitionID}}}},
	}
	update := command{ConsumerUpdate: &consumerUpdate{Group: f.groupName, Term: testTerm, Target: target}}.encode(f.now)
	require.ErrorIs(f.t, f.Apply(testTerm+1, update).Err, errTermEnded)
	require.NoError(f.t, f.Apply(testTerm, update).Err)
}

func TestTransactionalCommitNeedsTheAssignmentEpoch(t *testing.T) {
	f := newMachineFixture(t)
	joined := f.joinConsumer("a", consumergroup.Subscription{})
	f.updateConsumers(5)
	snapshot := f.TakeSnapshot()
	expectedState := snapshot.State()
	require.NoError(t, f.submitRequest(NewConsumerHeartbeat("", joined, consumergroup.Heartbeat{})))
	require.Equal(t, expectedState, snapshot.State(), "a snapshot shares no member that changes")

	require.ErrorIs(t, f.commitPending(1, joined, 10), consumergroup.ErrStaleEpoch)
	require.ErrorIs(t, f.commitOffsets(nonMember, newOffsets(1)...), ErrUnknownMember)
	require.NoError(t, f.commitPending(1, Sender{MemberID: "a", Generation: joined.Generation + 1}, 20))
	f.endTransaction(1, true)
	f.requireOffset(20, false)
}

func TestGroupOfConsumersLosesOnlyUnsubscribedOffsetsUntilItIsEmpty(t *testing.T) {
	f := newMachineFixture(t)
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "n1", Token: identity.Token{1}, Versions: version.Supported})
	require.NoError(t, err)
	for index, name := range []string{"subscribed", "abandoned"} { // with the partition IDs of newOffsets
		view, _, err = view.ApplyCommand(view.NewCommand(metadata.Operation{CreateTopic: &metadata.CreateTopic{
			ID: identity.Token{2, byte(index)}, Name: name, Settings: view.ApplyDefaults(metadata.TopicSettings{}), Placements: [][]identity.NodeID{{1}},
		}}))
		require.NoError(t, err)
	}
	f.view = view
	sender := f.joinConsumer("a", consumergroup.Subscription{Pattern: "sub.*"})
	f.updateConsumers(2)
	require.NoError(t, f.commitOffsets(sender, newOffsets(2)...))
	requireOffsetsAfter := func(elapsed time.Duration, expectedCount int) {
		f.now = f.now.Add(elapsed)
		if command := f.PlanCommand(f.now); command != nil {
			require.NoError(t, f.Apply(testTerm, command).Err)
		}
		requireConsistentState(t, f.Machine)
		require.ElementsMatch(t, newOffsets(expectedCount), f.getCurrentGroup().Offsets)
	}
	requireOffsetsAfter(0, 2)
	requireOffsetsAfter(offsetRetention, 1)
	requireOffsetsAfter(2*offsetRetention, 1)
	require.NoError(t, f.submitRequest(NewConsumerHeartbeat("", Sender{MemberID: "a", Generation: consumergroup.LeaveEpoch}, consumergroup.Heartbeat{})))
	requireOffsetsAfter(offsetRetention-time.Hour, 1)
	requireOffsetsAfter(time.Hour, 0)
	require.Zero(t, f.sizeBytes)
}

// BenchmarkFullConsumerGroup times the steps on the loop for a group near its size limit.
func BenchmarkFullConsumerGroup(b *testing.B) {
	const partitionCount = 60_000
	for _, memberCount := range []int{1, MaxMemberCount} {
		f, senders := newMachineFixture(b), make([]Sender, memberCount)
		target := &consumergroup.Target{Plan: consumergroup.Plan{Number: 1}}
		for index := range senders {
			senders[index] = f.joinConsumer(fmt.Sprint(index), consumergroup.Subscription{})
			target.Members = append(target.Members, consumergroup.MemberTarget{MemberID: senders[index].MemberID})
		}
		for index := range partitionCount {
			member := &target.Members[index%memberCount]
			member.Partitions = append(member.Partitions, consumergroup.Partition{Index: int32(index), ID: identity.GroupID(index)})
		}
		target.Epoch = f.getCurrentGroup().Generation
		update, emptyState := command{ConsumerUpdate: &consumerUpdate{Group: f.groupName, Term: testTerm, Target: target}}.encode(f.now), f.TakeSnapshot().State()
		heartbeat := NewConsumerHeartbeat(f.groupName, senders[0], consumergroup.Heartbeat{})
		b.Run(fmt.Sprintf("members=%d/target and grant", memberCount), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, errors.Join(f.Restore(emptyState), f.Apply(testTerm, update).Err, f.submitRequest(heartbeat)))
			}
		})
		b.Run(fmt.Sprintf("members=%d/steady heartbeat", memberCount), func(b *testing.B) {
			consumers := f.getCurrentGroup().Consumers
			heartbeat.Sender.Generation = consumers.FindMember(senders[0].MemberID).Epoch
			for b.Loop() {
				needsCommand, err := consumers.NeedsCommand(consumergroup.Sender(heartbeat.Sender), &heartbeat.ConsumerHeartbeat.Heartbeat)
				if _, readErr := f.Read(&heartbeat); needsCommand || err != nil || readErr != nil {
					b.Fatal(needsCommand, err, readErr)
				}
			}
		})
	}
}
