package networktest

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// conn implements network.Conn.
type conn struct {
	host    *Host
	route   route
	remote  *conn // nil until the connection is accepted
	handler network.Handler

	packets       []packet  // in transit to remote, in order
	busyUntil     time.Time // no further packet leaves earlier
	queuedBytes   int
	receivedBytes int64
	frameLimit    int
	isStalled     bool // listed in Fabric.stalled
	isClosed      bool
}

type packet struct {
	dueAt     time.Time
	sizeBytes int
	arrive    func()
}

func (c *conn) Send(parts ...[]byte) {
	if c.isClosed {
		return
	}
	sizeBytes := 0
	for _, part := range parts {
		sizeBytes += len(part)
	}
	c.queuedBytes += sizeBytes
	// The bytes are copied on arrival, which exposes a sender that reuses them early.
	parts = slices.Clone(parts)
	c.transmit(sizeBytes, func() {
		c.queuedBytes -= sizeBytes
		switch {
		case c.remote == nil:
		case c.remote.host.isDead:
			c.postFailure(syscall.ECONNRESET)
		default:
			c.remote.receiveFrame(bytes.Join(parts, nil))
		}
	})
}

func (c *conn) NotifySent(sent func()) {
	if !c.isClosed {
		c.transmit(0, func() { c.post(sent) })
	}
}

func (c *conn) GetQueuedBytes() int               { return c.queuedBytes }
func (c *conn) SetFrameLimit(maxPayloadBytes int) { c.frameLimit = maxPayloadBytes }

func (c *conn) GetReceivedBytes() int64 {
	fabric, sender := c.host.fabric, c.remote
	if !fabric.CountsPartialFrames || sender == nil || len(sender.packets) == 0 || !fabric.isReachable(sender.route) {
		return c.receivedBytes
	}
	next := sender.packets[0]
	remainingBytes := int64(max(next.dueAt.Sub(fabric.simulator.Now()), 0).Seconds() * float64(fabric.getConnectionRate(sender.route)))
	return c.receivedBytes + max(int64(next.sizeBytes)-remainingBytes, 0)
}

// RecyclePayload overwrites payload, which exposes a caller that still uses it.
func (c *conn) RecyclePayload(payload []byte) { clear(payload) }

func (c *conn) Close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.host.conns = deleteConn(c.host.conns, c)
	if fabric := c.host.fabric; c.host.isPoweredOff {
		fabric.simulator.Schedule(fabric.KeepAliveTimeout, func() {
			if c.remote != nil {
				c.remote.abort()
			}
		})
	}
	if c.isStalled {
		c.packets, c.isStalled = nil, false
		c.host.fabric.stalled = deleteConn(c.host.fabric.stalled, c)
	}
	if c.host.isPoweredOff || (c.remote == nil && len(c.packets) == 0) {
		return
	}
	c.transmit(0, func() {
		if c.remote != nil {
			c.remote.postFailure(io.EOF)
		}
	})
}

// abort closes the connection although its owner did not ask for that.
func (c *conn) abort() {
	if c.host.isDead {
		c.Close()
	} else {
		c.postFailure(syscall.ECONNRESET)
	}
}

// transmit runs arrive when a packet that is sent now reaches the remote host.
func (c *conn) transmit(sizeBytes int, arrive func()) {
	fabric := c.host.fabric
	sendTime := max(c.busyUntil.Sub(fabric.simulator.Now()), 0)
	if rate := fabric.getConnectionRate(c.route); rate > 0 {
		sendTime += time.Duration(sizeBytes) * time.Second / time.Duration(rate)
		c.busyUntil = fabric.simulator.Now().Add(sendTime)
	}
	latency := sendTime + fabric.drawLatency(c.route) + fabric.enqueuePacket(c.route.to, sizeBytes)
	c.packets = append(c.packets, packet{fabric.simulator.Now().Add(latency), sizeBytes, arrive})
	fabric.simulator.Schedule(latency, c.deliverPackets)
}

func (c *conn) deliverPackets() {
	fabric := c.host.fabric
	for !c.isStalled && len(c.packets) > 0 && !c.packets[0].dueAt.After(fabric.simulator.Now()) {
		maxBytes, isLimited := fabric.frameLimits[c.route]
		if !fabric.isReachable(c.route) || isLimited && c.packets[0].sizeBytes > maxBytes {
			c.isStalled = true
			fabric.stalled = append(fabric.stalled, c)
			return
		}
		next := c.packets[0]
		c.packets[0] = packet{}
		c.packets = c.packets[1:]
		next.arrive()
	}
}

func (c *conn) receiveFrame(payload []byte) {
	c.receivedBytes += 1 + int64(len(payload)) // as on a socket, an empty frame has a header
	c.post(func() {
		if len(payload) > c.frameLimit {
			c.fail(fmt.Errorf("payload of %d bytes exceeds the limit of %d: %w",
				len(payload), c.frameLimit, network.ErrFrameTooLarge))
			return
		}
		c.handler.HandleFrame(payload)
	})
}

// post runs task on the loop, unless the connection is closed by then.
func (c *conn) post(task func()) {
	c.host.loop.Post(func() {
		if !c.isClosed {
			task()
		}
	})
}

func (c *conn) postFailure(err error) { c.post(func() { c.fail(err) }) }

func (c *conn) fail(err error) {
	c.Close()
	c.handler.HandleClose(err)
}

func deleteConn(conns []*conn, target *conn) []*conn {
	return slices.DeleteFunc(conns, func(other *conn) bool { return other == target })
}
