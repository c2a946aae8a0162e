package kafka

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// dropAllPackets makes the kernel discard the input of client without an acknowledgement.
func dropAllPackets(t *testing.T, client *net.TCPConn) {
	raw, err := client.SyscallConn()
	require.NoError(t, err)
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

func TestShortConnectionCountsAsADelivery(t *testing.T) {
	h := newHarness(t, Config{})
	require.Zero(t, h.server.SampleClients())
	h.connect().callAPI(&kmsg.MetadataRequest{Version: 9})
	require.Positive(t, h.server.SampleClients().DeliveredCount)
}

func TestOnlyLostPacketsStallADelivery(t *testing.T) {
	for name, isLosing := range map[string]bool{"lost packets": true, "client that does not read": false} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			client, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer client.Close()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			server := eventloop.NewSocket(accepted.(*net.TCPConn))
			defer server.Close()
			if isLosing {
				dropAllPackets(t, client.(*net.TCPConn))
			}
			require.NoError(t, server.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			_, err = server.Write(make([]byte, 32<<20))
			require.Error(t, err, "the socket buffers took the whole response")
			require.Eventually(t, func() bool { return server.IsSendWindowOpen() == isLosing }, time.Minute, time.Millisecond)

			now := time.Now()
			watch := deliveryWatch{waitingSince: now}
			isDelivered, _ := watch.observeSocket(server, now)
			require.Equal(t, !isLosing, isDelivered)
			_, isStalled := watch.observeSocket(server, now.Add(minDeliveryStallTime))
			require.Equal(t, isLosing, isStalled)
		})
	}
}
