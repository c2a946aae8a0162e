// Package tlsconn runs TLS over TCP with as few system calls as plaintext needs, and
// bounds what connections cost before they have authenticated.
//
// crypto/tls makes one system call per record of at most 16 KiB. A Conn buffers beneath
// it, in shared buffers that it holds only while data is in transit.
package tlsconn

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// maxRecordBytes is the largest plaintext of one TLS record.
const maxRecordBytes = 16 << 10

var recordPool = sync.Pool{New: func() any { return new([maxRecordBytes]byte) }}

// Conn is a TLS connection. Its first read or write performs the handshake, which a coroutine
// must therefore offload first. One goroutine or coroutine may read while another writes.
type Conn struct {
	*tls.Conn
	socket *bufferedSocket
}

// NewClient returns the client end of a connection over socket.
func NewClient(socket *net.TCPConn, config *tls.Config) *Conn {
	buffered := newBufferedSocket(eventloop.NewSocket(socket), nil)
	return &Conn{tls.Client(buffered, config), buffered}
}

// MarkAuthenticated lifts the limits of the Listener that accepted conn. It has no
// effect on any other connection.
func MarkAuthenticated(conn net.Conn) {
	if secured, isTLS := conn.(*Conn); isTLS {
		if admitted := secured.socket.admission.Load(); admitted != nil {
			admitted.recordLogin()
		}
		secured.socket.endAdmission()
	}
}

// GetReadPosition returns the position in the TCP stream at which the last trailingBytes of the
// latest Read of conn began to arrive. With TLS, that is the start of their record. conn must
// wrap an eventloop.Socket, and only its reader may call the function.
func GetReadPosition(conn net.Conn, trailingBytes int) int64 {
	if secured, isTLS := conn.(*Conn); isTLS {
		return secured.socket.record.startPosition
	}
	return eventloop.FindSocket(conn).GetReadBytes() - int64(trailingBytes)
}

// Close closes the socket at once. It sends no close_notify alert, which could block,
// and which the peer would take for an orderly close whatever SetLinger selected.
func (c *Conn) Close() error { return c.socket.Close() }

// CloseWrite sends a close_notify alert and shuts down the writing side of the socket.
func (c *Conn) CloseWrite() error { return errors.Join(c.Conn.CloseWrite(), c.socket.tcp.CloseWrite()) }

// SetLinger is net.TCPConn.SetLinger.
func (c *Conn) SetLinger(seconds int) error { return c.socket.tcp.SetLinger(seconds) }

// Write writes the records of data with one system call.
func (c *Conn) Write(data []byte) (int, error) {
	if err := c.writeParts(net.Buffers{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteBuffers is parts.WriteTo(conn). If conn is a Conn, small parts share records and
// the records share one system call.
func WriteBuffers(conn net.Conn, parts *net.Buffers) (writtenBytes int64, err error) {
	for _, part := range *parts {
		writtenBytes += int64(len(part))
	}
	if secured, isTLS := conn.(*Conn); isTLS {
		err = secured.writeParts(*parts)
	} else if socket := eventloop.FindSocket(conn); socket != nil {
		err = socket.WriteBuffers(*parts)
	} else {
		return parts.WriteTo(conn)
	}
	if err != nil {
		return 0, err
	}
	clear(*parts)
	*parts = nil
	return writtenBytes, nil
}

// writeParts fills every record but the last. It copies only the bytes of the
// records that span parts.
func (c *Conn) writeParts(parts net.Buffers) error {
	// The handshake waits for answers, so its records must not be held.
	if err := c.Handshake(); err != nil {
		return err
	}
	pooled := recordPool.Get().(*[maxRecordBytes]byte)
	defer recordPool.Put(pooled)
	filledBytes := 0
	for _, part := range parts {
		for filledBytes+len(part) >= maxRecordBytes {
			record := part[:maxRecordBytes-filledBytes]
			part = part[len(record):]
			if filledBytes > 0 {
				record, filledBytes = append(pooled[:filledBytes], record...), 0
			}
			if err := c.writeRecord(record); err != nil {
				return err
			}
		}
		filledBytes += copy(pooled[filledBytes:], part)
	}
	if filledBytes > 0 {
		if err := c.writeRecord(pooled[:filledBytes]); err != nil {
			return err
		}
	}
	return c.socket.flushWrites()
}

func (c *Conn) writeRecord(plaintext []byte) error {
	if c.socket.isOutputFull() {
		if err := c.socket.flushWrites(); err != nil {
			return err
		}
	}
	c.socket.holdWrites()
	_, err := c.Conn.Write(plaintext)
	return err
}
