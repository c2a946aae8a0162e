package kafka

import (
	"encoding/json"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

func TestNodeWithoutControllerRefusesOnlyWithRetriableCodes(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.createTopic("events", 1)
	view, codePattern := h.cluster.GetView(), regexp.MustCompile(`"ErrorCode":([1-9][0-9]*)`)
	h.cluster.updateState(func(state *clusterState) { state.controllerErr = errcode.ErrUnavailable })
	for _, request := range listPopulatedRequests() {
		key := kmsg.Key(request.Key())
		if api := h.server.findAPI(key); !api.requiresLogin() || api.permission == access.LogIn || api.permission == access.AdministerCluster {
			continue
		}
		switch typed := request.(type) {
		case *kmsg.ProduceRequest:
			typed.Acks = -1
		case *kmsg.FetchRequest:
			typed.SessionEpoch = noValue
		}
		encoded, err := json.Marshal(h.logIn(restrictedUser).callAPI(request))
		require.NoError(t, err)
		require.NotRegexp(t, `"ErrorCode":(29|30|31|53)\b`, string(encoded), "%s version %d", key.Name(), request.GetVersion())
		if match := codePattern.FindSubmatch(encoded); match != nil && request.GetVersion() == h.server.findAPI(key).maxVersion {
			code, _ := strconv.Atoi(string(match[1]))
			require.True(t, kerr.TypedErrorForCode(int16(code)).Retriable, "%s has code %d", key.Name(), code)
		}
	}
	require.Same(t, view, h.cluster.GetView())

	client := h.logIn(restrictedUser)
	h.users.ChangeACLs(allowTopic("events", acl.Write), nil)
	requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", newSizedBatch(1)).ErrorCode)
	h.cluster.updateState(func(state *clusterState) { state.controllerErr = nil })
	require.Zero(t, client.produceBatch("events", newSizedBatch(1)).BaseOffset)
}
