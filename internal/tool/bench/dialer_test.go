package bench

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialerSuppressesOnlyAnAddressThatTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 300 * time.Millisecond
		d, dialCounts := newDialer(&Config{DialTimeout: timeout}), map[string]int{}
		d.dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			if dialCounts[address]++; address == "refusing" {
				return nil, syscall.ECONNREFUSED
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		dialBoth := func() {
			for _, address := range []string{"silent", "refusing"} {
				_, err := d.dialBroker(t.Context(), "tcp", address)
				require.True(t, isRetriable(err), err)
			}
		}
		startTime := time.Now()
		for range 10 {
			dialBoth()
		}
		require.Equal(t, timeout, time.Since(startTime))
		require.Equal(t, map[string]int{"silent": 1, "refusing": 10}, dialCounts)

		time.Sleep(dialSuppressionTime) // of simulated time
		require.False(t, d.isSuppressed("silent"))
		require.Empty(t, d.timeoutTimes)
	})
}
