package kafka

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const restrictedUser = "restricted"

func allowTopic(name string, operation acl.Operation) []acl.Rule {
	return []acl.Rule{{User: restrictedUser, ResourceType: acl.Topic, Name: name, Operation: operation}}
}

// Each request names the topic, group and transactional ID "events". A handler that omits its check fails this test.
func TestEveryAPIHidesAndKeepsTheResourcesOfAnotherUser(t *testing.T) {
	h := newSecuredHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if request.List == nil {
			t.Errorf("a coordinator received %+v", request)
		}
		return coordinator.Response{Groups: []coordinator.Summary{{Name: "events"}}}, nil
	})})
	for _, resourceType := range []acl.ResourceType{acl.Topic, acl.Group, acl.TransactionalID} {
		h.users.ChangeACLs([]acl.Rule{{User: restrictedUser, ResourceType: resourceType, IsPrefix: true, Name: "own-", Operation: acl.All}}, nil)
	}
	client := h.logIn(restrictedUser)
	callEveryAPI := func() (responses []string) {
		view := h.cluster.GetView()
		for _, request := range append(listPopulatedRequests(), &kmsg.MetadataRequest{Version: 12}) {
			api := h.server.findAPI(kmsg.Key(request.Key()))
			switch request := request.(type) {
			case *kmsg.ProduceRequest:
				request.Acks = -1
			case *kmsg.ListTransactionsRequest:
				request.StateFilters = nil
			case *kmsg.FetchRequest:
				request.SessionEpoch = noValue
				request.Topics[0].TopicID, request.Topics[1].TopicID = [16]byte{}, [16]byte{}
				if request.Version >= 13 { // it names topics only by ID
					continue
				}
			}
			if !api.requiresLogin() {
				continue
			}
			encoded, err := json.Marshal(client.callAPI(request))
			require.NoError(t, err)
			metadataRequest, isMetadata := request.(*kmsg.MetadataRequest)
			if api.permission == access.LogIn || api.key == kmsg.ListGroups || api.key == kmsg.ListTransactions || isMetadata && metadataRequest.Topics == nil ||
				api.key == kmsg.DescribeLogDirs && request.GetVersion() < 3 {
				require.NotContains(t, string(encoded), "events", "%T", request)
			} else {
				require.Regexp(t, `"ErrorCode":(29|30|31|53)\b`, string(encoded), "%T version %d", request, request.GetVersion())
			}
			responses = append(responses, string(encoded))
		}
		require.Same(t, view, h.cluster.GetView())
		return responses
	}
	expected := callEveryAPI()
	topic := h.createTopic("events", 1)
	require.Equal(t, expected, callEveryAPI(), "the responses must not depend on whether the topic exists")
	require.Zero(t, h.logIn("write").produceBatch("events", newSizedBatch(1)).BaseOffset)

	requireCode(t, kerr.TopicAuthorizationFailed, client.fetchPartitions(newFetchRequest(topic, 0))[0].ErrorCode)
	for _, request := range []kmsg.Request{
		&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: topic.ID}}},
		&kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: topic.ID}}},
	} {
		encoded, err := json.Marshal(client.callAPI(request))
		require.NoError(t, err)
		require.Contains(t, string(encoded), `"ErrorCode":29`)
		require.NotContains(t, string(encoded), "events", "the name of a topic ID")
	}
}

func TestNodeAsksForNewerRulesBeforeItDenies(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.createTopic("first", 1)
	h.createTopic("second", 1)
	client := h.logIn(restrictedUser)
	h.users.ChangeACLs(allowTopic("first", acl.Write), nil)
	requireCode(t, nil, client.produceBatch("first", newSizedBatch(1)).ErrorCode)
	h.users.ChangeACLs(allowTopic("second", acl.Read), nil)
	requireCode(t, nil, client.getMetadata(12, "second").Topics[0].ErrorCode)
	requireCode(t, kerr.TopicAuthorizationFailed, client.produceBatch("second", newSizedBatch(1)).ErrorCode)

	request := &kmsg.MetadataRequest{Version: 12, IncludeTopicAuthorizedOperations: true, Topics: []kmsg.MetadataRequestTopic{{Topic: new("second")}}}
	require.EqualValues(t, 1<<acl.Read|1<<acl.Describe, client.callAPI(request).(*kmsg.MetadataResponse).Topics[0].AuthorizedOperations)
}

func TestRevocationEndsOnlyTheConnectionsThatUseTheRule(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	revoked, kept := h.createTopic("revoked", 1), h.createTopic("kept", 1)
	h.users.ChangeACLs(append(allowTopic("revoked", acl.All), allowTopic("kept", acl.All)...), nil)
	poller, other := h.logIn(restrictedUser), h.logIn(restrictedUser)
	requireCode(t, nil, other.produceBatch("kept", newSizedBatch(1)).ErrorCode)
	poller.sendRequest(newFetchRequest(revoked, 0))
	h.waitForLongPolls(1)

	h.users.ChangeACLs(nil, allowTopic("revoked", acl.All))
	require.NoError(t, h.users.SyncUsers(t.Context()))
	poller.requireClosed()
	require.NotEmpty(t, other.fetchPartitions(newFetchRequest(kept, 0))[0].RecordBatches, "a connection that has not used the rule stays open")
	requireCode(t, kerr.TopicAuthorizationFailed, other.fetchPartitions(newFetchRequest(revoked, 0))[0].ErrorCode)
}

func TestNoQueuedRequestHasAnEffectAfterItsRevocation(t *testing.T) {
	for _, request := range append(listChangeRequests(), newProduceRequest("events", newSizedBatch(1))) {
		t.Run(kmsg.NameForKey(request.Key()), func(t *testing.T) {
			t.Parallel()
			h, rules := newChangeHarness(t), []acl.Rule{{User: restrictedUser, ResourceType: acl.Cluster, Operation: acl.Alter}}
			for _, resourceType := range []acl.ResourceType{acl.Topic, acl.Group} {
				rules = append(rules, acl.Rule{User: restrictedUser, ResourceType: resourceType, Name: acl.Wildcard, Operation: acl.All})
			}
			h.users.ChangeACLs(append(rules, acl.Rule{User: restrictedUser, ResourceType: acl.Group, Name: "held", Operation: acl.Read}), nil)
			client, effectCount := h.logIn(restrictedUser), h.countEffects()
			client.sendRequest(&kmsg.HeartbeatRequest{Group: "held"})
			encoded, c := encodeRequest(request, 0), h.getConnection()
			heldBytes, callCount := 0, 2
			if request.Key() == kmsg.Produce.Int16() { // it starts as soon as it has arrived
				heldBytes, callCount = 1, 1
			}
			client.sendBytes(encoded[:len(encoded)-heldBytes])
			h.waitUntil("the requests have started", func() bool { return h.answerHeartbeat != nil && c.pipeline.callCount == callCount })

			h.users.ChangeACLs(nil, rules)
			require.NoError(t, h.users.SyncUsers(t.Context()))
			client.sendBytes(encoded[len(encoded)-heldBytes:])
			h.releaseHeartbeat(nil)
			client.receiveFrame()
			client.receiveFrame()
			require.Equal(t, effectCount, h.countEffects())
		})
	}
}
