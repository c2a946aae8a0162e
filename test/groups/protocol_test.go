package groups

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// newRawMember returns a client of the first node, once the group's shard serves.
func (f *fixture) newRawMember(groupName string, options ...kgo.Opt) *rawMember {
	_, err := f.admin.FetchOffsets(f.ctx, groupName)
	require.NoError(f.t, err)
	return &rawMember{fixture: f, broker: f.newClient(options...).SeedBrokers()[0], groupName: groupName, generation: -1}
}

// limitVersions selects, for each group API, the supported version nearest to version.
func limitVersions(version int16) kgo.Opt {
	versions := kversion.Stable()
	for key := kmsg.OffsetCommit; key <= kmsg.ListGroups; key++ {
		minVersion := map[kmsg.Key]int16{kmsg.OffsetCommit: 2, kmsg.OffsetFetch: 1}[key]
		versions.SetMaxKeyVersion(key.Int16(), max(version, minVersion))
	}
	versions.SetMaxKeyVersion(kmsg.DeleteGroups.Int16(), version)
	return kgo.MaxVersions(versions)
}

func TestGroupLifecycleInEveryVersion(t *testing.T) {
	f := newFixture(t, 3, 1)
	var subtests sync.WaitGroup // unlike t.Parallel, it overlaps the waits of all new groups on any machine
	for version := range int16(10) {
		subtests.Go(func() {
			t.Run(fmt.Sprint(version), func(t *testing.T) { runGroupLifecycle(t, &fixture{t, f.ctx, f.nodes, f.admin}, version) })
		})
	}
	subtests.Wait()
}

func runGroupLifecycle(t *testing.T, f *fixture, version int16) {
	m := f.newRawMember(fmt.Sprint("version-", version), limitVersions(version))
	joined := m.joinGroup()
	require.Equal(t, []any{version, int32(1), m.memberID, "range"}, []any{joined.Version, joined.Generation, joined.LeaderID, *joined.Protocol})
	require.Equal(t, subscription, joined.Members[0].ProtocolMetadata)
	require.Equal(t, encodeAssignment(0), m.syncGroup(encodeAssignment(0)))
	f.requireCode(nil, m.sendHeartbeat())
	require.EqualValues(t, -1, m.fetchOffset(topicName).Offset)
	f.requireCode(nil, m.commitOffset(topicName, 7, "note"))
	require.Equal(t, []any{int64(7), "note"}, []any{m.fetchOffset(topicName).Offset, *m.fetchOffset(topicName).Metadata})

	described := callAPI[*kmsg.DescribeGroupsResponse](f, m.broker, &kmsg.DescribeGroupsRequest{Groups: []string{m.groupName, "absent"}}).Groups
	require.Equal(t, []string{"Stable", "Dead"}, []string{described[0].State, described[1].State})
	require.Equal(t, []kmsg.DescribeGroupsResponseGroupMember{{
		MemberID: m.memberID, ClientID: "kgo", ClientHost: "/127.0.0.1", ProtocolMetadata: subscription, MemberAssignment: encodeAssignment(0),
	}}, described[0].Members)

	deleteGroup := func() int16 {
		return callAPI[*kmsg.DeleteGroupsResponse](f, m.broker, &kmsg.DeleteGroupsRequest{Groups: []string{m.groupName}}).Groups[0].ErrorCode
	}
	f.requireCode(kerr.NonEmptyGroup, deleteGroup())
	leave := &kmsg.LeaveGroupRequest{Group: m.groupName, MemberID: m.memberID, Members: []kmsg.LeaveGroupRequestMember{{MemberID: m.memberID}}}
	f.requireCode(nil, callAPI[*kmsg.LeaveGroupResponse](f, m.broker, leave).ErrorCode)
	f.requireCode(kerr.UnknownMemberID, m.sendHeartbeat())
	f.requireCode(nil, deleteGroup())
	f.requireCode(kerr.GroupIDNotFound, deleteGroup())
	require.EqualValues(t, -1, m.fetchOffset(topicName).Offset)
}

func TestStaticMemberIsReplacedInItsGeneration(t *testing.T) {
	f := newFixture(t, 1, 1)
	first, second := f.newRawMember("billing"), f.newRawMember("billing")
	for _, m := range []*rawMember{first, second} {
		m.instanceID = new("pod-0")
		require.EqualValues(t, 1, m.joinGroup().Generation)
		require.Equal(t, encodeAssignment(0), m.syncGroup(encodeAssignment(0)))
	}
	f.requireCode(kerr.FencedInstanceID, first.sendHeartbeat())
	f.requireCode(kerr.FencedInstanceID, first.commitOffset(topicName, 1, ""))
	second.generation++
	f.requireCode(kerr.IllegalGeneration, second.commitOffset(topicName, 1, ""))
}

func TestInvalidCommitsAreRefused(t *testing.T) {
	f := newFixture(t, 1, 1)
	m, longest := f.newRawMember("billing"), strings.Repeat("x", coordinator.MaxOffsetMetadataBytes)
	f.requireCode(nil, m.commitOffset(topicName, 1, longest))
	f.requireCode(kerr.OffsetMetadataTooLarge, m.commitOffset(topicName, 2, longest+"x"))
	f.requireCode(kerr.UnknownTopicOrPartition, m.commitOffset("absent", 2, ""))
	f.requireCode(kerr.UnknownTopicOrPartition, m.commitOffset("__consumer_groups", 2, ""))
	require.Equal(t, longest, *m.fetchOffset(topicName).Metadata)
	m.groupName = ""
	f.requireCode(kerr.InvalidGroupID, m.commitOffset(topicName, 2, ""))
}

func TestOffsetsEndWithTheirTopicOrByRequest(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.createTopic("audit", 1)
	m := f.newRawMember("billing")
	f.requireCode(nil, m.commitOffset(topicName, 5, ""))
	f.requireCode(nil, m.commitOffset("audit", 6, ""))
	m.joinGroup()
	deleted, err := f.admin.DeleteOffsets(f.ctx, m.groupName, kadm.TopicsSet{topicName: {0: {}}, "audit": {0: {}}})
	require.NoError(t, err)
	require.Equal(t, kadm.DeleteOffsetsResponses{topicName: {0: kerr.GroupSubscribedToTopic}, "audit": {0: nil}}, deleted)
	fetchAll := func() []kmsg.OffsetFetchResponseTopic { return m.fetchOffsets() }
	require.EqualValues(t, -1, m.fetchOffset("audit").Offset)
	require.Len(t, fetchAll(), 1)
	require.EqualValues(t, 5, fetchAll()[0].Partitions[0].Offset)

	_, err = f.admin.DeleteTopic(f.ctx, topicName)
	require.NoError(t, err)
	f.createTopic(topicName, 1)
	require.EqualValues(t, -1, m.fetchOffset(topicName).Offset)
	require.Empty(t, fetchAll())
}

func TestEachGroupIsListedByOneBroker(t *testing.T) {
	f := newFixture(t, 3, 1)
	m := f.newRawMember("first")
	var expected, actual []string
	for index := range 50 {
		m.groupName = fmt.Sprint("group-", index)
		f.requireCode(nil, m.commitOffset(topicName, 1, ""))
		expected = append(expected, m.groupName)
	}
	client := f.newClient()
	f.waitUntil("the nodes agree on the coordinators", func() bool {
		previousCount := len(actual)
		actual = nil
		for _, shard := range client.RequestSharded(f.ctx, &kmsg.ListGroupsRequest{StatesFilter: []string{"empty"}}) {
			require.NoError(t, shard.Err, "the previous list had %d of %d groups", previousCount, len(expected))
			for _, group := range shard.Resp.(*kmsg.ListGroupsResponse).Groups {
				actual = append(actual, group.Group)
			}
		}
		return len(actual) == len(expected)
	})
	require.ElementsMatch(t, expected, actual)
	require.Empty(t, callAPI[*kmsg.ListGroupsResponse](f, client, &kmsg.ListGroupsRequest{StatesFilter: []string{"Stable"}}).Groups)
	require.Len(t, callAPI[*kmsg.MetadataResponse](f, client, &kmsg.MetadataRequest{}).Topics, 1)
}
