package pacedstore

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

func TestBodiesFollowTheRateOfTheirContext(t *testing.T) {
	for bytesPerSecond, expectedTime := range map[float64]time.Duration{0: 0, burstBytes: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			backend, content := Backend{&objectstoretest.Memory{}}, bytes.Repeat([]byte("x"), 5*burstBytes)
			ctx, startTime := objectstore.WithRate(t.Context(), bytesPerSecond), time.Now()
			require.NoError(t, backend.PutObject(ctx, "key", bytes.NewReader(content), int64(len(content))))
			body, err := backend.GetObject(ctx, "key", 0, int64(len(content)))
			require.NoError(t, err)
			defer body.Close()
			actual, err := io.ReadAll(body)
			require.NoError(t, err)
			require.Equal(t, content, actual)
			require.InDelta(t, expectedTime, time.Since(startTime), float64(time.Millisecond))
		})
	}
}
