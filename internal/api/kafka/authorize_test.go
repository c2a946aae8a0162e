package kafka

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func newPolicyHarness(t *testing.T, isDenied func(access.Permission, string) bool) *harness {
	return newHarness(t, Config{
		AccessPolicy: func(_ access.Subject, permission access.Permission, resourceName string) error {
			if isDenied(permission, resourceName) {
				return errors.New("is denied by the test")
			}
			return nil
		},
		Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
			if request.CommitOffsets != nil {
				assert.Len(t, request.CommitOffsets.Offsets, 1)
			}
			return coordinator.Response{}, nil
		}),
	})
}

// A handler that omits the authorization of its resources fails this test.
func TestEveryAPIAuthorizesItsResources(t *testing.T) {
	h := newPolicyHarness(t, func(access.Permission, string) bool { return true })
	h.createTopic("events", 1)
	view, client := h.cluster.GetView(), h.connect()
	for _, request := range listPopulatedRequests() {
		switch key := kmsg.Key(request.Key()); {
		case !h.server.findAPI(key).requiresLogin():
			continue
		case key == kmsg.DescribeCluster, key == kmsg.ListGroups, key == kmsg.ListTransactions: // they name no resource
			continue
		case key == kmsg.DescribeLogDirs && request.GetVersion() < 3: // the response has no error code
			require.Empty(t, client.callAPI(request).(*kmsg.DescribeLogDirsResponse).Dirs)
			continue
		case key == kmsg.Produce:
			request.(*kmsg.ProduceRequest).Acks = -1
		case key == kmsg.Fetch:
			request.(*kmsg.FetchRequest).SessionEpoch = noValue
		}
		encoded, err := json.Marshal(client.callAPI(request))
		require.NoError(t, err)
		require.Regexp(t, `"ErrorCode":(29|30|31|53)\b`, string(encoded), "%T version %d", request, request.GetVersion())
	}
	require.Same(t, view, h.cluster.GetView())
}

func TestDeniedTopicLeavesTheOthersOfItsRequestServed(t *testing.T) {
	h := newPolicyHarness(t, func(_ access.Permission, resourceName string) bool { return strings.HasPrefix(resourceName, "secret") })
	permitted, denied, client := h.createTopic("events", 1), h.createTopic("secret", 1), h.connect()
	names, expectedCodes := []string{"secret", "events", "secret-absent"}, []int16{kerr.TopicAuthorizationFailed.Code, 0, kerr.TopicAuthorizationFailed.Code}

	produce, commit := newProduceRequest(names[0], newSizedBatch(1)), &kmsg.OffsetCommitRequest{Version: 8, Group: "billing"}
	for _, name := range names[1:] {
		produce.Topics = append(produce.Topics, newProduceRequest(name, newSizedBatch(1)).Topics...)
	}
	for _, name := range names {
		commit.Topics = append(commit.Topics, kmsg.OffsetCommitRequestTopic{Topic: name, Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 1)})
	}
	produced, committed := client.callAPI(produce).(*kmsg.ProduceResponse), client.callAPI(commit).(*kmsg.OffsetCommitResponse)
	for index, name := range names {
		require.Equal(t, expectedCodes[index], produced.Topics[index].Partitions[0].ErrorCode, name)
		require.Equal(t, expectedCodes[index], committed.Topics[index].Partitions[0].ErrorCode, name)
	}

	requireCode(t, kerr.TopicAuthorizationFailed, client.fetchPartitions(newFetchRequest(denied, 0))[0].ErrorCode)
	require.NotEmpty(t, client.fetchPartitions(newFetchRequest(permitted, 0))[0].RecordBatches)

	require.Len(t, client.getMetadata(12, "events").Topics, 1) // fills the cache
	described := client.getMetadata(12, "events", "secret").Topics
	require.Len(t, described, 2)
	requireCode(t, kerr.TopicAuthorizationFailed, described[1].ErrorCode)
	require.Empty(t, described[1].Partitions)
	listed := client.callAPI(&kmsg.MetadataRequest{Version: 12}).(*kmsg.MetadataResponse).Topics
	require.Len(t, listed, 1)
	require.Equal(t, "events", *listed[0].Topic)
}
