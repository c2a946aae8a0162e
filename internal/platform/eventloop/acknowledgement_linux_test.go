package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyALateResponseDisablesQuickAcknowledgements(t *testing.T) {
	socket, _ := connectSockets(t)
	requireOption := func(expected int) {
		t.Helper()
		require.NoError(t, socket.raw.Control(func(descriptor uintptr) {
			actual, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}))
	}
	socket.PrepareResponse(minLateResponseTime - 1)
	requireOption(1)
	socket.PrepareResponse(minLateResponseTime)
	requireOption(0)
}
