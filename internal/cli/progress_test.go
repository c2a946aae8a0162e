package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func TestProgressWithoutTerminalIsOccasionalLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		display := newProgressDisplay(&output)
		for range 100 {
			display.Update(admin.Progress{Summary: "waiting\x1b"})
			time.Sleep(100 * time.Millisecond) // simulated time
		}
		display.Close()
		require.Equal(t, "[1s] waiting\\x1b\n[6s] waiting\\x1b\n", output.String())
	})
}

func TestProgressStartsWithBytesAndTimeLeft(t *testing.T) {
	copyProgress := admin.CopyProgress{TotalBytes: 4 << 30, RemainingBytes: 3 << 30, BytesPerSecond: 32 << 20, RemainingMillis: new(int64(96_000))}
	require.Equal(t, "3.0GiB to copy, 1m36s left at 32MiB/s; draining", formatProgress(admin.Progress{Summary: "draining", Copy: copyProgress}))
}
