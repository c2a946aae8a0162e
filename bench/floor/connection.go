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

// connection exchanges length-prefixed frames whose content has no meaning. One goroutine
// may send while another receives. Any failure ends the process.
type connection struct {
	socket net.Conn
	input  *bufio.Reader
	output []byte
}

func newConnection(socket net.Conn, err error) *connection {
	exitOnError(err)
	return &connection{socket: socket, input: bufio.NewReaderSize(socket, 256<<10), output: make([]byte, prefixBytes+maxFrameBytes)}
}

func (c *connection) sendFrame(sizeBytes int) {
	if sizeBytes > maxFrameBytes {
		exitOnError(fmt.Errorf("frame of %d bytes exceeds the limit of %d: lower -batch-interval", sizeBytes, maxFrameBytes))
	}
	binary.BigEndian.PutUint32(c.output, uint32(sizeBytes))
	_, err := c.socket.Write(c.output[:prefixBytes+sizeBytes])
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
