package poll

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

var errNotReady = errors.New("not ready")

func TestWaitUntilRepeatsCheckUntilItPasses(t *testing.T) {
	callCount := 0
	require.NoError(t, WaitUntil(t.Context(), func() error {
		if callCount++; callCount < 3 {
			return errNotReady
		}
		return nil
	}))
	require.Equal(t, 3, callCount)
}

func TestWaitUntilReportsLastErrorWhenContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := WaitUntil(ctx, func() error { return errNotReady })
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, errNotReady)
}
