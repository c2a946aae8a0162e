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

func TestInputIsRetainedOnlyForTheFirstReadsAfterAWrite(t *testing.T) {
	writer, reader := connectSockets(t)
	reader.RetainShortInput()
	message := []byte{0}
	for range 2 {
		_, err := reader.Write(message)
		require.NoError(t, err)
		require.Zero(t, reader.getQueuedInputBytes())
		for index := range maxRetainedReadCount + 2 {
			_, err := writer.Write(message)
			require.NoError(t, err)
			_, err = reader.Read(make([]byte, 2))
			require.NoError(t, err)
			require.Equal(t, index < maxRetainedReadCount, reader.getQueuedInputBytes() > 0, "read %d", index)
		}
	}
}

func TestWriteOrBacklogEndsTheRetention(t *testing.T) {
	writer, reader := connectSockets(t)
	reader.RetainShortInput()
	writeBytes := func(socket *Socket, sizeBytes int) {
		_, err := socket.Write(make([]byte, sizeBytes))
		require.NoError(t, err)
	}
	requireQueuedBytes := func(expected, destinationBytes int) {
		t.Helper()
		_, err := reader.Read(make([]byte, destinationBytes))
		require.NoError(t, err)
		require.EqualValues(t, expected, reader.getQueuedInputBytes())
	}
	writeBytes(reader, 1)
	writeBytes(writer, 10)
	requireQueuedBytes(10, 100)
	writeBytes(reader, 1)
	require.Zero(t, reader.getQueuedInputBytes())

	writeBytes(writer, 10)
	requireQueuedBytes(4, 6)
	requireQueuedBytes(0, 100)
}
