package cli

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// probeDelay is how long a read or write blocks before its broker is probed. It exceeds readFetchWait.
	probeDelay = 500 * time.Millisecond
	// minProbeTimeout and probeDelay together exceed the time in which a cluster replaces a silent leader.
	minProbeTimeout = time.Second
	// maxProbeLatency bounds a probe, and thus the time for which a silent broker is not dialed.
	maxProbeLatency = 10 * time.Second
)

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// brokerMonitor aborts the requests to a broker that is paused or cut off. franz-go uses no
// new leader until its request to the old one has ended, and a request timeout short enough for
// that would also abort slow requests. So the monitor probes the broker of a blocked connection
// on another one. It is safe for concurrent use.
type brokerMonitor struct {
	ctx  context.Context // ends all probes
	dial dialFunc
	// responsiveAddress is that of the last successful read.
	responsiveAddress atomic.Pointer[string]

	mutex sync.Mutex
	// probes has the running probe of each address.
	probes map[string]*brokerProbe
	// raisedTimeouts replaces minProbeTimeout for each address whose last probe was answered slowly.
	raisedTimeouts map[string]time.Duration
}

type brokerProbe struct {
	// deadline is when the broker starts to count as silent. The probe continues after it.
	deadline time.Time
	finished chan struct{}
}

func newBrokerMonitor(ctx context.Context, dial dialFunc) *brokerMonitor {
	return &brokerMonitor{ctx: ctx, dial: dial, probes: map[string]*brokerProbe{}, raisedTimeouts: map[string]time.Duration{}}
}

// dialBroker returns a monitored connection. For a silent broker it reports a timeout at
// once, because franz-go dials again for each queued request.
func (m *brokerMonitor) dialBroker(ctx context.Context, network, address string) (net.Conn, error) {
	timeoutErr := &net.OpError{Op: "dial", Net: network, Err: os.ErrDeadlineExceeded}
	if m.isSilent(address) {
		return nil, timeoutErr
	}
	dialCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer m.watchOperation(address, cancel)()
	connection, err := m.dial(dialCtx, network, address)
	switch {
	case err == nil:
		return &monitoredConnection{connection, m, address}, nil
	case dialCtx.Err() != nil && ctx.Err() == nil:
		return nil, timeoutErr
	default:
		return nil, err
	}
}

func (m *brokerMonitor) isSilent(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	probe := m.probes[address]
	return probe != nil && !time.Now().Before(probe.deadline)
}

// watchOperation calls abort if the broker at address is found silent before the call of stop.
func (m *brokerMonitor) watchOperation(address string, abort func()) (stop func()) {
	ctx, cancel := context.WithCancel(m.ctx)
	timer := time.AfterFunc(probeDelay, func() {
		for isBlocked := true; isBlocked; isBlocked = wakeup.Sleep(ctx, probeDelay) {
			probe := m.startProbe(address)
			select {
			case <-time.After(time.Until(probe.deadline)):
				abort()
				return
			case <-probe.finished:
			case <-ctx.Done():
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// startProbe returns the running probe of address, which it starts if there is none.
func (m *brokerMonitor) startProbe(address string) *brokerProbe {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.probes[address] == nil {
		timeout := max(minProbeTimeout, m.raisedTimeouts[address])
		m.probes[address] = &brokerProbe{deadline: time.Now().Add(timeout), finished: make(chan struct{})}
		go m.runProbe(address, m.probes[address], timeout)
	}
	return m.probes[address]
}

func (m *brokerMonitor) runProbe(address string, probe *brokerProbe, timeout time.Duration) {
	defer close(probe.finished)
	latency, err := m.measureLatency(address)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.probes, address)
	delete(m.raisedTimeouts, address)
	// The latency of a broker that has resumed is that of its pause, so a timeout at most doubles.
	if nextTimeout := 2 * min(latency, timeout); err == nil && nextTimeout > minProbeTimeout {
		m.raisedTimeouts[address] = nextTimeout
	}
}

// measureLatency returns the time to connect and to receive the start of an ApiVersions
// response, which needs no login.
func (m *brokerMonitor) measureLatency(address string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(m.ctx, maxProbeLatency)
	defer cancel()
	startTime := time.Now()
	connection, err := m.dial(ctx, "tcp", address)
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if _, err = connection.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.ApiVersionsRequest{}, 0)); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	return time.Since(startTime), err
}

// monitoredConnection relies on franz-go reading only while it expects a response.
type monitoredConnection struct {
	net.Conn
	monitor *brokerMonitor
	address string
}

func (c *monitoredConnection) Read(buffer []byte) (int, error) {
	defer c.monitor.watchOperation(c.address, c.expireDeadline)()
	byteCount, err := c.Conn.Read(buffer)
	if err == nil {
		c.monitor.responsiveAddress.Store(&c.address)
	}
	return byteCount, err
}

func (c *monitoredConnection) Write(buffer []byte) (int, error) {
	defer c.monitor.watchOperation(c.address, c.expireDeadline)()
	return c.Conn.Write(buffer)
}

func (c *monitoredConnection) expireDeadline() {
	_ = c.SetDeadline(time.Now()) // fails only if the connection is closed
}
