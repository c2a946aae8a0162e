package cli

import (
	"context"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// startMonitor returns a monitor of brokers that answer each request after getLatency. A
// request of one byte is not a probe.
func startMonitor(t *testing.T, getLatency func(isProbe bool) time.Duration) *brokerMonitor {
	return newBrokerMonitor(t.Context(), func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			if requestBytes, err := server.Read(make([]byte, 100)); err == nil && wakeup.Sleep(t.Context(), getLatency(requestBytes > 1)) {
				_, _ = server.Write([]byte{0}) // the client may have closed
			}
		}()
		return client, nil
	})
}

// callBroker returns the simulated duration of one request on a new connection.
func callBroker(t *testing.T, monitor *brokerMonitor) (time.Duration, error) {
	startTime := time.Now()
	connection, err := monitor.dialBroker(t.Context(), "tcp", "broker")
	if err == nil {
		defer connection.Close()
		if _, err = connection.Write([]byte{0}); err == nil {
			_, err = connection.Read(make([]byte, 1))
		}
	}
	require.True(t, err == nil || kgo.IsRetryableBrokerErr(err), err)
	return time.Since(startTime), err
}

func TestMonitorAbortsRequestsUntilAPausedBrokerResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumeTime := time.Now().Add(maxProbeLatency)
		monitor := startMonitor(t, func(bool) time.Duration { return time.Until(resumeTime) })
		for _, expectedDuration := range []time.Duration{probeDelay + minProbeTimeout, 0, 0} {
			duration, err := callBroker(t, monitor)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, expectedDuration, duration)
		}
		time.Sleep(time.Until(resumeTime))
		synctest.Wait()
		_, err := callBroker(t, monitor)
		require.NoError(t, err)
		require.Empty(t, monitor.probes)
	})
}

func TestMonitorAbortsADialThatGetsNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duration, err := callBroker(t, newBrokerMonitor(t.Context(), func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, probeDelay+minProbeTimeout, duration)
	})
}

func TestMonitorKeepsASlowRequestToAResponsiveBroker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := map[bool]time.Duration{false: time.Minute, true: time.Millisecond}
		_, err := callBroker(t, startMonitor(t, func(isProbe bool) time.Duration { return latencies[isProbe] }))
		require.NoError(t, err)
	})
}

func TestMonitorAdaptsToASlowPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 3 * time.Second
		monitor := startMonitor(t, func(bool) time.Duration { return latency })
		for attemptIndex := range 6 {
			_, err := callBroker(t, monitor)
			require.Equal(t, attemptIndex >= 2, err == nil, "attempt %d", attemptIndex)
			time.Sleep(latency)
		}
	})
}
