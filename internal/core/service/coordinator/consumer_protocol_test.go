package coordinator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func encodeTopicAssignment(topic string, partitions ...int32) []byte {
	return (&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: topic, Partitions: partitions}}}).AppendTo(nil)
}

func TestOversizedAssignmentsAndSubscriptionsAreInvalid(t *testing.T) {
	for nameBytes, isExpected := range map[int]bool{metadata.MaxTopicNameBytes: true, metadata.MaxTopicNameBytes + 1: false} {
		name := strings.Repeat("x", nameBytes)
		_, isValid := ParseAssignment(encodeTopicAssignment(name, 0))
		require.Equal(t, isExpected, isValid)
		_, isValid = ParseSubscription((&kmsg.ConsumerMemberMetadata{Topics: []string{name, "events"}}).AppendTo(nil))
		require.Equal(t, isExpected, isValid)
	}
	for partitionCount, isExpected := range map[int]bool{metadata.MaxGroupCount: true, 5 * metadata.MaxGroupCount: false} {
		_, isValid := ParseAssignment(encodeTopicAssignment("events", make([]int32, partitionCount)...))
		require.Equal(t, isExpected, isValid)
	}
}

func TestAssignmentsAreComparedWithoutExpansion(t *testing.T) {
	g := &group{Members: []member{{Assignment: encodeTopicAssignment("a", 0, 1)}, {Assignment: encodeTopicAssignment("b", 2)}}}
	same := []Assignment{{Data: encodeTopicAssignment("b", 2)}, {Data: encodeTopicAssignment("a", 1)}, {}, {Data: encodeTopicAssignment("a", 0)}}
	require.True(t, g.assignsSamePartitions(same))
	require.False(t, g.assignsSamePartitions(same[:3]))
	require.False(t, g.assignsSamePartitions([]Assignment{{Data: encodeTopicAssignment("a", 0, 2)}, {Data: encodeTopicAssignment("b", 1)}}))

	large := []Assignment{{Data: encodeTopicAssignment("a", make([]int32, metadata.MaxGroupCount)...)}}
	require.LessOrEqual(t, testing.AllocsPerRun(5, func() { g.assignsSamePartitions(large) }), 1.0)
}
