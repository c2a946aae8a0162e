package consumergroup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// newInput puts member i into cohort i%len(subscriptions), which lists the indexes of its topics.
func newInput(memberCount int, partitionCounts []int, subscriptions [][]int) *assignorInput {
	input := &assignorInput{cohorts: make([][]int, len(subscriptions))}
	for index := range memberCount {
		input.members = append(input.members, Member{ID: fmt.Sprintf("%05d", index)})
		input.cohorts[index%len(subscriptions)] = append(input.cohorts[index%len(subscriptions)], index)
	}
	for topicIndex, partitionCount := range partitionCounts {
		topic := subscribedTopic{Topic: Topic{ID: identity.Token{byte(topicIndex >> 8), byte(topicIndex)}}}
		for index := range partitionCount {
			topic.partitions = append(topic.partitions, Partition{TopicID: topic.ID, Index: int32(index)})
		}
		for cohortIndex, topicIndexes := range subscriptions {
			if slices.Contains(topicIndexes, topicIndex) && cohortIndex < memberCount {
				topic.cohortIndexes = append(topic.cohortIndexes, cohortIndex)
			}
		}
		if len(topic.cohortIndexes) > 0 {
			input.topics = append(input.topics, topic)
		}
	}
	return input
}

// storeTargets returns the number of partitions that have left a member.
func storeTargets(input *assignorInput, targets [][]Partition) (movedCount int) {
	for index := range input.members {
		_, lost := splitPartitions(input.members[index].Target, SortPartitions(targets[index]))
		input.members[index].Target, movedCount = targets[index], movedCount+len(lost)
	}
	return movedCount
}

// visitOwners requires that each partition has one owner, which subscribes to it.
func visitOwners(t require.TestingT, input *assignorInput, visit func(ownerIndex int, subscriberIndexes []int)) {
	owners, assignedCount := map[partitionKey]int{}, 0
	for index, m := range input.members {
		for _, p := range m.Target {
			owners[p.getKey()], assignedCount = index, assignedCount+1
		}
	}
	for _, class := range input.listClasses() {
		for _, topic := range class.topics {
			for _, p := range topic.partitions {
				ownerIndex, hasOwner := owners[p.getKey()]
				require.True(t, hasOwner && slices.Contains(class.memberIndexes, ownerIndex), "%+v", p)
				visit(ownerIndex, class.memberIndexes)
				assignedCount--
			}
		}
	}
	require.Zero(t, assignedCount)
}

func TestUniformAssignorIsBalancedAndStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var previous []Member
		for range 3 {
			input := newInput(rapid.IntRange(1, 12).Draw(t, "member count"), rapid.SliceOfN(rapid.IntRange(0, 30), 1, 6).Draw(t, "partition counts"),
				rapid.SliceOfN(rapid.SliceOf(rapid.IntRange(0, 5)), 1, 4).Draw(t, "subscriptions"))
			copy(input.members, previous)
			storeTargets(input, assignUniformly(input))
			visitOwners(t, input, func(ownerIndex int, subscriberIndexes []int) {
				for _, index := range subscriberIndexes {
					require.LessOrEqual(t, len(input.members[ownerIndex].Target), len(input.members[index].Target)+1)
				}
			})
			require.Zero(t, storeTargets(input, assignUniformly(input)))
			previous = input.members
		}
	})
}

func TestUniformAssignorMovesOnlyWhatANewMemberNeeds(t *testing.T) {
	var previous []Member
	for memberCount := 1; memberCount <= 20; memberCount++ {
		input := newInput(memberCount, []int{40, 40, 17}, [][]int{{0, 1, 2}})
		copy(input.members, previous)
		if movedCount := storeTargets(input, assignUniformly(input)); memberCount > 1 {
			require.Equal(t, 97/memberCount, movedCount)
		}
		if previous = input.members; memberCount == 2 {
			topicCount := 0
			for range IterateTopics(input.members[1].Target) {
				topicCount++
			}
			require.Greater(t, topicCount, 1, "a busy topic must not move as a whole")
		}
	}
}

func TestRangeAssignorKeepsEqualIndexesTogether(t *testing.T) {
	input := newInput(3, []int{7, 7}, [][]int{{0, 1}})
	input.members[2].InstanceID = "static"
	storeTargets(input, assignRanges(input))
	visitOwners(t, input, func(int, []int) {})
	for memberIndex, expected := range [][]int32{{3, 4}, {5, 6}, {0, 1, 2}} {
		require.Len(t, input.members[memberIndex].Target, 2*len(expected))
		for _, indexes := range IterateTopics(input.members[memberIndex].Target) {
			require.Equal(t, expected, indexes)
		}
	}
}

// BenchmarkUniformAssignor adds one member. Each subscription has three quarters of the topics.
func BenchmarkUniformAssignor(b *testing.B) {
	for _, size := range []struct{ memberCount, topicCount, subscriptionCount int }{{300, 30, 1}, {2000, 500, 1}, {2000, 500, 100}} {
		b.Run(fmt.Sprintf("members=%d/topics=%d/subscriptions=%d", size.memberCount, size.topicCount, size.subscriptionCount), func(b *testing.B) {
			subscriptions := make([][]int, size.subscriptionCount)
			for index := range subscriptions {
				for offset := range size.topicCount * 3 / 4 {
					subscriptions[index] = append(subscriptions[index], (index*7+offset)%size.topicCount)
				}
			}
			partitionCounts := slices.Repeat([]int{100}, size.topicCount)
			previous, input := newInput(size.memberCount-1, partitionCounts, subscriptions), newInput(size.memberCount, partitionCounts, subscriptions)
			storeTargets(previous, assignUniformly(previous))
			copy(input.members, previous.members)
			var targets [][]Partition
			for b.Loop() {
				targets = assignUniformly(input)
			}
			b.ReportMetric(float64(storeTargets(input, targets)), "moved")
		})
	}
}
