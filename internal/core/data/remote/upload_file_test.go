package remote

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

func TestBodyHasOnlyTheBytesOfItsDigest(t *testing.T) {
	const chunkBytes = 4
	for _, original := range []string{"buffered", "read a second time"} {
		content := []byte(original)
		file := newChunkReader(&upload{segment: segment.Segment{FileBytes: int64(len(content))}, readFile: func(position int64, buffer []byte) error {
			copy(buffer, content[position:])
			return nil
		}}, chunkBytes)
		for !file.isAtEnd() {
			_, err := file.readChunk()
			require.NoError(t, err)
		}
		content[0]++
		if body, err := io.ReadAll(file.newBody()); len(content) <= maxBufferedChunkCount*chunkBytes {
			require.NoError(t, err)
			require.Equal(t, original, string(body))
		} else {
			require.ErrorContains(t, err, "changed during its upload")
			require.Less(t, len(body), len(content))
		}
	}
}
