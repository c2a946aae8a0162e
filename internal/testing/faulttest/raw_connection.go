package faulttest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	correlationIDBytes = 4
	maxResponseBytes   = 32 << 20
)

var (
	errNotSent           = errors.New("request not sent")
	errMalformedResponse = errors.New("malformed response")
)

// rawConnection sends one Kafka request at a time to one address, and never retries.
type rawConnection struct {
	address       string
	socket        net.Conn // nil before the first request and after an error
	correlationID int32
}

func (c *rawConnection) callAPI(request kmsg.Request, timeout time.Duration) (kmsg.Response, error) {
	if c.socket == nil {
		socket, err := net.DialTimeout("tcp", c.address, timeout)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
		c.socket = socket
	}
	c.correlationID++
	response := request.ResponseKind()
	_ = c.socket.SetDeadline(time.Now().Add(timeout)) // fails only on a closed socket
	_, err := c.socket.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, c.correlationID))
	if err == nil {
		err = c.readResponse(response)
	}
	if err != nil {
		c.closeSocket()
	}
	return response, err
}

func (c *rawConnection) readResponse(response kmsg.Response) error {
	headerBytes := int32(correlationIDBytes)
	if response.IsFlexible() {
		headerBytes++ // an empty list of tagged fields
	}
	var frameBytes int32
	if err := binary.Read(c.socket, binary.BigEndian, &frameBytes); err != nil {
		return err
	}
	if frameBytes < headerBytes || frameBytes > maxResponseBytes {
		return fmt.Errorf("%w: frame of %d bytes", errMalformedResponse, frameBytes)
	}
	frame := make([]byte, frameBytes)
	if _, err := io.ReadFull(c.socket, frame); err != nil {
		return err
	}
	if actual := int32(binary.BigEndian.Uint32(frame)); actual != c.correlationID {
		return fmt.Errorf("%w: expected correlation ID %d, actual %d", errMalformedResponse, c.correlationID, actual)
	}
	if err := response.ReadFrom(frame[headerBytes:]); err != nil {
		return fmt.Errorf("%w: %w", errMalformedResponse, err)
	}
	return nil
}

func (c *rawConnection) closeSocket() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}
