package bench

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"sync"
	"time"
)

// dialSuppressionTime is how long an address is not dialed after a timeout.
const dialSuppressionTime = time.Second

// dialer bounds the time that one client spends on a silent node. franz-go dials once for each
// request in a broker's queue, one after the other, so a plain timeout would be spent many times.
type dialer struct {
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	timeout time.Duration

	mutex sync.Mutex
	// timeoutTimes has the addresses that are suppressed. The next dial deletes expired entries.
	timeoutTimes map[string]time.Time
}

func newDialer(config *Config) *dialer {
	d := &dialer{dial: new(net.Dialer).DialContext, timeout: config.DialTimeout, timeoutTimes: map[string]time.Time{}}
	if config.Credentials != nil {
		d.dial = config.Credentials.DialTLS
	}
	return d
}

func (d *dialer) dialBroker(ctx context.Context, network, address string) (net.Conn, error) {
	if d.isSuppressed(address) {
		return nil, &net.OpError{Op: "dial", Net: network, Err: os.ErrDeadlineExceeded}
	}
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	connection, err := d.dial(ctx, network, address)
	if networkErr, ok := errors.AsType[net.Error](err); ok && networkErr.Timeout() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.timeoutTimes[address] = time.Now()
	}
	return connection, err
}

func (d *dialer) isSuppressed(address string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.timeoutTimes, func(_ string, timeoutTime time.Time) bool { return time.Since(timeoutTime) >= dialSuppressionTime })
	_, exists := d.timeoutTimes[address]
	return exists
}
