package logging

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestLimiter() (*Limiter, *bytes.Buffer) {
	var output bytes.Buffer
	return NewLimiter(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelDebug})), &output
}

func TestRepeatedRecordsAreCountedAndHideNoOtherCallSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, output := newTestLimiter()
		logger := limiter.NewLogger()
		for range 2 {
			output.Reset()
			for index := range 1000 {
				logger.With("index", index).WithGroup("peer").Warn("refused")
			}
			logger.Error("disk failed")

			time.Sleep(windowDuration) // on the virtual clock
			synctest.Wait()
			require.Equal(t, burstCount, strings.Count(output.String(), "msg=refused"))
			require.Contains(t, output.String(), "disk failed")
			require.Contains(t, output.String(), `level=WARN msg="suppressed repeated log records" suppressed_message=refused suppressed_count=980`)
			require.Equal(t, burstCount+2, strings.Count(output.String(), "\n"))
			require.Empty(t, limiter.windows)
		}
		require.Equal(t, Stats{WarningCount: 2000, ErrorCount: 2, SuppressedCount: 1960}, limiter.GetStats())
	})
}

func TestVaryingMessagesShareTheLimitOfTheirCallSite(t *testing.T) {
	limiter, output := newTestLimiter()
	logger := slog.NewLogLogger(limiter.NewLogger().Handler(), slog.LevelWarn)
	for port := range 100 {
		logger.Printf("handshake error from port %d", port)
	}
	require.Len(t, limiter.windows, 1)
	limiter.Flush()
	require.Contains(t, output.String(), fmt.Sprintf("suppressed_count=%d", 100-burstCount))
}

func TestAuditAndDebugRecordsAreNotLimited(t *testing.T) {
	limiter, output := newTestLimiter()
	for range 100 {
		limiter.NewLogger().With(Audit).With("user", "alice").Info("committed")
		limiter.NewLogger().Debug("dialed")
	}
	limiter.Flush()
	require.Equal(t, 200, strings.Count(output.String(), "\n"))
	require.NotContains(t, output.String(), "suppressed")
}
