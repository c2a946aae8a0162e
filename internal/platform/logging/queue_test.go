package logging

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsAndCountsAllButAuditRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := NewQueue(writer, func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) })
		for range 10 {
			queue.GetLogger().Info("filler", "value", strings.Repeat("x", maxQueuedBytes/4))
		}
		queue.GetLogger().With("node", 1).With(Audit).Info("change")
		queue.Flush()

		go func() {
			queue.Flush()
			synctest.Wait()
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		require.Len(t, lines, 6)
		require.Contains(t, lines[4], "msg=change node=1 audit=true")
		require.Contains(t, lines[5], "dropped_count=6")
	})
}

func TestLogLevelDiscardsNoAuditRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		queue := NewQueue(&output, func(output io.Writer) slog.Handler {
			return slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError})
		})
		logger := NewLimiter(queue.GetLogger().Handler()).NewLogger()
		logger.Info("ordinary")
		logger.With(Audit).With("user", "ops").WithGroup("topic").Info("change", "name", "shipments")
		queue.Flush()
		require.NotContains(t, output.String(), "ordinary")
		require.Contains(t, output.String(), "msg=change audit=true user=ops topic.name=shipments")
	})
}
