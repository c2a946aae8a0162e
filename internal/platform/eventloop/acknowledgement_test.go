package eventloop

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetainedInputIsReadAndCountedOnce(t *testing.T) {
	loop := startLoop(t)
	local, remote := connectSockets(t)
	remote.KeepRuntimePoller()
	remote.RetainShortInput()
	expected, actual := make([]byte, 4<<20), make([]byte, 4<<20)
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(expected)
	written := runBound(loop, local, func(*Coroutine) error {
		_, err := local.Write(expected)
		return err
	})
	read := make(chan error, 1)
	loop.Go(func(reader *Coroutine) {
		isFinished := false
		writer := loop.Go(func(writer *Coroutine) {
			for !isFinished {
				_, _ = remote.Write([]byte{0}) // a failure also fails the reader
				writer.SuspendUntil(time.Now().Add(time.Millisecond))
			}
		})
		err := Bind(remote, reader, writer)
		for random, unread := rand.New(source), actual; len(unread) > 0 && err == nil; {
			sizeBytes := min(len(unread), random.IntN(1<<random.IntN(18)))
			reader.Process(sizeBytes, func() { _, err = io.ReadFull(remote, unread[:sizeBytes]) })
			unread = unread[sizeBytes:]
		}
		isFinished = true
		read <- err
	})
	require.NoError(t, receiveValue(t, written))
	require.NoError(t, receiveValue(t, read))
	require.Equal(t, expected, actual)
	require.EqualValues(t, len(expected), remote.GetReceivedBytes())
}

func TestRetainedInputHidesNoEndOfInputAndCausesNoReset(t *testing.T) {
	for _, isReaderClosed := range []bool{false, true} {
		writer, reader := connectSockets(t)
		reader.RetainShortInput()
		message := []byte("request")
		for _, pair := range [][2]*Socket{{reader, writer}, {writer, reader}} {
			_, err := pair[0].Write(message)
			require.NoError(t, err)
			_, err = io.ReadAtLeast(pair[1], make([]byte, 100), len(message))
			require.NoError(t, err)
		}
		require.EqualValues(t, len(message), reader.GetReceivedBytes())
		if canRetainInput {
			require.Positive(t, reader.getQueuedInputBytes())
		}

		closed, remaining := writer, reader
		if isReaderClosed {
			closed, remaining = reader, writer
		}
		require.NoError(t, closed.Close())
		_, err := remaining.Read(message)
		require.ErrorIs(t, err, io.EOF)
	}
}
