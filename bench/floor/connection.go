package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
)

const (
	prefixBytes   = 4
	maxFrameBytes = 4 << 20
)

var frameContent [maxFrameBytes]byte

// connection exchanges length-prefixed frames whose content has no meaning. One goroutine
// may send while another receives. Any failure ends the process.
type connection struct {
	socket net.Conn
	input  *bufio.Reader
}

func newConnection(socket net.Conn, err error) *connection {
	exitOnError(err)
	return &connection{socket: socket, input: bufio.NewReaderSize(socket, 64<<10)}
}

func (c *connection) sendFrame(sizeBytes int) {
	if sizeBytes > maxFrameBytes {
		exitOnError(fmt.Errorf("frame of %d bytes exceeds the limit of %d: lower -batch-interval", sizeBytes, maxFrameBytes))
	}
	frame := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(sizeBytes)), frameContent[:sizeBytes]}
	_, err := frame.WriteTo(c.socket)
	exitOnError(err)
}

// receiveFrames yields the size of each frame until the connection ends.
func (c *connection) receiveFrames(yield func(sizeBytes int) bool) {
	var prefix [prefixBytes]byte
	for {
		if _, err := io.ReadFull(c.input, prefix[:]); err != nil {
			return
		}
		if sizeBytes, err := c.input.Discard(int(binary.BigEndian.Uint32(prefix[:]))); err != nil || !yield(sizeBytes) {
			return
		}
	}
}
