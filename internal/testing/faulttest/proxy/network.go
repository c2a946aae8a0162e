// Package proxy puts TCP proxies between numbered endpoints on loopback, and delays,
// blocks or resets their traffic.
//
// As in TCP, a connection never loses or reorders bytes: a blocked direction holds them,
// and its FIN or RST, until it is unblocked. All methods are safe for concurrent use.
package proxy

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// Route is one direction between two endpoints.
type Route struct{ Source, Destination int }

// Reverse returns the opposite direction.
func (r Route) Reverse() Route { return Route{Source: r.Destination, Destination: r.Source} }

// Condition is the state of a Route. The zero value forwards at once.
type Condition struct {
	IsBlocked bool
	Delay     time.Duration
}

// SourceIdentifier returns the endpoint that opened a connection. Whatever it reads from
// input is still forwarded.
type SourceIdentifier func(input io.Reader) (int, error)

// Network is a set of proxies with shared conditions.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex      sync.Mutex
	conditions map[Route]Condition
	changed    chan struct{}     // closed and replaced at each change of conditions
	sockets    map[*socket]Route // both sockets of each open connection, with the dialer as Source
}

// NewNetwork returns a Network without proxies. The caller must call Close.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, conditions: map[Route]Condition{}, changed: make(chan struct{}), sockets: map[*socket]Route{}}
}

// AddProxy returns the address of a new proxy for the endpoint destination, which
// listens at targetAddress. While it does not listen, the proxy resets new connections.
func (n *Network) AddProxy(destination int, targetAddress string, identifySource SourceIdentifier) (string, error) {
	return n.addProxy(destination, targetAddress, func(input io.Reader, _ int) (int, error) { return identifySource(input) })
}

// AddOpaqueProxy is AddProxy for encrypted traffic, whose source only the dialer's port reveals.
func (n *Network) AddOpaqueProxy(destination int, targetAddress string, identifySource func(dialerPort int) (int, error)) (string, error) {
	return n.addProxy(destination, targetAddress, func(_ io.Reader, dialerPort int) (int, error) { return identifySource(dialerPort) })
}

type dialerIdentifier func(input io.Reader, dialerPort int) (int, error)

func (n *Network) addProxy(destination int, targetAddress string, identifySource dialerIdentifier) (string, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.goroutines.Go(func() {
		for {
			accepted, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.serveConnection(&socket{conn: accepted}, destination, targetAddress, identifySource) })
		}
	})
	return listener.Addr().String(), nil
}

// SetCondition replaces the condition of routes. It also applies to bytes in transit.
func (n *Network) SetCondition(routes []Route, condition Condition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, route := range routes {
		n.conditions[route] = condition
	}
	close(n.changed)
	n.changed = make(chan struct{})
}

// ResetConnections sends an RST to both ends of each connection that was dialed along
// one of routes. Bytes in transit are lost.
func (n *Network) ResetConnections(routes []Route) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for socket, route := range n.sockets {
		if slices.Contains(routes, route) {
			socket.sendReset()
		}
	}
}

// Close ends all proxies and connections, and waits for their goroutines.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// waitForDelivery blocks until route delivers what was sent at sendTime, or n is closed.
func (n *Network) waitForDelivery(route Route, sendTime time.Time) {
	for n.ctx.Err() == nil {
		n.mutex.Lock()
		condition, changed := n.conditions[route], n.changed
		n.mutex.Unlock()
		var due <-chan time.Time
		if !condition.IsBlocked {
			remainingDelay := condition.Delay - time.Since(sendTime)
			if remainingDelay <= 0 {
				return
			}
			due = time.After(remainingDelay)
		}
		select {
		case <-due:
		case <-changed:
		case <-n.ctx.Done():
		}
	}
}

// registerSocket exposes s to ResetConnections until the returned function is called.
func (n *Network) registerSocket(s *socket, route Route) (unregister func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[s] = route
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.sockets, s)
	}
}
