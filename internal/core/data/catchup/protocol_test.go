package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

func TestManifestCannotNameAFileOutsideTheMachine(t *testing.T) {
	for _, name := range []string{"", ".", "..", "../wal", "/wal", "nested/file", cursorFileName} {
		_, err := decodeManifest(codec.Marshal(manifest{Files: []statemachine.File{{Name: name, SizeBytes: 1}}}))
		require.ErrorIs(t, err, codec.ErrMalformed, "name %q", name)
	}
}

// responseRecorder is a network.Handler.
type responseRecorder struct {
	errs     []error
	isClosed bool
}

func (r *responseRecorder) HandleFrame(frame []byte) {
	result, _ := decodeResponse(frame)
	r.errs = append(r.errs, result.err)
}

func (r *responseRecorder) HandleClose(error) { r.isClosed = true }

func TestSourceRefusesInvalidRequests(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		g, recorder, name := c.addGroup(2, 100), &responseRecorder{}, formatFileName(0)
		stream, err := c.receiver.config.Transport.OpenStream(leaderID, recorder)
		require.NoError(t, err)
		invalidRanges := []fileRange{{"../wal", 0, 1}, {name, -1, 1}, {name, 0, -1}, {name, 0, maxChunkBytes + 1}}
		for _, invalid := range invalidRanges {
			stream.Send(codec.Marshal(sourceRequest{GroupID: g.id, Range: &invalid}))
		}
		stream.Send([]byte("not a request"))
		c.waitUntil(time.Second, func() bool { return recorder.isClosed })

		require.Len(t, recorder.errs, len(invalidRanges))
		for _, err := range recorder.errs {
			require.ErrorIs(t, err, errcode.ErrInvalidArgument)
		}
		require.Zero(t, g.machines[leaderID].readCount)
		c.requireNoResources()
	})
}
