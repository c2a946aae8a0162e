package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func TestOnlyTheFirstAttemptOfAJoinIsNew(t *testing.T) {
	var areNew []bool
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		switch areNew = append(areNew, request.Join.IsNew); len(areNew) {
		case 1:
			return coordinator.Response{}, coordinator.ErrPending
		case 3:
			return coordinator.Response{SizeBytes: request.MaxResponseBytes + 1}, nil
		default:
			return coordinator.Response{}, nil
		}
	})})
	for range 2 {
		h.connect().callAPI(&kmsg.JoinGroupRequest{Version: 5, Group: "billing", InstanceID: new("pod-0")})
	}
	h.runOnLoop(func() {})
	require.Equal(t, []bool{true, false, true, false}, areNew)
}

// joinHoldingGroups answers only a Leave.
type joinHoldingGroups struct{ joinedID, leftID string }

func (g *joinHoldingGroups) Execute(request coordinator.Request, done func(coordinator.Response, error)) {
	if request.Leave == nil {
		g.joinedID = request.Sender.MemberID
		return
	}
	g.leftID = request.Sender.MemberID
	done(coordinator.Response{}, nil)
}

func TestShutdownRemovesAMemberWhoseClientLacksItsID(t *testing.T) {
	groups := &joinHoldingGroups{}
	h := newHarness(t, Config{Groups: groups})
	h.connect().sendRequest(&kmsg.JoinGroupRequest{Version: minMemberIDRequiredVersion - 1, Group: "billing"})
	h.waitUntil("the member has joined", func() bool { return groups.joinedID != "" })
	require.NoError(t, h.server.Shutdown(newTestContext(t)))
	require.Equal(t, groups.joinedID, groups.leftID)
}

func TestOffsetDeletionIsRepeatedAfterANewGeneration(t *testing.T) {
	var generation int32
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if request.DeleteOffsets != nil && request.Sender.Generation == 0 {
			generation = 1
			return coordinator.Response{}, coordinator.ErrGroupNotEmpty
		}
		return coordinator.Response{Group: coordinator.Summary{Generation: generation}}, nil
	})})
	requireCode(t, nil, h.connect().callAPI(&kmsg.OffsetDeleteRequest{Group: "billing"}).(*kmsg.OffsetDeleteResponse).ErrorCode)
}

func connectToDrainingCoordinator(t *testing.T, softwareName string) (*harness, *rawClient) {
	h := newHarness(t, Config{Groups: fakeGroups(func(coordinator.Request) (coordinator.Response, error) { return coordinator.Response{}, nil })})
	h.cluster.updateState(func(state *clusterState) {
		state.leaders[coordinator.FindShard(state.committedView, "billing")] = replica.Leader{NodeID: 2}
		state.mustCommit(metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: localNodeID, State: metadata.NodeDraining}})
	})
	client := h.connect()
	client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName})
	return h, client
}

func TestExitingNodeRedirectsFranzGoWithoutMembership(t *testing.T) {
	h, client := connectToDrainingCoordinator(t, franzGoSoftware)
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: "billing"}
	requireCode(t, nil, client.callAPI(request).(*kmsg.OffsetFetchResponse).ErrorCode)
	require.NotZero(t, h.getConnection().handover.GetExitTime())
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = localNodeID })
	requireCode(t, kerr.NotCoordinator, client.callAPI(request).(*kmsg.OffsetFetchResponse).ErrorCode)
}

func TestCommittingJavaClientIsNotRedirected(t *testing.T) {
	h, client := connectToDrainingCoordinator(t, javaSoftware)
	sendHeartbeat := func() error {
		return kerr.ErrorForCode(client.callAPI(&kmsg.HeartbeatRequest{Group: "billing"}).(*kmsg.HeartbeatResponse).ErrorCode)
	}
	require.ErrorIs(t, sendHeartbeat(), kerr.NotCoordinator)
	client.callAPI(&kmsg.OffsetCommitRequest{Version: 8, Group: "billing"})
	c := h.getConnection()
	h.runOnLoop(func() { c.handover.Member.RecordCommit(time.Now().Add(time.Hour)) }) // the commit stays recent
	require.NoError(t, sendHeartbeat())

	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = localNodeID })
	err := sendHeartbeat()
	knownbug.ExpectFailure(t, "exit-fails-java-async-commits", "NOT_COORDINATOR", func(t require.TestingT) { require.NoError(t, err) })
}
