package kafka

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func TestConsumerProtocolIsRefusedUntilClusterVersion4(t *testing.T) {
	h := newHarness(t, Config{Groups: fakeGroups(func(coordinator.Request) (coordinator.Response, error) { return coordinator.Response{}, nil })})
	client := h.connect()
	requireSupport := func(expected error) {
		features := client.callAPI(&kmsg.ApiVersionsRequest{Version: 4}).(*kmsg.ApiVersionsResponse).FinalizedFeatures
		require.Equal(t, expected == nil, slices.ContainsFunc(features, func(feature kmsg.ApiVersionsResponseFinalizedFeature) bool { return feature.Name == groupFeature }))
		response := client.callAPI(&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: "billing", MemberID: "member"})
		requireCode(t, expected, response.(*kmsg.ConsumerGroupHeartbeatResponse).ErrorCode)
	}
	requireSupport(kerr.UnsupportedVersion)
	h.activateVersion(version.V4)
	requireSupport(nil)
}
