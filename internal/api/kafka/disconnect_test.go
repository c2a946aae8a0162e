package kafka

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestDisconnectIsAResetIfTheClientShouldRetry(t *testing.T) {
	for name, test := range map[string]struct {
		disconnect  func(*harness, *rawClient)
		expectedErr error
	}{
		"shutdown": {func(h *harness, _ *rawClient) {
			require.NoError(h.t, h.server.Shutdown(newTestContext(h.t)))
		}, syscall.ECONNRESET},
		"descriptor closed, as by the death of the process": {func(h *harness, _ *rawClient) {
			h.server.closeConnections()
		}, syscall.ECONNRESET},
		"not a member": {func(h *harness, client *rawClient) {
			h.cluster.updateState(func(state *clusterState) { state.localView = nil })
			client.sendRequest(kmsg.NewPtrMetadataRequest())
		}, syscall.ECONNRESET},
		"malformed request": {func(_ *harness, client *rawClient) {
			client.sendBytes([]byte{0, 0, 0, 1, 0})
		}, io.EOF},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			client := h.connect()
			client.callAPI(kmsg.NewPtrApiVersionsRequest())
			test.disconnect(h, client)
			_, err := client.input.ReadByte()
			require.ErrorIs(t, err, test.expectedErr)
		})
	}
}
