package tlsconn

import "encoding/binary"

const (
	recordHeaderBytes    = 5
	recordLengthPosition = 3
)

// recordCursor tracks the position of a stream within its current TLS record.
//
// crypto/tls keeps its input buffer for the life of a connection, and doubles it while it
// holds parts of two records. Reads that end with a record keep it at the size of one.
type recordCursor struct {
	header [recordHeaderBytes]byte
	// position counts the bytes read since the start of the header.
	position int
	// streamBytes counts all bytes read, and startPosition those before the last record that was begun.
	streamBytes, startPosition int64
}

// getRemainingBytes returns the distance to the end of the header, or else of the record.
func (c *recordCursor) getRemainingBytes() int {
	if c.position < recordHeaderBytes {
		return recordHeaderBytes - c.position
	}
	return recordHeaderBytes + int(binary.BigEndian.Uint16(c.header[recordLengthPosition:])) - c.position
}

// skipBytes advances over data, which has at most getRemainingBytes bytes.
func (c *recordCursor) skipBytes(data []byte) {
	if c.position == 0 && len(data) > 0 {
		c.startPosition = c.streamBytes
	}
	c.streamBytes += int64(len(data))
	copy(c.header[min(c.position, recordHeaderBytes):], data)
	if c.position += len(data); c.getRemainingBytes() == 0 {
		c.position = 0
	}
}
