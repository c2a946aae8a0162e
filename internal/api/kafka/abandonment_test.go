package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// listChangeRequests returns a valid request of every API that changes something, other than Produce.
func listChangeRequests() []kmsg.Request {
	topicType, setting := kmsg.ConfigResourceTypeTopic, "retention.ms"
	return []kmsg.Request{
		&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: "events", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 1}}},
		}},
		&kmsg.OffsetCommitRequest{Version: 8, Group: "billing"},
		&kmsg.JoinGroupRequest{Group: "billing"},
		&kmsg.SyncGroupRequest{Group: "billing"},
		&kmsg.LeaveGroupRequest{Version: 3, Group: "billing", Members: []kmsg.LeaveGroupRequestMember{{InstanceID: new("static")}}},
		&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: "billing", MemberID: "member"},
		&kmsg.DeleteGroupsRequest{Groups: []string{"billing"}},
		&kmsg.OffsetDeleteRequest{Group: "billing"},
		&kmsg.InitProducerIDRequest{TransactionalID: new("orders")},
		&kmsg.AddPartitionsToTxnRequest{Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "events", Partitions: []int32{0}}}},
		&kmsg.AddOffsetsToTxnRequest{Group: "billing"},
		&kmsg.TxnOffsetCommitRequest{Group: "billing"},
		&kmsg.EndTxnRequest{},
		&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{newCreation("created", 1, 1)}},
		&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "events", Count: 2}}},
		&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{
			{ResourceType: topicType, ResourceName: "events", Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: setting, Value: new("60000")}}},
		}},
		&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: topicType, ResourceName: "events",
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: setting, Value: new("70000")}},
		}}},
		&kmsg.AlterPartitionAssignmentsRequest{Topics: []kmsg.AlterPartitionAssignmentsRequestTopic{
			{Topic: "events", Partitions: []reassignment{{Replicas: []int32{3, 2, 1}}}},
		}},
		&kmsg.AlterUserSCRAMCredentialsRequest{Upsertions: []upsertion{newUpsertion("billing", account.SHA256)}},
		&kmsg.DeleteTopicsRequest{TopicNames: []string{"events"}},
		&kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{newQuotaEntry("consumer_byte_rate", 1e9, quotaPart{Type: "user"})}},
		&kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
			ResourceType: kmsg.ACLResourceTypeGroup, ResourceName: "billing", Principal: "User:*", Host: "*",
			Operation: kmsg.ACLOperationRead, PermissionType: kmsg.ACLPermissionTypeAllow,
		}}},
		&kmsg.DeleteACLsRequest{Filters: []aclFilter{{
			ResourceType: kmsg.ACLResourceTypeAny, Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
		}}},
	}
}

// changeHarness counts the effects of requests. It answers a Heartbeat, or a Describe of the
// group "held", only in releaseHeartbeat.
type changeHarness struct {
	securedHarness
	topic metadata.Topic
	// Only the loop uses the remaining fields.
	groupChangeCount int
	answerHeartbeat  func(coordinator.Response, error)
}

func newChangeHarness(t *testing.T) *changeHarness {
	h := &changeHarness{}
	h.securedHarness = newSecuredHarness(t, Config{Groups: h})
	h.activateVersion(version.V4)
	h.cluster.updateState(func(s *clusterState) {
		rule := acl.Rule{User: acl.Wildcard, ResourceType: acl.Topic, Name: "other", Operation: acl.Read}
		s.mustCommit(metadata.Operation{ChangeACLs: &metadata.ChangeACLs{Added: []acl.Rule{rule}}})
	})
	h.topic = h.createTopic("events", 1)
	h.appendBatches(h.topic.Groups[0], newSizedBatch(1), 1)
	return h
}

func (h *changeHarness) Execute(request coordinator.Request, done func(coordinator.Response, error)) {
	switch {
	case request.Heartbeat != nil, request.Group == "held":
		h.answerHeartbeat = done
	case request.IsAbandoned != nil && request.IsAbandoned():
		done(coordinator.Response{}, errcode.ErrUnavailable)
	default:
		if request.IsChange() {
			h.groupChangeCount++
		}
		done(coordinator.Response{}, nil)
	}
}

func (h *changeHarness) countEffects() (count int) {
	h.runOnLoop(func() {
		count = h.groupChangeCount + h.transactions.changeCount + int(h.cluster.GetView().Version) + int(h.replicas.getGroup(h.topic.Groups[0]).appliedIndex)
	})
	return count
}

// queueRequest returns the only connection, on which request waits behind a Heartbeat.
func (h *changeHarness) queueRequest(request kmsg.Request) (*rawClient, *connection) {
	client := h.logIn("admin")
	client.sendRequest(&kmsg.HeartbeatRequest{Group: "billing"})
	client.sendRequest(request)
	c := h.getConnection()
	h.waitUntil("both requests have started", func() bool { return h.answerHeartbeat != nil && c.pipeline.callCount == 2 })
	return client, c
}

func (h *changeHarness) releaseHeartbeat(err error) {
	h.runOnLoop(func() {
		h.answerHeartbeat(coordinator.Response{}, err)
		h.answerHeartbeat = nil
	})
}

func (h *harness) waitForDisconnects() {
	h.waitUntil("all connections have ended", func() bool { return len(h.listConnections()) == 0 })
}

func TestEveryChangingAPIIsListedAndHasAnEffect(t *testing.T) {
	h := newChangeHarness(t)
	client, keys := h.logIn("admin"), []kmsg.Key{kmsg.Produce, kmsg.InitProducerID, kmsg.Fetch, kmsg.Heartbeat, kmsg.DescribeACLs, kmsg.DescribeProducers}
	keys = append(keys, kmsg.ElectLeaders, kmsg.DescribeUserSCRAMCredentials, kmsg.DescribeClientQuotas) // they change nothing
	for _, request := range listChangeRequests() {
		effectCount := h.countEffects()
		client.callAPI(request)
		require.Greater(t, h.countEffects(), effectCount, "%T", request)
		keys = append(keys, kmsg.Key(request.Key()))
	}
	for _, api := range listAPIs() {
		if !account.RoleMonitor.Includes(getMinRole(api)) {
			require.Contains(t, keys, api.key, api.key.Name())
		}
	}
}

func TestNoAPIChangesAnythingForAClientThatMayHaveLeft(t *testing.T) {
	for name, abandon := range map[string]func(*changeHarness, *rawClient, *connection) (heartbeatErr error){
		"visible close": func(h *changeHarness, client *rawClient, c *connection) error {
			require.NoError(h.t, client.socket.CloseWrite())
			h.waitUntil("the close has arrived", c.isClosed)
			return nil
		},
		"full receive buffer": func(h *changeHarness, client *rawClient, c *connection) error {
			for range maxPipelinedRequestCount {
				client.sendRequest(&kmsg.ApiVersionsRequest{})
			}
			h.waitUntil("the pipeline is full", func() bool { return c.pipeline.callCount == maxPipelinedRequestCount })
			client.sendRequest(newProduceRequest("absent", newSizedBatch(wire.MinFullBufferBytes)))
			h.waitUntil("a close may be hidden", c.abandonment.isSuspected)
			return nil
		},
		"earlier NOT_COORDINATOR": func(*changeHarness, *rawClient, *connection) error { return errcode.ErrUnavailable },
	} {
		for _, request := range listChangeRequests() {
			t.Run(name+"/"+kmsg.NameForKey(request.Key()), func(t *testing.T) {
				t.Parallel()
				h := newChangeHarness(t)
				effectCount := h.countEffects()
				client, c := h.queueRequest(request)
				h.releaseHeartbeat(abandon(h, client, c))
				h.waitUntil("the request has ended", func() bool { return c.pipeline.callCount == 0 })
				require.Equal(t, effectCount, h.countEffects())
				h.waitForDisconnects()
			})
		}
	}
}

func TestPauseRefusesChangesOnlyBeforeMuchInput(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendBatches(h.createTopic("events", 1).Groups[0], newSizedBatch(1), 1)
	trim, established := listChangeRequests()[0], h.connect()
	established.callAPI(&kmsg.ApiVersionsRequest{})

	paused, resumed := make(chan struct{}), make(chan struct{})
	go h.runOnLoop(func() {
		close(paused)
		<-resumed
	})
	<-paused
	expectedErrs := map[*rawClient]error{established: kerr.NotLeaderForPartition, h.connect(): kerr.NotLeaderForPartition, h.connect(): nil}
	for client, expected := range expectedErrs {
		if client.sendRequest(trim); expected != nil {
			client.sendRequest(newProduceRequest("absent", newSizedBatch(wire.MinFullBufferBytes)))
		}
	}
	time.AfterFunc(maxUnobservedTime+monitorInterval, func() { close(resumed) })
	for client, expected := range expectedErrs {
		requireCode(t, expected, client.receiveResponse(trim).(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode)
	}
}

func TestTimeoutRefusesOnlyTheChangesQueuedBehindIt(t *testing.T) {
	for isQueued, expected := range map[bool]error{false: nil, true: kerr.NotController} {
		h := newHarness(t, Config{})
		h.createTopic("events", 1)
		client, later := h.connect(), &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{newCreation("later", 1, 1)}}
		h.cluster.updateState(func(state *clusterState) { state.isControllerSilent = true }) // only the deletion waits for a view
		h.runOnLoop(func() { h.replicas.areResultsHeld = true })
		held, deletion := newProduceRequest("events", newSizedBatch(1)), &kmsg.DeleteTopicsRequest{TimeoutMillis: 30, TopicNames: []string{"events"}}
		client.sendRequest(held)
		if client.sendRequest(deletion); isQueued {
			client.sendRequest(later)
		}
		h.waitUntil("the append has started", func() bool { return len(h.replicas.heldResults) == 1 })
		c := h.getConnection()
		h.waitUntil("all requests have started", func() bool { return c.pipeline.callCount == int(client.sentCount) })
		h.runOnLoop(h.replicas.releaseResults)
		client.receiveResponse(held)
		requireCode(t, kerr.RequestTimedOut, client.receiveResponse(deletion).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
		if !isQueued {
			client.sendRequest(later)
		}
		requireCode(t, expected, client.receiveResponse(later).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode)
	}
}

func TestTrimBeyondTheEndIsNeverProposed(t *testing.T) {
	h := newChangeHarness(t)
	effectCount := h.countEffects()
	requireCode(t, kerr.OffsetOutOfRange, h.logIn("admin").deleteRecords(2, 0, 2).ErrorCode)
	require.Equal(t, effectCount, h.countEffects())
}

func TestNoAPIServesAQueuedRequestOfADeletedUser(t *testing.T) {
	h := newChangeHarness(t)
	for _, request := range slices.Concat(listChangeRequests(), slices.CompactFunc(listPopulatedRequests(), func(a, b kmsg.Request) bool {
		return a.Key() == b.Key()
	})) {
		effectCount := h.countEffects()
		client, _ := h.queueRequest(request)
		h.runOnLoop(func() { // the monitor cannot run between the deletion and the response
			h.users.PutUser("admin", account.RoleAdmin, authtest.Password)
			_ = h.users.SyncUsers(t.Context()) // fails only after SetSyncError
			h.answerHeartbeat(coordinator.Response{}, nil)
			h.answerHeartbeat = nil
		})
		h.waitForDisconnects()
		if _, err := client.input.Peek(1); err == nil {
			client.receiveResponse(&kmsg.HeartbeatRequest{})
			client.requireClosed()
		}
		require.Equal(t, effectCount, h.countEffects(), "%T", request)
	}
}

func TestStartPositionOrdersRequestsAroundReceivedBytes(t *testing.T) {
	plain, secured := newHarness(t, Config{}), newSecuredHarness(t, Config{})
	for h, client := range map[*harness]*rawClient{plain: plain.connect(), secured.harness: secured.logIn("write")} {
		h.createTopic("events", 1)
		client.callAPI(&kmsg.ApiVersionsRequest{})
		c := h.getConnection()
		h.runOnLoop(func() { h.replicas.areResultsHeld = true })
		for index, valueBytes := range []int{1, 3 * wire.ReadBufferBytes, 1, 100 << 10} {
			previousBytes, encoded := c.getReceivedBytes(), encodeRequest(newProduceRequest("events", newSizedBatch(valueBytes)), 0)
			client.sendBytes(slices.Concat(encoded, encoded))
			h.waitUntil("both requests have started", func() bool { return c.pipeline.callCount == 2*(index+1) })
			var positions []int64
			h.runOnLoop(func() {
				for started := c.pipeline.first; started != nil; started = started.next {
					positions = append(positions, started.startPosition)
				}
			})
			require.Equal(t, previousBytes, positions[2*index])
			require.GreaterOrEqual(t, positions[2*index+1], previousBytes)
			require.Less(t, positions[2*index+1], c.getReceivedBytes())
		}
		h.runOnLoop(h.replicas.releaseResults)
	}
}

func TestNotCoordinatorRefusesOnlyLaterChangesOfAConsumer(t *testing.T) {
	for _, failed := range []kmsg.Request{&kmsg.DescribeGroupsRequest{Groups: []string{"held"}}, &kmsg.HeartbeatRequest{Group: "billing"}} {
		for _, request := range listChangeRequests() {
			t.Run(kmsg.NameForKey(failed.Key())+"/"+kmsg.NameForKey(request.Key()), func(t *testing.T) {
				t.Parallel()
				h := newChangeHarness(t)
				effectCount, client := h.countEffects(), h.logIn("admin")
				client.sendRequest(failed)
				client.sendRequest(&kmsg.ApiVersionsRequest{})
				c := h.getConnection()
				h.waitUntil("both requests have started", func() bool { return h.answerHeartbeat != nil && c.pipeline.callCount == 2 })
				h.releaseHeartbeat(errcode.ErrUnavailable)
				client.receiveResponse(failed)
				client.receiveResponse(&kmsg.ApiVersionsRequest{})

				client.callAPI(request)
				consumerKeys := []kmsg.Key{kmsg.OffsetCommit, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.LeaveGroup, kmsg.ConsumerGroupHeartbeat}
				isRefused := failed.Key() == kmsg.Heartbeat.Int16() && slices.Contains(consumerKeys, kmsg.Key(request.Key()))
				require.Equal(t, isRefused, h.countEffects() == effectCount)
			})
		}
	}
}
