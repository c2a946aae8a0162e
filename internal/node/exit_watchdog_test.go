package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage"
)

func TestHungExitEndsAfterTheSignalAndBothTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const signalDelay, shutdownTimeout = time.Hour, 15 * time.Second
		startTime := time.Now()
		exitCtx, cancel := context.WithTimeout(t.Context(), signalDelay)
		defer cancel()
		require.ErrorIs(t, runWithExitWatchdog(func(watchdog exitWatchdog) error {
			watchdog.startTimeoutAfter(exitCtx, shutdownTimeout)
			<-t.Context().Done()
			return nil
		}), errExitTimeout)
		require.Equal(t, signalDelay+shutdownTimeout+exitTimeout, time.Since(startTime))
	})
}

func TestHungExitKeepsItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := runWithExitWatchdog(func(watchdog exitWatchdog) error {
			watchdog.startTimeout(storage.ErrRefusedCopy)
			<-t.Context().Done()
			return nil
		})
		require.ErrorIs(t, err, errExitTimeout)
		require.ErrorIs(t, err, storage.ErrRefusedCopy)
	})
}

func TestSlowExitSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, runWithExitWatchdog(func(watchdog exitWatchdog) error {
			watchdog.startTimeout(nil)
			time.Sleep(exitTimeout - time.Second)
			return nil
		}))
	})
}
