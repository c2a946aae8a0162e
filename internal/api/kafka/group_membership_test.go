package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/coordinator"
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

func TestShutdownRemovesAMemberWhoseClientLacksItsID(t *testing.T) {
	var joinedID, leftID string
	h := newHarness(t, Config{Groups: fakeGroups(func(request coordinator.Request) (coordinator.Response, error) {
		if request.Leave != nil {
			leftID = request.Sender.MemberID
			return coordinator.Response{}, nil
		}
		joinedID = request.Sender.MemberID
		return coordinator.Response{}, coordinator.ErrPending
	})})
	h.connect().sendRequest(&kmsg.JoinGroupRequest{Version: minMemberIDRequiredVersion - 1, Group: "billing"})
	h.waitUntil("the member has joined", func() bool { return joinedID != "" })
	require.NoError(t, h.server.Shutdown(newTestContext(t)))
	require.Equal(t, joinedID, leftID)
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

func TestCommittingJavaClientIsRedirectedOnlyByAnExitingNode(t *testing.T) {
	h := newHarness(t, Config{})
	client := h.connect()
	client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: javaSoftware})
	g := &groupCall{connection: h.getConnection()}
	require.False(t, g.mayPostponeRedirection())
	client.callAPI(&kmsg.OffsetCommitRequest{Version: 8, Group: "billing"})
	h.runOnLoop(func() { g.handover.lastCommitTime = g.handover.lastCommitTime.Add(time.Hour) })
	require.True(t, g.mayPostponeRedirection())
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = localNodeID })
	require.False(t, g.mayPostponeRedirection())
}
