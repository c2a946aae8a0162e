package groups

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// A client asks each broker of one Metadata response, and the answers come from different moments.
func TestGroupListIsCompleteIfNodeIsDrainedBetweenAnswers(t *testing.T) {
	f := newFixture(t, 4, 1)
	m, brokers, adminClient := f.newRawMember("first"), f.newClient().SeedBrokers(), f.nodes[0].NewClient()
	var expected []string
	for index := range 40 {
		m.groupName = fmt.Sprint("group-", index)
		f.requireCode(nil, m.commitOffset(topicName, 1, ""))
		expected = append(expected, m.groupName)
	}
	listGroups := func(nodeIndex int) (names []string) {
		response := callAPI[*kmsg.ListGroupsResponse](f, brokers[nodeIndex], &kmsg.ListGroupsRequest{})
		f.requireCode(nil, response.ErrorCode)
		for _, group := range response.Groups {
			names = append(names, group.Group)
		}
		return names
	}
	for _, drainedIndex := range []int{3, 0} {
		var actual []string
		for index := range f.nodes {
			if index != drainedIndex {
				actual = append(actual, listGroups(index)...)
			}
		}
		selector := admin.NodeSelector{Name: f.nodes[drainedIndex].Name}
		drained, err := adminClient.DrainNode(f.ctx, selector)
		require.NoError(t, err)
		require.NoError(t, adminClient.WaitUntilDrained(f.ctx, drained.NodeID))
		actual = append(actual, listGroups(drainedIndex)...)
		slices.Sort(actual)
		require.ElementsMatch(t, expected, slices.Compact(actual))
		_, err = adminClient.UndrainNode(f.ctx, selector)
		require.NoError(t, err)
	}
}
