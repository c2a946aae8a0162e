package networktest

import (
	"fmt"
	"net"
	"slices"
	"syscall"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// Host is the network.Network of one process. Others reach it at NAME:PORT.
type Host struct {
	// LookupErr, if set, is the result of every Resolve.
	LookupErr error

	// AreDialsLost makes the connections that the process opens time out, as an egress rule does.
	AreDialsLost bool

	fabric       *Fabric
	name         string
	loop         sched.Queue
	listeners    map[string]*listener // by port
	conns        []*conn              // open ones, oldest first
	isDead       bool
	isPoweredOff bool
}

// NewHost returns the network of a new process whose callbacks run on loop. It
// kills an earlier process under the same name.
func (f *Fabric) NewHost(name string, loop sched.Queue) *Host {
	if previous := f.hosts[name]; previous != nil {
		previous.Kill()
	}
	host := &Host{fabric: f, name: name, loop: loop, listeners: map[string]*listener{}}
	f.hosts[name] = host
	f.retransmitStalled()
	return host
}

// Kill simulates the end of the process: peers see their connections close, and
// new connections are refused.
func (h *Host) Kill() {
	h.isDead = true
	clear(h.listeners)
	h.ResetConnections()
}

// PowerOff simulates a silent machine failure: peers receive nothing, not even a
// refusal, until NewHost starts another process under the same name.
func (h *Host) PowerOff() {
	h.isPoweredOff = true
	h.Kill()
}

// ResetConnections fails every connection of h at both ends.
func (h *Host) ResetConnections() {
	for _, open := range slices.Clone(h.conns) {
		open.abort()
	}
}

// CountConnections returns the number of connections that are open or being dialed.
func (h *Host) CountConnections() int { return len(h.conns) }

// Listen implements network.Network. It uses only the port of address.
func (h *Host) Listen(address string, accept func(network.Conn) network.Handler) (network.Listener, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if h.listeners[port] != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, syscall.EADDRINUSE)
	}
	h.listeners[port] = &listener{host: h, port: port, accept: accept}
	return h.listeners[port], nil
}

// Dial implements network.Network.
func (h *Host) Dial(address string, handler network.Handler) network.Conn {
	hostName, port, err := net.SplitHostPort(address)
	dialer := h.newConn(hostName)
	dialer.handler, dialer.busyUntil = handler, h.fabric.simulator.Now().Add(h.fabric.ConnectTime)
	if err != nil {
		dialer.postFailure(err)
	} else if !h.AreDialsLost {
		dialer.transmit(0, func() { h.fabric.connect(dialer, port) })
	}
	return dialer
}

// Resolve implements network.Network. A name without an alias resolves to itself.
func (h *Host) Resolve(address string, done func([]string, error)) {
	alias, port, err := net.SplitHostPort(address)
	var addresses []string
	for _, hostName := range h.fabric.aliases[alias] {
		addresses = append(addresses, net.JoinHostPort(hostName, port))
	}
	if h.LookupErr != nil {
		addresses, err = nil, h.LookupErr
	}
	if err == nil && addresses == nil {
		addresses = []string{address}
	}
	h.loop.Post(func() { done(addresses, err) })
}

func (h *Host) newConn(remoteName string) *conn {
	opened := &conn{host: h, route: route{h.name, remoteName}, frameLimit: network.InitialFrameLimit}
	h.conns = append(h.conns, opened)
	return opened
}

// connect handles the arrival of the first packet of dialer.
func (f *Fabric) connect(dialer *conn, port string) {
	host := f.hosts[dialer.route.to]
	if host == nil || host.listeners[port] == nil {
		refusal := fmt.Errorf("%w: %w", network.ErrConnectionRefused, syscall.ECONNREFUSED)
		dialer.postFailure(fmt.Errorf("%w: dial %s:%s: %w", network.ErrNotConnected, dialer.route.to, port, refusal))
		return
	}
	accepted := host.newConn(dialer.route.from)
	accepted.remote, dialer.remote = dialer, accepted
	accepted.post(func() {
		if listener := host.listeners[port]; listener != nil {
			accepted.handler = listener.accept(accepted)
		} else {
			accepted.Close()
		}
	})
}

type listener struct {
	host   *Host
	port   string
	accept func(network.Conn) network.Handler
}

func (l *listener) GetAddress() string { return net.JoinHostPort(l.host.name, l.port) }

func (l *listener) Close() error {
	delete(l.host.listeners, l.port)
	return nil
}
